package dtlsclient

import (
	"bytes"
	"context"
	"crypto"
	"crypto/tls"
	"encoding/hex"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/selfsign"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/transport/v5/deadline"
)

const (
	profile     = uint16(dtls.SRTP_AEAD_AES_128_GCM)
	repeatEvery = 100 * time.Millisecond
)

var versions = map[string]protocol.Version{"1.2": protocol.Version1_2, "1.3": protocol.Version1_3}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var ours, theirs = must(selfsign.GenerateSelfSigned()), must(selfsign.GenerateSelfSigned())

// rig joins a Client to pion's server. It needs virtual time.
type rig struct {
	version     protocol.Version
	certificate tls.Certificate
	options     []dtls.ServerOption
	accept      func([]byte) error
	// up and down return what arrives in place of a datagram.
	up, down func([]byte) [][]byte

	toServer, toClient chan []byte
	repeat, giveUp     *time.Timer
	readBy             *deadline.Deadline
	server             *dtls.Conn
	serverErr          error
	sent               int

	mu     sync.Mutex
	keyLog map[string][]byte
}

func pass(datagram []byte) [][]byte { return [][]byte{datagram} }

func newRig(version protocol.Version, options ...dtls.ServerOption) *rig {
	return &rig{
		version: version, certificate: theirs, options: options, accept: func([]byte) error { return nil }, up: pass, down: pass,
		toServer: make(chan []byte, 1000), toClient: make(chan []byte, 1000), readBy: deadline.New(), keyLog: map[string][]byte{},
	}
}

func (r *rig) run(t *testing.T) (Secrets, error) {
	r.repeat, r.giveUp = time.NewTimer(repeatEvery), time.NewTimer(15*time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	r.server = must(dtls.Server(socket{r, ctx}, &net.UDPAddr{}, append([]dtls.ServerOption{
		dtls.WithCertificates(r.certificate), dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM), dtls.WithMinVersion(protocol.Version1_2), dtls.WithMaxVersion(r.version),
		dtls.WithFlightInterval(repeatEvery), dtls.WithKeyLogWriter(r),
	}, r.options...)...))
	t.Cleanup(func() { cancel(); r.server.Close() })
	var serving sync.WaitGroup
	serving.Go(func() { r.serverErr = r.server.HandshakeContext(ctx) })
	client := New(r, Config{Certificate: ours.Certificate[0], Key: ours.PrivateKey.(crypto.Signer), Profiles: []uint16{profile}, Accept: r.accept})
	secrets, err := client.Handshake()
	if err == nil {
		client.Linger()
	}
	time.AfterFunc(time.Second, cancel)
	serving.Wait()
	return secrets, err
}

func deliver(to chan []byte, datagrams [][]byte) {
	for _, datagram := range datagrams {
		if len(to) < cap(to) {
			to <- datagram
		}
	}
}

func (r *rig) Send(datagram []byte) {
	r.sent++
	r.repeat.Reset(repeatEvery)
	deliver(r.toServer, r.up(bytes.Clone(datagram)))
}

func (r *rig) Receive() ([]byte, error) {
	select {
	case datagram := <-r.toClient:
		return bytes.Clone(datagram), nil
	case <-r.repeat.C:
		return nil, nil
	case <-r.giveUp.C:
		return nil, os.ErrDeadlineExceeded
	}
}

// Write takes the server's key log.
func (r *rig) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fields := strings.Fields(string(line))
	r.keyLog[fields[0]], r.keyLog["random"] = must(hex.DecodeString(fields[2])), must(hex.DecodeString(fields[1]))
	return len(line), nil
}

func (r *rig) logged(label string) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keyLog[label]
}

// socket is the server's.
type socket struct {
	rig *rig
	ctx context.Context
}

func (s socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case datagram := <-s.rig.toServer:
		return copy(buffer, datagram), &net.UDPAddr{}, nil
	case <-s.rig.readBy.Done():
		return 0, nil, os.ErrDeadlineExceeded
	case <-s.ctx.Done():
		return 0, nil, net.ErrClosed
	}
}

func (s socket) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	deliver(s.rig.toClient, s.rig.down(bytes.Clone(datagram)))
	return len(datagram), nil
}

func (s socket) SetReadDeadline(t time.Time) error { s.rig.readBy.Set(t); return nil }
func (s socket) SetDeadline(t time.Time) error     { return s.SetReadDeadline(t) }
func (s socket) SetWriteDeadline(time.Time) error  { return nil }
func (s socket) LocalAddr() net.Addr               { return &net.UDPAddr{} }
func (s socket) Close() error                      { return nil }

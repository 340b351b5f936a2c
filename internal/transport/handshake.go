package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/logging"

	"github.com/brightbay/brightrelay/internal/srtp"
)

const (
	// HandshakeTimeout is how long a handshake may take.
	HandshakeTimeout = 15 * time.Second
	// linger is how long the side that spoke last can still repeat itself.
	linger = 10 * time.Second
	// At 15% loss these two keep the relay's handshakes under 2 s, where the
	// usual single copy and doubling one-second timer can take 10 s.
	retransmitInterval = 100 * time.Millisecond
	relayCopies        = 3
	// handshakeQueue holds a few copies of the longest flight.
	handshakeQueue = 16
)

// ErrFingerprint says that the peer's certificate is not the one in its SDP.
var ErrFingerprint = errors.New("the DTLS certificate does not match the signalled fingerprint")

// Keys are a connection's SRTP keys, as one side uses them.
type Keys struct{ Send, Receive srtp.MasterKey }

// HandshakeConfig describes one side of a DTLS handshake.
type HandshakeConfig struct {
	Identity *Identity
	Peer     Fingerprint
	// Relay is set on the relay, which is the DTLS client: it then owns the
	// retransmission timer that matters.
	Relay   bool
	Workers *Workers
	// Send and Done are called on the handshake's own goroutine. Send may keep
	// the datagram. Done is called once, also after Close.
	Send func(datagram []byte)
	Done func(Keys, error)
}

// Handshake is a running DTLS handshake. It frees itself soon after its end.
type Handshake struct {
	inbound chan []byte
	cancel  context.CancelFunc
	ctx     context.Context
}

// StartHandshake starts a handshake on a goroutine of its own.
func StartHandshake(config HandshakeConfig) *Handshake {
	ctx, cancel := context.WithCancel(context.Background())
	h := &Handshake{inbound: make(chan []byte, handshakeQueue), cancel: cancel, ctx: ctx}
	go func() {
		defer cancel()
		run := handshakeRun{HandshakeConfig: config, inbound: h.inbound}
		if err := run.drive(ctx); !run.done {
			config.Done(Keys{}, fmt.Errorf("DTLS handshake: %w", err))
		}
	}()
	return h
}

// Receive takes a copy of a DTLS datagram without waiting, or returns false.
func (h *Handshake) Receive(datagram []byte) bool {
	if len(h.inbound) == cap(h.inbound) {
		return false // before a flood costs a copy
	}
	select {
	case h.inbound <- bytes.Clone(datagram):
		return true
	default:
		return false
	}
}

// Ended reports whether the handshake has freed itself or been closed.
func (h *Handshake) Ended() bool { return h.ctx.Err() != nil }

// Close frees the handshake now, and tells the peer nothing. Call it at the
// peer's first SRTP packet, which shows that it has finished too.
func (h *Handshake) Close() { h.cancel() }

// handshakeRun is the state that only the handshake's goroutine holds.
type handshakeRun struct {
	HandshakeConfig
	inbound  <-chan []byte
	conn     *dtls.DetachedConn
	deadline *time.Timer
	verified bool
	done     bool
}

var quietLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

func (r *handshakeRun) open() (*dtls.DetachedConn, error) {
	common := []dtls.Option{
		dtls.WithCertificates(r.Identity.certificate),
		dtls.WithInsecureSkipVerify(true), // the fingerprint takes the place of a chain
		dtls.WithVerifyPeerCertificate(r.verify),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithMinVersion(protocol.Version1_2),
		dtls.WithMaxVersion(protocol.Version1_3),
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256), // each flight fits one datagram
		dtls.WithFlightInterval(retransmitInterval),
		dtls.WithDisableRetransmitBackoff(r.Relay),
		dtls.WithLoggerFactory(quietLoggers),
	}
	var client []dtls.ClientOption
	// ICE has proved the address, so no cookie is needed.
	server := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range common {
		client, server = append(client, option), append(server, option)
	}
	if r.Relay {
		return dtls.DetachedClient(&net.UDPAddr{}, client...)
	}
	return dtls.DetachedServer(&net.UDPAddr{}, server...)
}

func (r *handshakeRun) verify(certificates [][]byte, _ [][]*x509.Certificate) error {
	if r.verified = len(certificates) > 0 && r.Peer.matches(certificates[0]); !r.verified {
		return ErrFingerprint
	}
	return nil
}

// drive runs the handshake and its lingering, and returns what ended them.
func (r *handshakeRun) drive(ctx context.Context) (err error) {
	if r.conn, err = r.open(); err != nil {
		return err
	}
	defer func() { _ = r.conn.Close() }() // its close_notify is never sent
	// A step's failure also arrives as an event, after the alert to send. Only Close may stop pion:
	// cancelled just as it finishes, it reports success, and its next call never returns.
	if err := r.Workers.begin(ctx, func() { _ = r.conn.Start(context.WithoutCancel(ctx)) }); err != nil {
		return err
	}
	r.deadline = time.NewTimer(HandshakeTimeout)
	defer r.deadline.Stop()
	for {
		if err := r.handleEvents(); err != nil {
			return err
		}
		select {
		case datagram := <-r.inbound:
			r.Workers.do(func() { _ = r.conn.HandleDatagram(datagram, nil) })
		case <-r.conn.EventReady():
		case <-r.deadline.C:
			return context.DeadlineExceeded
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *handshakeRun) handleEvents() error {
	for {
		switch event := r.conn.NextEvent(); event.Kind {
		case dtls.DetachedNoEvent:
			return nil
		case dtls.DetachedClosed:
			return event.Err
		case dtls.DetachedWriteDatagrams:
			r.send(event.Datagrams)
		case dtls.DetachedHandshakeDone:
			keys, err := r.keys()
			if err != nil {
				return err
			}
			r.done = true
			r.deadline.Reset(linger)
			r.Done(keys, nil)
		default: // there is no data channel
		}
	}
}

func (r *handshakeRun) send(flight [][]byte) {
	copies := 1
	if r.Relay {
		copies = relayCopies
	}
	for range copies {
		for _, datagram := range flight {
			r.Send(datagram)
		}
	}
}

// keys exports the SRTP keys as RFC 5764, section 4.2, lays them out.
func (r *handshakeRun) keys() (Keys, error) {
	if !r.verified {
		return Keys{}, ErrFingerprint
	}
	profile, _ := r.conn.SelectedSRTPProtectionProfile()
	state, ok := r.conn.ConnectionState()
	if !ok || profile != dtls.SRTP_AEAD_AES_128_GCM {
		return Keys{}, errors.New("the peer does not support SRTP with AEAD_AES_128_GCM")
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, 2*(srtp.KeySize+srtp.SaltSize))
	if err != nil {
		return Keys{}, err
	}
	var client, server srtp.MasterKey
	for _, part := range [][]byte{client.Key[:], server.Key[:], client.Salt[:], server.Salt[:]} {
		material = material[copy(part, material):]
	}
	if r.Relay {
		return Keys{Send: client, Receive: server}, nil
	}
	return Keys{Send: server, Receive: client}, nil
}

package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/dtls/v4/pkg/protocol/alert"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/deadline"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/platform/stack"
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

// ErrMisfit marks a handshake that failed on its terms, and not for loss or because a side gave up.
var ErrMisfit = errors.New("the peer must be the DTLS server, in version 1.2 or 1.3, with the certificate that it signalled and SRTP's AEAD_AES_128_GCM, unless it has asked for AES-CM")

var errBothClients = errors.New("the peer sent a ClientHello, though the offer has a=setup:active")

// Keys are what a handshake yields, as one side uses it.
type Keys struct {
	Send, Receive srtp.MasterKey
	// Traffic is set if a channel was asked for, and the peer has DTLS 1.3.
	Traffic *TrafficSecrets
	// certificate is the peer's, if no fingerprint was known.
	certificate []byte
}

// Verify does what a handshake without a Peer has left undone. Until it has passed, the keys may be anybody's.
func (k *Keys) Verify(peer Fingerprint) error {
	if !peer.matches(k.certificate) {
		return fmt.Errorf("DTLS handshake: %w; %w", ErrFingerprint, ErrMisfit)
	}
	k.certificate = nil
	return nil
}

// Verified reports whether the peer's certificate has matched its fingerprint.
func (k *Keys) Verified() bool { return k.certificate == nil }

// HandshakeConfig describes one side of a DTLS handshake.
type HandshakeConfig struct {
	Identity *Identity
	// Peer may be empty on the relay. Any certificate then passes, until Keys.Verify.
	Peer Fingerprint
	// Relay is set on the relay, which is the DTLS client: it then owns the
	// retransmission timer that matters.
	Relay   bool
	Channel bool // asks for the secrets of a control channel
	// Standby says that nobody waits for it, so the relay sends copies only once it has had to repeat itself.
	Standby bool
	// AllowsCM also offers AES_CM_128_HMAC_SHA1_80. Browsers prefer it, and it costs five times as much, so it is only for a client that has asked.
	AllowsCM bool
	Workers  *Workers
	// Send and Done are called on the handshake's own goroutines. Send may keep
	// the datagram. Done is called once, also after Close.
	Send func(datagram []byte)
	Done func(Keys, error)

	newest protocol.Version // of DTLS, for tests of the older one
}

// Handshake is a running DTLS handshake. It frees itself soon after its end.
type Handshake struct {
	inbound chan []byte
	last    atomic.Pointer[[]byte] // that was queued
	cancel  context.CancelFunc
	ctx     context.Context
}

// StartHandshake starts a handshake on a goroutine of its own.
func StartHandshake(config HandshakeConfig) *Handshake {
	ctx, cancel := context.WithCancel(context.Background())
	h := &Handshake{inbound: make(chan []byte, handshakeQueue), cancel: cancel, ctx: ctx}
	run := &handshakeRun{HandshakeConfig: config, link: link{
		ctx: ctx, inbound: h.inbound, send: config.Send, copies: 1, workers: config.Workers, readBy: deadline.New(),
	}}
	if config.Relay {
		if run.link.copies = relayCopies; config.Standby {
			run.link.singleUntil = time.Now().Add(retransmitInterval)
		}
		run.link.onHello = func() { run.finish(Keys{}, errBothClients); cancel() }
	}
	// The end is reported from outside, so that it does not depend on what a peer has made of pion's state.
	context.AfterFunc(ctx, func() { run.finish(Keys{}, ctx.Err()) })
	go func() {
		stack.Grow()
		defer cancel()
		run.drive(ctx, cancel)
	}()
	return h
}

// Receive takes a copy of a DTLS datagram without waiting, or returns false.
func (h *Handshake) Receive(datagram []byte) bool {
	if len(h.inbound) == cap(h.inbound) {
		return false // before a flood costs a copy
	}
	if last := h.last.Load(); last != nil && bytes.Equal(*last, datagram) {
		return true // pion would answer each copy with a flight. A repeat has new record numbers.
	}
	kept := bytes.Clone(datagram)
	select {
	case h.inbound <- kept:
		h.last.Store(&kept)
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

// handshakeRun is the state of a handshake's own goroutines.
type handshakeRun struct {
	HandshakeConfig
	link     link
	keyLog   keyLog
	accepted atomic.Pointer[[]byte] // the peer's certificate
	finished sync.Once
}

var quietLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}

func (r *handshakeRun) profiles() []dtls.SRTPProtectionProfile {
	if r.AllowsCM {
		return []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80}
	}
	return []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM}
}

func (r *handshakeRun) open() (*dtls.Conn, error) {
	common := []dtls.Option{
		dtls.WithCertificates(r.Identity.certificate),
		dtls.WithInsecureSkipVerify(true), // the fingerprint takes the place of a chain
		dtls.WithVerifyPeerCertificate(r.verify),
		dtls.WithSRTPProtectionProfiles(r.profiles()...),
		dtls.WithMinVersion(protocol.Version1_2),
		dtls.WithMaxVersion(cmp.Or(r.newest, protocol.Version1_3)),
		// Every WebRTC peer has this curve (RFC 8827, 6.5). pion makes a key for each that is offered, and X25519 costs it four times as much.
		dtls.WithEllipticCurves(elliptic.P256),
		dtls.WithFlightInterval(retransmitInterval),
		dtls.WithDisableRetransmitBackoff(r.Relay),
		dtls.WithLoggerFactory(quietLoggers),
	}
	if r.Channel {
		common = append(common, channelSuites, dtls.WithKeyLogWriter(&r.keyLog))
	}
	var client []dtls.ClientOption
	// ICE has proved the address, so no cookie is needed.
	server := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range common {
		client, server = append(client, option), append(server, option)
	}
	if r.Relay {
		return dtls.Client(&r.link, nowhere, client...)
	}
	return dtls.Server(&r.link, nowhere, server...)
}

func (r *handshakeRun) verify(certificates [][]byte, _ [][]*x509.Certificate) error {
	if len(certificates) == 0 || len(certificates[0]) == 0 || (r.Peer != "" || !r.Relay) && !r.Peer.matches(certificates[0]) {
		return ErrFingerprint
	}
	r.accepted.Store(new(bytes.Clone(certificates[0])))
	return nil
}

// drive runs the handshake and its lingering.
func (r *handshakeRun) drive(ctx context.Context, cancel context.CancelFunc) {
	giveBack, err := r.Workers.begin(ctx)
	if err != nil {
		return
	}
	r.link.giveBack.Store(&giveBack)
	defer r.link.endStep()
	conn, err := r.open()
	if err != nil {
		r.finish(Keys{}, err)
		return
	}
	timeout := time.AfterFunc(HandshakeTimeout, func() {
		r.finish(Keys{}, context.DeadlineExceeded)
		cancel()
	})
	defer timeout.Stop()
	defer conn.Close() // the link sends nothing by then
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		r.finish(Keys{}, err)
		return
	}
	keys, err := r.keys(conn)
	if r.finish(keys, err); err != nil {
		return
	}
	timeout.Reset(linger)
	context.AfterFunc(ctx, func() { stack.Grow(); _ = conn.Close() })
	// Data is not pion's to deliver, but if nobody read it, it would keep pion's reader and its worker.
	for discard := make([]byte, 1); ctx.Err() == nil && !errors.Is(err, io.EOF); {
		_, err = conn.Read(discard)
	}
}

// finish reports the first outcome.
func (r *handshakeRun) finish(keys Keys, err error) {
	if err != nil && r.Relay && !gaveUp(err) {
		err = fmt.Errorf("%w; %w", err, ErrMisfit)
	}
	if err != nil {
		err = fmt.Errorf("DTLS handshake: %w", err)
	}
	r.finished.Do(func() { r.Done(keys, err) })
}

func gaveUp(err error) bool {
	ends := []error{context.Canceled, context.DeadlineExceeded, net.ErrClosed, io.EOF, dtls.ErrConnClosed}
	// pion's error for an alert has no type that others can name.
	return slices.ContainsFunc(ends, func(end error) bool { return errors.Is(err, end) }) || strings.Contains(err.Error(), alert.CloseNotify.String())
}

// keys exports the SRTP keys as RFC 5764, section 4.2, lays them out.
func (r *handshakeRun) keys(conn *dtls.Conn) (Keys, error) {
	if r.accepted.Load() == nil {
		return Keys{}, ErrFingerprint
	}
	profile, _ := conn.SelectedSRTPProtectionProfile()
	state, ok := conn.ConnectionState()
	if !ok || !slices.Contains(r.profiles(), profile) {
		return Keys{}, errors.New("the peer does not support SRTP with AEAD_AES_128_GCM")
	}
	var client srtp.MasterKey
	more := 0
	if client.CM = profile == dtls.SRTP_AES128_CM_HMAC_SHA1_80; client.CM {
		more = len(client.MoreSalt)
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, 2*(srtp.KeySize+srtp.SaltSize+more))
	if err != nil {
		return Keys{}, err
	}
	server := client
	for _, part := range [][]byte{client.Key[:], server.Key[:], client.Salt[:], client.MoreSalt[:more], server.Salt[:], server.MoreSalt[:more]} {
		material = material[copy(part, material):]
	}
	keys := Keys{Send: server, Receive: client, Traffic: r.keyLog.secrets(r.Relay)}
	if r.Relay {
		keys.Send, keys.Receive = client, server
	}
	if r.Peer == "" {
		keys.certificate = *r.accepted.Load()
	}
	return keys, nil
}

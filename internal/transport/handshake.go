package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4/pkg/protocol"

	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/platform/stack"
)

const (
	// HandshakeTimeout is how long a handshake may take.
	HandshakeTimeout = 15 * time.Second
	// linger is how long a side that has finished can still repeat itself.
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
	// retransmission timer that matters. The Go client is the server.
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

	newest protocol.Version // of the server's DTLS, for tests of the older one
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
	go func() {
		stack.Grow()
		defer cancel()
		if config.Relay {
			h.runAsClient(config)
		} else {
			h.runAsServer(config)
		}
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

// The profiles of SRTP, by their numbers in DTLS.
const profileCM, profileGCM = 1, 7

func (c *HandshakeConfig) profiles() []uint16 {
	if c.AllowsCM {
		return []uint16{profileGCM, profileCM}
	}
	return []uint16{profileGCM}
}

func (c *HandshakeConfig) accept(certificate []byte) error {
	if len(certificate) == 0 || (c.Peer != "" || !c.Relay) && !c.Peer.matches(certificate) {
		return ErrFingerprint
	}
	return nil
}

func (c *HandshakeConfig) fail(err error) { c.Done(Keys{}, fmt.Errorf("DTLS handshake: %w", err)) }

// masterKeys exports the SRTP keys as RFC 5764, section 4.2, lays them out.
func masterKeys(profile uint16, export func(label string, size int) []byte) (client, server srtp.MasterKey) {
	more := 0
	if client.CM = profile == profileCM; client.CM {
		more = len(client.MoreSalt)
	}
	material := export("EXTRACTOR-dtls_srtp", 2*(srtp.KeySize+srtp.SaltSize+more))
	server = client
	for _, part := range [][]byte{client.Key[:], server.Key[:], client.Salt[:], client.MoreSalt[:more], server.Salt[:], server.MoreSalt[:more]} {
		material = material[copy(part, material):]
	}
	return client, server
}

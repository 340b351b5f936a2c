package transport

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/protocol"
)

// A handshake that Stays is the gateway's, with a source. Once ffmpeg has finished its own side, it repeats nothing, and
// one more datagram of DTLS makes it wait for a datagram before each frame. See journal/whip.md.

const (
	// lastFlightEvery outlasts a round trip, so that the peer's media stops a needless repeat.
	lastFlightEvery = 600 * time.Millisecond
	// finishedWithin lets a Finished be read that has come just before the media.
	finishedWithin = 100 * time.Millisecond
)

type stay struct {
	conn       atomic.Pointer[dtls.Conn]
	peerClosed atomic.Bool
	conclude   func() // reports the keys that the handshake has

	mu         sync.Mutex
	quietUntil time.Time
	hushed     bool
}

// allows reports whether a datagram with these records may be sent now.
func (s *stay) allows(records [][]byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hushed || time.Now().Before(s.quietUntil) {
		return false
	}
	if slices.ContainsFunc(records, func(r []byte) bool { return protocol.ContentType(r[0]) == protocol.ContentTypeChangeCipherSpec }) {
		s.quietUntil = time.Now().Add(lastFlightEvery)
	}
	return true
}

func (s *stay) hush(hushed bool) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed, s.hushed, s.quietUntil = s.hushed != hushed, hushed, time.Time{}
	return changed
}

// PeerSends says that media has come, so the peer has finished. If its Finished is lost, the keys are
// taken without it, as in TLS's False Start: its certificate has signed their exchange.
func (h *Handshake) PeerSends() {
	if h.stay.hush(true) {
		time.AfterFunc(finishedWithin, h.stay.conclude)
	}
}

// PeerClosed reports whether the peer has ended the connection.
func (h *Handshake) PeerClosed() bool { return h.stay.peerClosed.Load() }

// CloseAndNotify is Close that tells the peer, if the handshake is done.
func (h *Handshake) CloseAndNotify() {
	if conn := h.stay.conn.Load(); conn != nil {
		h.stay.hush(false)
		_ = conn.Close() // the peer may have closed first
	}
	h.cancel()
}

// conclude does nothing to a handshake that is done, or has no keys yet. A late Finished can still complete it, which a notice needs.
func (r *handshakeRun) conclude() {
	conn := r.link.stay.conn.Load()
	if conn == nil {
		return
	}
	if keys, err := r.keys(conn); err == nil {
		r.finish(keys, nil)
	}
}

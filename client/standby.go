package client

import (
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// A standby that lacks a stream is asked this often whether an offer is on its
	// way. It is asked for a while only, since that publisher may keep no standby.
	askEvery, askFor = time.Second, 10 * time.Second
)

var errStalled = errors.New("the standby's signalling has stalled")

// readiness finds out whether a standby's negotiation is stuck in TCP's back-off.
// That can last many seconds, and would keep a stream from playing after a takeover.
type readiness struct {
	askedAt      time.Duration
	awaitsPong   bool
	lackingSince time.Duration
}

// ask sends a ping, whose pong shows that all before it got through, both ways.
func (s *session) ask() {
	if r := &s.readiness; !r.awaitsPong {
		r.askedAt, r.awaitsPong = s.client.now, true
		s.socket.send(protocol.Message{Type: protocol.TypePing})
	}
}

// checkStandby replaces the standby's session if it cannot be made ready.
func (c *Client) checkStandby() {
	s := c.standby()
	if s == nil || s.media == nil || c.live == nil {
		return
	}
	r := &s.readiness
	if !lacksAny(s.media.streams, c.live.media.streams) {
		r.lackingSince = c.now
	}
	switch {
	case r.awaitsPong && c.now-r.askedAt > setupTimeout:
		s.fail(errStalled)
	case r.lackingSince < c.now && c.now-max(r.lackingSince, s.welcomed) < askFor && c.now-max(r.askedAt, s.welcomed) >= askEvery:
		s.ask()
	}
}

// lacksAny reports whether the standby has yet to offer one of the owner's streams.
// A preset is of no use for a publisher who did not adopt the owner's.
func lacksAny(standby, owner []protocol.Stream) bool {
	return slices.ContainsFunc(owner, func(wanted protocol.Stream) bool {
		return !slices.ContainsFunc(standby, func(s protocol.Stream) bool {
			return s.Member == wanted.Member && (wanted.Preset || !s.Preset)
		})
	})
}

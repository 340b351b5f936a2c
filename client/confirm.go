package client

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// A relay forwards no track that it takes for off, so the state that switches one on must not lie in a stalled socket.

// pongWithin spans a lost segment or two. Past this, TCP is backing off or the socket is dead, and a new one is quicker.
const pongWithin = time.Second

// ping is a socket's request for the relay to confirm all that was sent before it. One is under way at a time.
type ping struct {
	id      uint64
	sentAt  time.Duration
	awaited bool
	again   bool // a track has been switched on since
}

// switchesOn reports whether a state lets a track through that the one before it, if any, did not.
func switchesOn(before *TrackState, state TrackState) bool {
	if before == nil {
		before = &TrackState{}
	}
	return slices.ContainsFunc(track.Sources, func(source Source) bool { return !sends(*before, source) && sends(state, source) })
}

// confirm pings a socket, if another could take its place without ending the connection.
func (c *Client) confirm(s *socket) {
	if s.ping.awaited {
		s.ping.again = true
	} else if media := c.connectionWith(s.relay); media != nil && media.id != "" {
		s.ping = ping{id: s.ping.id + 1, sentAt: c.now, awaited: true}
		s.send(protocol.Message{Type: protocol.TypePing, ID: s.ping.id})
	}
}

func (c *Client) takePong(s *socket) {
	if s.ping.awaited = false; s.ping.again {
		c.confirm(s)
	}
}

func (c *Client) dropStalledSockets() {
	for _, s := range c.sockets {
		if s.ping.awaited && c.now-s.ping.sentAt > pongWithin {
			c.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
		}
	}
}

package signal

import (
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
)

var errTooManyConnections = protocol.NewError(protocol.CodeUnavailable, "this relay has too many connections")

// MaxConnections is the limit on open channels.
func (h *Hub) MaxConnections() int { return h.config.MaxConnections }

// StandbyFull reports whether other relays' rooms have their whole share of those.
func (h *Hub) StandbyFull() bool { return h.leftForOthers() <= 0 }

// leftForOthers keeps half of the channels for the people whose media this relay carries.
func (h *Hub) leftForOthers() int {
	_, people := h.Sessions()
	return h.config.MaxConnections/2 - (int(h.connections.Load()) - people)
}

// crowdsOut reports whether a channel that has just been counted would be a standby's, and past that share. A failover needs none.
func (h *Hub) crowdsOut(c *lesson.Channel) (standsBy bool) {
	if c.Join.Connection != "" && h.leftForOthers() < 0 {
		h.with(c.Claims.Room, func(l *lesson.Lesson) { standsBy = l.StandsBy() })
	}
	return standsBy
}

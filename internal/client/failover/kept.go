package failover

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// A connection that a move has no place for is kept, since its relay may soon be a standby again. That relay
// may also still take itself for the owner. So neither its media nor another node's route puts the connection
// back in use: only its own word that it owns the highest epoch that the client has read. See tools/model.

const (
	// keepFor outlasts the time for which a relay keeps its end.
	keepFor = 15 * time.Second
	// A kept connection may bring packets in so many moments, strayMoment apart or more. That allows for those
	// which were under way, the backlog of a relay that wakes, and a takeover whose first announcements are lost.
	mostStrays, strayMoment = 5, 50 * time.Millisecond
)

// KeepConnections is for a client that reports Announced, and can Keep.
func (m *Machine) KeepConnections() { m.keeps = true }

// retire keeps a connection if it could serve again, and else closes it.
func (m *Machine) retire(c *connection) {
	if c.kept {
		return
	}
	if !m.keeps || !c.up {
		m.close(c, "")
		return
	}
	m.do(Action{Kind: Keep, Relay: c.relay})
	m.release(c)
	c.used, c.kept, c.keptUntil, c.announced, c.silence = false, true, m.now+keepFor, 0, 0
	c.strays = 0
}

// strayed closes a kept connection whose relay goes on sending. It has not heard of the move, and the
// connection's ICE checks would have it load the client's link beside the owner for as long as that lasts.
func (m *Machine) strayed(c *connection) {
	if c.strays > 0 && m.now-c.strayedAt < strayMoment {
		return
	}
	if c.strays, c.strayedAt = c.strays+1, m.now; c.strays <= mostStrays {
		return
	}
	h := m.history(c.relay)
	h.abandoned, h.reopenAt = true, m.now
	m.close(c, "")
}

// mayUse reports whether the owner's connection is known to serve the route in force.
func (m *Machine) mayUse(c *connection) bool {
	s := m.socketWith(c.relay)
	return !c.kept || m.route.Epoch >= m.announcedEpoch && (c.announced == m.route.Epoch || s != nil && s.epoch == m.route.Epoch)
}

// announced takes a relay's word, by UDP, that it owns an epoch.
func (m *Machine) announced(c *connection, remainder uint64) {
	const cycle = wire.EpochCycle
	ahead := (remainder + cycle - c.near%cycle) % cycle
	epoch := c.near + ahead
	if ahead > cycle/2 || epoch < max(m.told.Epoch, m.announcedEpoch) {
		return
	}
	c.up, c.near, c.announced = true, epoch, epoch
	switch {
	case epoch == m.told.Epoch || epoch == m.announcedEpoch:
	case c.used: // it replaces a guess
		m.announcedEpoch, m.assumed, m.route.Epoch = epoch, true, epoch
	case epoch > m.route.Epoch:
		m.announcedEpoch = epoch
		m.assume(epoch, protocol.Relay{ID: c.relay, URL: c.url})
	}
}

func (m *Machine) expireKept() {
	for _, c := range slices.Clone(m.connections) {
		if m.names(c.relay) {
			c.keptUntil = m.now + keepFor
		} else if m.now >= c.keptUntil {
			m.close(c, "")
		}
	}
}

// keptAt is the relay of a kept connection at a URL, or "".
func (m *Machine) keptAt(url string) string {
	for _, c := range m.connections {
		if c.kept && c.url == url {
			return c.relay
		}
	}
	return ""
}

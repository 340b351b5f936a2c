package failover

import (
	"slices"
	"time"
)

const (
	// Past ownerSetup, the offer or the answer is probably deep in TCP's back-off, and a
	// new socket is quicker. Nobody waits for a standby's connection, so it gets longer.
	// Both double with each failure in a row, in case the relay is only busy.
	ownerSetup, standbySetup, longestSetup = 2 * time.Second, 5 * time.Second, 16 * time.Second
	// hopelessSilence is more than any takeover explains: the client's address has probably changed.
	hopelessSilence = 4 * time.Second
)

// connection is the media connection with one relay.
type connection struct {
	relay, url string
	id         string
	up         bool
	upBy       time.Duration

	used             bool
	heardAt, silence time.Duration

	kept      bool
	keptUntil time.Duration
	announced uint64 // the last epoch that it has brought since it was kept
	near      uint64 // an epoch that is a little below any which it can announce
	strays    int    // moments in which it has brought packets since it was kept
	strayedAt time.Duration
}

// history is what outlasts the connections with one relay.
type history struct {
	failures  int    // connections in a row that did not come up
	closed    string // the id of the last one closed
	reopenAt  time.Duration
	expected  bool // until then, an offer should come unasked
	abandoned bool // the relay may keep its end of the last one closed, and so offer nothing unasked
}

func (m *Machine) history(relay string) *history {
	if m.histories[relay] == nil {
		m.histories[relay] = &history{}
	}
	return m.histories[relay]
}

func (m *Machine) connectionWith(relay string) *connection {
	for _, c := range m.connections {
		if c.relay == relay {
			return c
		}
	}
	return nil
}

func (m *Machine) onConnection(c *connection, event Event) {
	switch event.Kind {
	case Up:
		if !c.up {
			c.up, c.heardAt, c.silence = true, m.now, 0
			m.history(c.relay).failures = 0
		}
	case Failed:
		m.giveUp(c, "")
	case Media:
		if c.kept {
			m.strayed(c)
		} else if !c.used {
			c.up = true // a browser may report that later
			m.tookOver(c)
		}
	case Announced:
		m.announced(c, event.Epoch)
	case Heard:
		c.heardAt, c.silence = m.now, 0
	case Quiet:
		if c.up && c.used {
			c.silence = m.now - c.heardAt
		}
	default:
	}
}

func (m *Machine) offered(relay, id string) {
	if h := m.history(relay); h.expected && m.hasClosed(relay, id) {
		h.reopenAt = m.now // the standby will offer no other until it is asked
	}
	place := placeOf(m.route.Standbys, relay)
	if place < 0 || m.has(relay, id) || m.hasClosed(relay, id) {
		return
	}
	m.open(relay, id)
	// An earlier dial does not name the connection. If it arrived after a takeover, it would replace it.
	if s := m.socketAt(m.route.Standbys[place].URL); s != nil {
		m.hangUp(s, "")
	}
}

func (m *Machine) has(relay, id string) bool {
	c := m.connectionWith(relay)
	return c != nil && c.id == id
}

// hasClosed reports whether a relay speaks of a connection whose end it has not yet noticed.
func (m *Machine) hasClosed(relay, id string) bool { return m.history(relay).closed == id }

func (m *Machine) open(relay, id string) {
	if old := m.connectionWith(relay); old != nil {
		m.close(old, "")
	}
	m.history(relay).abandoned = false
	m.connections = append(m.connections, &connection{relay: relay, url: m.urlOf(relay), id: id, near: m.told.Epoch, upBy: m.now + m.setupTime(relay)})
	m.do(Action{Kind: Open, Relay: relay, Connection: id})
}

func (m *Machine) setupTime(relay string) time.Duration {
	first := standbySetup
	if relay == m.route.Owner.ID {
		first = ownerSetup
	}
	return doubled(first, m.history(relay).failures, longestSetup)
}

func (m *Machine) expireConnections() {
	for _, c := range slices.Clone(m.connections) {
		if m.connectionWith(c.relay) != c {
			continue // it went with an assumed route
		}
		if !c.up && m.now >= c.upBy {
			m.giveUp(c, Stalled)
		} else if c.silence >= hopelessSilence {
			m.giveUp(c, Silent)
			m.hangUpWelcomed() // a change of address kills sockets without a word
		}
	}
}

// expectOffer gives a standby time to offer a connection by itself.
func (m *Machine) expectOffer(relay string) {
	h := m.history(relay)
	h.reopenAt, h.expected = m.now+standbySetup, true
	if h.abandoned {
		h.reopenAt = m.now
	}
}

// giveUp closes a connection that the client would have liked to keep.
func (m *Machine) giveUp(c *connection, reason Reason) {
	h := m.history(c.relay)
	h.reopenAt, h.expected = m.now+m.pause(h.failures), false
	if !c.up {
		h.failures++
	}
	if s := m.socketWith(c.relay); s != nil {
		m.backOff(s)
	}
	m.close(c, reason)
	if c.used && m.assumed {
		m.assumed = false
		m.follow(m.told)
	}
}

// close closes a connection, and the socket that belongs to it.
func (m *Machine) close(c *connection, reason Reason) {
	m.connections = slices.DeleteFunc(m.connections, func(other *connection) bool { return other == c })
	m.history(c.relay).closed = c.id
	m.do(Action{Kind: Close, Relay: c.relay, Reason: reason})
	m.release(c)
}

// release is for a connection that is closed or kept.
func (m *Machine) release(c *connection) {
	if s := m.socketWith(c.relay); s != nil {
		m.hangUp(s, "")
	}
	if c.used {
		m.ownerlessSince = m.now
	}
}

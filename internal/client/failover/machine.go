// Package failover decides which sockets and media connections a client keeps, and
// which connection it uses. It is pure: events and the time go in, and actions come out.
//
// web/sdk/connections/failover.js is the same machine, and both run the scripts in testdata.
package failover

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const (
	// longestStep is a hidden tab's tick. A longer gap is the client's own freeze, and counts against nobody.
	longestStep = time.Second
	// noticeableSilence is longer than the gaps that are ordinary on a mobile link.
	noticeableSilence = 600 * time.Millisecond
)

// Machine is one stay in a lesson.
type Machine struct {
	random  func() float64
	actions []Action
	keeps   bool
	ended   bool
	flowing bool

	// now leaves out the client's freezes. Every other time is on this clock.
	now, lastStep time.Duration

	told           protocol.Route // the highest that a relay has sent
	route          protocol.Route // the one in force
	assumed        bool           // route comes from a standby's media, and no relay has confirmed it
	announcedEpoch uint64         // the highest that has come by UDP

	isolatedEpoch uint64 // whose owner last said that it cannot reach the store
	isolatedAt    time.Duration

	nodes       []*node // in the order in which a search tries them
	sockets     []*socket
	connections []*connection
	histories   map[string]*history // by relay

	ownerlessSince time.Duration // when the owner last changed, or lost a socket or a connection
	nextSearch     time.Duration
	busyAnswers    int    // `unavailable`s since the last welcome
	redirects      int    // `elsewhere`s in this search, since the owner last changed
	guide          string // the URL that gave the last `elsewhere`, unless it has failed since
	busyUntil      time.Duration
	admitted       bool // a welcome has come since the last word that set busyUntil
	wasLost        bool
	tries          tries
	othersTook     time.Duration // from a dial to its answer, which shows how slow the link is
}

// New returns a machine that dials at its first Tick. random gives numbers from 0 up to 1.
func New(now time.Duration, urls []string, random func() float64) *Machine {
	m := &Machine{random: random, lastStep: now, histories: map[string]*history{}}
	for _, url := range urls {
		m.node(url)
	}
	return m
}

// Route is the route in force. Its owner has no ID until a node has answered.
func (m *Machine) Route() protocol.Route { return m.route }

// Seen is the highest route that a relay has sent. Each dial names it.
func (m *Machine) Seen() protocol.Seen {
	return protocol.Seen{Epoch: m.told.Epoch, Revision: m.told.Revision}
}

// IsolatedEpoch is the route's epoch while its owner cannot reach the store, and otherwise zero. A client that leaves meanwhile
// names it, and tells only the owner, which can then let the member back in after a reload.
func (m *Machine) IsolatedEpoch() uint64 {
	if m.isolatedEpoch == m.route.Epoch && m.now-m.isolatedAt < quickTry {
		return m.isolatedEpoch
	}
	return 0
}

// RelayAt is the relay that the route in force has at a URL, or "".
func (m *Machine) RelayAt(url string) string { return m.relayAt(url) }

// Assumes reports whether that route is a guess, which no relay has confirmed yet.
func (m *Machine) Assumes() bool { return m.assumed }

// Step takes an event, and returns what to do about it.
func (m *Machine) Step(now time.Duration, event Event) []Action {
	if m.ended {
		return nil
	}
	m.now += min(max(0, now-m.lastStep), longestStep)
	m.lastStep = max(m.lastStep, now)
	m.actions = nil
	if s := m.socketAt(event.URL); s != nil {
		m.onSocket(s, event)
	} else if event.Kind == Offered {
		m.offered(event.Relay, event.Connection)
	} else if c := m.connectionWith(event.Relay); c != nil && event.URL == "" {
		m.onConnection(c, event)
	}
	if m.ended {
		return m.actions
	}
	// Only a tick gives up: after a freeze, the next event in the queue may be the one awaited.
	if event.Kind == Tick {
		m.expireConnections()
		m.expireKept()
		m.expireSockets()
	}
	m.useOwner()
	m.arrangeSockets()
	m.tellOwner()
	m.showFlow()
	return m.actions
}

func (m *Machine) do(action Action) { m.actions = append(m.actions, action) }

func (m *Machine) useOwner() {
	if c := m.connectionWith(m.route.Owner.ID); c != nil && !c.used && m.mayUse(c) {
		c.used, c.kept, c.heardAt = true, false, m.now
		c.upBy = min(c.upBy, m.now+m.setupTime(c.relay))
		m.do(Action{Kind: Use, Relay: c.relay, Epoch: m.route.Epoch})
	}
}

func (m *Machine) tellOwner() {
	s := m.socketWith(m.route.Owner.ID)
	if s == nil || m.assumed {
		return
	}
	if s.switched != m.route.Epoch {
		s.switched = m.route.Epoch
		m.do(Action{Kind: SendSwitched, URL: s.url, Epoch: m.route.Epoch})
	}
	for _, standby := range m.route.Standbys {
		if h := m.history(standby.ID); m.connectionWith(standby.ID) == nil && m.now >= h.reopenAt {
			h.reopenAt, h.expected = m.now+standbySetup, false
			m.do(Action{Kind: SendReopen, URL: s.url, Relay: standby.ID})
		}
	}
}

// ownerWorks reports whether the owner's connection is up, and has not been noticeably silent.
func (m *Machine) ownerWorks() bool {
	c := m.connectionWith(m.route.Owner.ID)
	return c != nil && c.used && c.up && c.silence < noticeableSilence
}

func (m *Machine) showFlow() {
	if m.flowing == m.ownerWorks() {
		return
	}
	m.flowing = !m.flowing
	if m.flowing {
		m.do(Action{Kind: Flowing})
	} else {
		m.do(Action{Kind: Interrupted})
	}
}

// doubled is first, doubled for each failure, up to most.
func doubled(first time.Duration, failures int, most time.Duration) time.Duration {
	for ; failures > 0 && first < most; failures-- {
		first *= 2
	}
	return min(first, most)
}

package failover

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const (
	// welcomeWithin spans an election in the store, or two lost TCP segments.
	welcomeWithin = 5 * time.Second
	// quickTry is for the owner, whom the client is waiting for: a new dial beats TCP's back-off.
	quickTry = 2 * time.Second
	// ownerSpeaksWithin spans two of the owner's quality messages.
	ownerSpeaksWithin = 5 * time.Second
	// standbySpeaksWithin spans two of the routes that keep a standby's socket open.
	standbySpeaksWithin = time.Minute
)

// socket is the WebSocket to one node.
type socket struct {
	url      string
	relay    string // from its welcome
	epoch    uint64 // of the last route that it brought
	switched uint64 // the last epoch that it has reported

	answered           bool
	searching          bool // it has reported the present search
	dialledAt, spokeAt time.Duration
	queuedUntil        time.Duration
}

func (m *Machine) socketAt(url string) *socket {
	for _, s := range m.sockets {
		if s.url == url {
			return s
		}
	}
	return nil
}

// socketWith is the socket that a relay has welcomed.
func (m *Machine) socketWith(relay string) *socket {
	for _, s := range m.sockets {
		if s.relay == relay && relay != "" {
			return s
		}
	}
	return nil
}

func (m *Machine) onSocket(s *socket, event Event) {
	if event.Kind == Disconnected {
		m.lose(s, "")
		return
	}
	if !s.answered {
		m.noteAnswer(s)
	}
	s.answered, s.spokeAt = true, m.now
	switch event.Kind {
	case Routed:
		s.epoch = event.Route.Epoch
		m.routed(event.Route)
	case Welcomed:
		m.welcomed(s, event.Relay, event.Connection)
	case Refused:
		m.refused(s, event.Code, event.Final)
	case Queued:
		s.queuedUntil, m.busyUntil, m.admitted = m.now+protocol.QueuedHolds, m.now+busyHolds, false
		if m.queued() {
			m.keepOneLine()
		}
	case Isolated:
		m.isolatedEpoch, m.isolatedAt = s.epoch, m.now
		if m.socketWith(m.firstStandby().ID) == nil {
			m.search()
		}
	default:
	}
}

func (m *Machine) welcomed(s *socket, relay, id string) {
	// Only the present owner makes connections. A former one that has not heard would send media, as if it had taken over.
	isOwner := relay == m.route.Owner.ID && s.epoch == m.told.Epoch
	if !m.has(relay, id) && (!isOwner || m.hasClosed(relay, id)) {
		m.lose(s, "")
		return
	}
	// A node may have several URLs, and it keeps only a client's latest socket.
	for _, other := range slices.Clone(m.sockets) {
		at := m.relayAt(other.url)
		rival := other.relay == "" && (at == relay || at == "" && relay == m.route.Owner.ID)
		if other != s && (other.relay == relay || rival) {
			m.hangUp(other, "")
		}
	}
	if !m.has(relay, id) {
		m.open(relay, id)
		for _, standby := range m.route.Standbys {
			m.expectOffer(standby.ID) // its first offer brings them
		}
	}
	s.relay, m.busyAnswers, m.admitted = relay, 0, true
	if relay == m.route.Owner.ID {
		m.tries = tries{}
	}
}

func (m *Machine) refused(s *socket, code protocol.Code, final bool) {
	// Another node may not know a new signing key yet, or may have read the room before it was placed. Neither must end a lesson.
	relay := s.relay
	if relay == "" {
		relay = m.relayAt(s.url)
	}
	served := m.socketWith(m.route.Owner.ID) != nil || m.ownerWorks()
	if final && (code != protocol.CodeBadToken && code != protocol.CodeFull || !served || relay == m.route.Owner.ID) {
		m.ended = true
		m.do(Action{Kind: End})
		return
	}
	if code == protocol.CodeUnavailable {
		m.busyAnswers++
		m.busyUntil, m.admitted = m.now+busyHolds, false
	}
	// Before its welcome, a node that is merely busy says nothing about the connection.
	// Nor does "elsewhere" about a kept one: it may be from before the room named that relay again.
	c := m.connectionWith(relay)
	ends := s.relay != "" || code == protocol.CodeElsewhere && c != nil && !c.kept
	if code == protocol.CodeElsewhere && relay != m.route.Owner.ID {
		n := m.node(s.url)
		n.failures, n.due = 0, s.dialledAt+m.searchPause() // it has done what it was asked
		m.redirects, m.guide = m.redirects+1, s.url
		m.hangUp(s, "")
	} else {
		m.lose(s, "")
	}
	// The other nodes have the store, so this owner alone is in trouble. Its crowd's handshakes would keep it so.
	if code == protocol.CodeUnavailable && s.url == m.route.Owner.URL && m.needlessRedirects() >= 0 {
		m.node(s.url).due = m.now + m.searchPause()
	}
	if c = m.connectionWith(relay); c != nil && ends {
		m.giveUp(c, "")
	}
}

func (m *Machine) expireSockets() {
	for _, s := range slices.Clone(m.sockets) {
		if m.socketAt(s.url) != s {
			continue // it went with an earlier one
		}
		if s.relay == "" && m.now-max(s.dialledAt, s.queuedUntil) >= m.welcomeTime(s) {
			m.lose(s, Stalled)
		} else if m.fellSilent(s) {
			if m.lose(s, Silent); s.relay == m.route.Owner.ID && !m.awaitsRoute(s) {
				m.hangUpWelcomed() // what killed it, such as a NAT, has probably killed the standby's
			}
		}
	}
}

func (m *Machine) hangUpWelcomed() {
	for _, s := range slices.Clone(m.sockets) {
		if s.relay != "" {
			m.hangUp(s, "")
		}
	}
}

// awaitsRoute reports whether the owner has yet to announce its takeover on a socket.
func (m *Machine) awaitsRoute(s *socket) bool { return m.assumed || s.epoch < m.route.Epoch }

func (m *Machine) welcomeTime(s *socket) time.Duration {
	// A newcomer to a busy cluster may be waiting to be accepted, and a new dial would begin that wait again.
	if s.url != m.route.Owner.URL || m.tries.failed >= enoughTries || m.now < m.busyUntil && len(m.connections) == 0 {
		return welcomeWithin
	}
	return min(max(quickTry, 2*m.othersTook), welcomeWithin)
}

// fellSilent finds a socket that is dead or deep in TCP's back-off, if another can take its place.
func (m *Machine) fellSilent(s *socket) bool {
	c := m.connectionWith(s.relay)
	if c == nil || !c.up {
		return false
	}
	if c.relay != m.route.Owner.ID {
		return m.now-s.spokeAt >= standbySpeaksWithin
	}
	if m.awaitsRoute(s) {
		return m.now-s.spokeAt >= quickTry // the route is overdue, and new standbys wait behind it
	}
	return m.now-s.spokeAt >= ownerSpeaksWithin
}

// lose closes a socket that the client would have liked to keep.
func (m *Machine) lose(s *socket, reason Reason) {
	if m.backOff(s); s.url == m.guide {
		m.guide = ""
	}
	m.hangUp(s, reason)
	if s.url == m.route.Owner.URL && !s.answered {
		m.noteFailedTry()
	}
}

func (m *Machine) hangUp(s *socket, reason Reason) {
	m.sockets = slices.DeleteFunc(m.sockets, func(other *socket) bool { return other == s })
	m.do(Action{Kind: HangUp, URL: s.url, Reason: reason})
	if s.relay != "" && s.relay == m.route.Owner.ID {
		m.ownerlessSince = m.now
	}
}

// arrangeSockets keeps a socket with the owner, and one with the first standby: that
// brings a takeover's route as an event, which no throttled timer delays.
func (m *Machine) arrangeSockets() {
	owner, first := m.route.Owner, m.firstStandby()
	if owner.ID != "" && m.socketWith(owner.ID) == nil {
		m.dial(owner.URL)
	}
	c := m.connectionWith(first.ID)
	if first.ID != "" && m.socketWith(first.ID) == nil && (c != nil && c.up || m.unreached() || m.shutOut()) {
		m.dial(first.URL)
	}
	lost := m.lost()
	m.noteLost(lost)
	// The second standby learns of a search by its dial. The first has a socket already.
	if s := m.socketWith(first.ID); s != nil && s.searching != lost {
		if s.searching = lost; lost {
			m.do(Action{Kind: SendSearching, URL: s.url})
		}
	}
	if lost || m.shutOut() {
		m.search()
		return
	}
	for _, s := range slices.Clone(m.sockets) {
		if s.relay != "" && s.relay != owner.ID && s.relay != first.ID {
			m.hangUp(s, "")
		}
	}
}

package failover

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The pause between dials to one node doubles between these, with each failure in a row.
	firstPause, longestPause = 250 * time.Millisecond, 2 * time.Second
	// searchEvery is half of what TCP would wait for a lost SYN.
	searchEvery = 500 * time.Millisecond
	// takeoverWithin is how long a relay that has a socket gets to announce a takeover.
	takeoverWithin = time.Second
	// After enoughRedirects to one owner, a search has outlasted any takeover. That relay is slow, and so are thousands of its clients.
	// A client with no connection has nothing to resume, and needs fewer.
	enoughRedirects, enoughForNewcomer = 6, 2
	// The pause between the dials of such a search doubles between these.
	firstWait, longestWait = 2 * time.Second, 8 * time.Second
	// busyHolds is how long a client goes by the word that the cluster is busy.
	busyHolds = 10 * time.Second
	// enoughTries at the owner rule out bad luck: with 15% loss, a few dials in a thousand stall for seconds.
	enoughTries = 3
)

// node is a URL that may be dialled.
type node struct {
	url      string
	failures int // in a row
	due      time.Duration
}

// tries is the case against an owner whose socket does not open.
type tries struct {
	failed int // in a row
	fair   int // those during which another node answered, so that the client's own link was up

	othersAnswered bool // since the last failure
}

func (m *Machine) node(url string) *node {
	for _, n := range m.nodes {
		if n.url == url {
			return n
		}
	}
	n := &node{url: url}
	m.nodes = append(m.nodes, n)
	return n
}

func (m *Machine) otherNodes(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(other *node) bool { return other == n })
}

func (m *Machine) searchFirst(url string) {
	n := m.node(url)
	m.nodes = append([]*node{n}, m.otherNodes(n)...)
}

// pause has jitter, so that a dead relay's thousands of clients do not come back in step.
func (m *Machine) pause(failures int) time.Duration {
	return m.jittered(doubled(firstPause, failures, longestPause))
}

func (m *Machine) jittered(d time.Duration) time.Duration {
	return time.Duration(float64(d) * (0.75 + m.random()/2))
}

// backOff counts the pause from the dial, so that a socket which lasted is dialled again at once.
func (m *Machine) backOff(s *socket) {
	n := m.node(s.url)
	if s.relay != "" && m.now-s.dialledAt >= welcomeWithin {
		n.failures = 0 // its end is news, and not a repeated failure
		return
	}
	n.due = s.dialledAt + m.pause(n.failures)
	n.failures++
}

// dial does nothing if the node has a socket, or failed a moment ago.
func (m *Machine) dial(url string) bool {
	n := m.node(url)
	if m.now < n.due || m.socketAt(url) != nil {
		return false
	}
	m.nodes = append(m.otherNodes(n), n)
	m.sockets = append(m.sockets, &socket{url: url, dialledAt: m.now})
	relay := cmp.Or(m.relayAt(url), m.keptAt(url))
	if relay == "" {
		relay = m.route.Owner.ID // the URL may lead there, and a dial without the id would replace the connection
	}
	action := Action{Kind: Dial, URL: url}
	if c := m.connectionWith(relay); c != nil {
		action.Connection = c.id
	}
	if m.unreached() && url != m.route.Owner.URL {
		action.Unreached = m.route.Owner.ID
	}
	m.do(action)
	return true
}

// lost reports whether the room may be somewhere that the client does not know.
func (m *Machine) lost() bool {
	if m.route.Owner.ID == "" || m.route.Epoch < m.announcedEpoch {
		return true
	}
	hasSocket := m.socketWith(m.route.Owner.ID) != nil
	c := m.connectionWith(m.route.Owner.ID)
	if c != nil && c.kept {
		return m.now-m.ownerlessSince >= searchEvery
	}
	if c == nil || !c.up {
		return !hasSocket && m.now-m.ownerlessSince >= searchEvery
	}
	// A first standby that has no socket may have no connection either, as after its restart. It then needs a dial to take the room.
	if first := m.firstStandby().ID; m.socketWith(first) != nil || first == "" && hasSocket {
		return c.silence >= takeoverWithin
	}
	return c.silence >= searchEvery
}

// noteLost ends the pauses of the standbys when a search begins. One that was down a moment ago may be all that is left.
func (m *Machine) noteLost(lost bool) {
	if lost && !m.wasLost {
		for _, standby := range m.route.Standbys {
			m.node(standby.URL).due = 0
		}
	}
	if m.wasLost = lost; !lost {
		m.forgetRedirects()
	}
}

func (m *Machine) forgetRedirects() {
	m.endWait()
	m.redirects = 0
}

// needlessRedirects is negative until a search has become a wait for a slow owner.
func (m *Machine) needlessRedirects() int {
	if len(m.connections) == 0 {
		return m.redirects - enoughForNewcomer
	}
	return m.redirects - enoughRedirects
}

// searchPause follows each dial that asks where the room is.
func (m *Machine) searchPause() time.Duration {
	if m.needlessRedirects() < 0 {
		return searchEvery
	}
	return m.jittered(doubled(firstWait, m.needlessRedirects(), longestWait))
}

// endWait lets a search that has slowed down make its next dial at once.
func (m *Machine) endWait() {
	if m.needlessRedirects() < 0 {
		return
	}
	m.nextSearch = m.now
	for _, n := range m.nodes {
		if n.failures == 0 {
			n.due = min(n.due, m.now)
		}
	}
}

// search asks the next of the other nodes for its route.
func (m *Machine) search() {
	if m.queued() {
		return
	}
	// The cluster is reachable and has no store, so more dials would only keep it so. A failover is never slowed.
	crowded := m.busyAnswers >= enoughTries && len(m.connections) == 0
	if m.now < m.nextSearch && (crowded || m.route.Owner.ID != "" || len(m.sockets) > 0) {
		return
	}
	// While one node answers, only it and the standbys are asked. A token's other URLs may be the store's.
	asked := m.socketAt(m.guide)
	guided := m.guide != "" && (asked == nil || m.now-asked.dialledAt < searchEvery)
	for _, n := range m.nodes {
		relay := m.relayAt(n.url)
		if n.url == m.route.Owner.URL || m.socketWith(relay) != nil || guided && relay == "" && n.url != m.guide || !m.dial(n.url) {
			continue
		}
		if crowded {
			m.nextSearch = m.now + m.pause(m.busyAnswers-1)*3/2
		} else {
			m.nextSearch = m.now + m.searchPause()
		}
		return
	}
}

// keepOneLine leaves a client with no connection in one line: the owner's, or else the first that it joined.
func (m *Machine) keepOneLine() {
	lines := slices.DeleteFunc(slices.Clone(m.sockets), func(s *socket) bool { return !m.inLine(s) })
	kept := lines[max(0, slices.IndexFunc(lines, func(s *socket) bool { return s.url == m.route.Owner.URL }))]
	for _, s := range lines {
		if s != kept {
			m.hangUp(s, "")
		}
	}
}

func (m *Machine) inLine(s *socket) bool { return s.relay == "" && m.now < s.queuedUntil }

// queued reports whether a dial waits in a node's line. A client with a connection is failing over, and is never held back.
func (m *Machine) queued() bool {
	return len(m.connections) == 0 && slices.ContainsFunc(m.sockets, m.inLine)
}

// ToldBusy reports whether a node has lately said `queued` or `unavailable`, and none has welcomed the client since.
// A slow dial is then more likely load than loss.
func (m *Machine) ToldBusy() bool { return m.now < m.busyUntil && !m.admitted }

func (m *Machine) noteAnswer(s *socket) {
	if s.url == m.route.Owner.URL {
		m.tries.fair = 0 // even a refusal shows that it can be reached
	} else {
		m.tries.othersAnswered, m.othersTook = true, m.now-s.dialledAt
	}
}

func (m *Machine) noteFailedTry() {
	m.tries.failed++
	m.endWait() // each try needs a dial beside it to be fair
	if m.ownerWorks() {
		m.tries.fair = 0
	} else {
		if m.tries.othersAnswered {
			m.tries.fair++
		}
		// A socket that is already open proves nothing. The standby has to answer a new dial, as the owner must.
		if s := m.socketWith(m.firstStandby().ID); s != nil {
			m.hangUp(s, "")
		}
	}
	m.tries.othersAnswered = false
}

// shutOut reports whether the owner's media flows while no socket could bring a route. The room may have a standby that the
// client has not heard of, and its dials show that one whether the owner is at fault.
func (m *Machine) shutOut() bool {
	return m.tries.failed >= enoughTries && m.ownerWorks() && m.socketWith(m.firstStandby().ID) == nil
}

func (m *Machine) unreached() bool { return m.tries.fair >= enoughTries && !m.ownerWorks() }

package peer

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// The times under "Standby connections" and "Failover" in docs/protocol.md.
const (
	reopenAfter   = 5 * time.Second
	coldSilence   = time.Second
	giveUpSilence = 4 * time.Second
	socketSilence = 5 * time.Second
)

// warm is a client with standbys=1: it negotiates with the owner and the standbys on the owner's socket.
type warm struct {
	*Client
	// told is the highest route that a relay sent. The client's route is higher while it rests on a standby's media.
	told        route
	guessed     bool
	connections map[string]*connection // By relay.
	closed      map[string]bool        // The ids of connections that it has had. The relay would take a new one under them for a forgery.
	relayAt     map[string]string      // By URL.
	reopenAt    map[string]time.Time   // By standby: when to ask for a connection, unless one is up.
	timeouts    int                    // Connections with the owner, in a row, that did not come up.
	lastSession time.Time              // When there last was a session with the owner.
	lastAnswer  time.Time              // When another node than the owner last spoke.
	vainTries   int
}

func newWarm(c *Client) *warm {
	return &warm{Client: c, connections: map[string]*connection{}, closed: map[string]bool{}, relayAt: map[string]string{}, reopenAt: map[string]time.Time{}}
}

func (c *warm) handle(e event) {
	s := e.from
	if e.Type != ended && s.url != c.route.Owner.URL {
		c.lastAnswer = time.Now()
	}
	switch e.Type {
	case "route":
		s.epoch = e.Route.Epoch
		c.follow(e.Route)
	case "welcome":
		if held := c.connections[e.Relay]; c.closed[e.Connection] || s.epoch < c.told.Epoch && (held == nil || held.id != e.Connection) {
			c.hangUp(s.url, "has an old route, or a closed connection")
			c.retryAt[s.url] = time.Now().Add(retryPause)
			return
		}
		c.trace("welcome", s.url+" "+e.Connection)
		s.welcomed, s.connection = time.Now(), e.Connection
		c.connectionWith(e.Relay, e.Connection)
	case "offer":
		c.answer(s, e.message)
	case "isolated":
		if !slices.ContainsFunc(c.route.Standbys, func(p place) bool { return c.welcomedBy(p) != nil }) {
			c.dialAnother()
		}
	case "error":
		// The owner may have negotiated a newer connection with this relay since the socket was dialled.
		if held := c.connections[c.relayAt[s.url]]; held != nil && held.id == s.connection && (!s.welcomed.IsZero() || e.Error.Code == "elsewhere") {
			c.disconnect(held.relay, e.Error.Code)
		}
		fallthrough
	case ended:
		c.hangUp(s.url, "ended")
		c.retryAt[s.url] = time.Now().Add(retryPause)
	}
}

func (c *warm) follow(next route) {
	if !next.above(c.told) {
		return
	}
	// A guessed epoch may be too high or too low, since the standbys may have changed places.
	if c.guessed && next.Owner == c.route.Owner {
		c.route.Epoch = next.Epoch
	}
	c.told = next
	for _, relay := range next.relays() {
		c.relayAt[relay.URL] = relay.ID
	}
	if !c.route.above(next) {
		c.guessed = false
		c.adopt(next)
	}
}

func (r route) relays() []place { return append([]place{r.Owner}, r.Standbys...) }

func (r route) names(relay string) bool {
	return slices.ContainsFunc(r.relays(), func(p place) bool { return p.ID == relay })
}

func (c *warm) adopt(next route) {
	c.trace("route", next)
	former := c.route
	c.route = next
	if next.Epoch != former.Epoch || next.Owner != former.Owner {
		c.lastSession, c.vainTries = time.Now(), 0
		delete(c.retryAt, next.Owner.URL)
		c.disconnect(former.Owner.ID, "was the owner")
		c.hangUp(former.Owner.URL, "was the owner")
		delete(c.reopenAt, former.Owner.ID)
	}
	for relay := range c.connections {
		if !next.names(relay) {
			c.disconnect(relay, "not in the route")
		}
	}
	for relay := range c.reopenAt {
		if !next.names(relay) {
			delete(c.reopenAt, relay)
		}
	}
	for url, s := range c.sessions {
		if !s.welcomed.IsZero() && !next.names(s.relay) {
			c.hangUp(url, "not in the route")
		}
	}
}

func (c *warm) step() {
	c.noticeTakeover()
	c.dropWhatIsStuck()
	c.open(c.route.Owner.URL)
	socket, held := c.welcomedBy(c.route.Owner), c.connections[c.route.Owner.ID]
	if held != nil && held.media.connected.Load() {
		c.timeouts = 0
		c.publish(held)
	}
	if socket != nil {
		c.lastSession, c.vainTries = time.Now(), 0
		if !c.guessed && socket.switchedAt != c.route.Epoch {
			socket.switchedAt = c.route.Epoch
			socket.send(message{Type: "switched", Epoch: c.route.Epoch})
		}
	}
	if c.vainTries >= ownerTries {
		c.open(c.route.Standby.URL)
	}
	if time.Since(c.lastSession) > searchInterval || held != nil && c.silence(held) > coldSilence {
		c.dialAnother()
	}
	var lastMessage record.Time
	if socket != nil {
		lastMessage = socket.lastMessage
	}
	c.standing.Store(&Standing{
		LastMessage: lastMessage,
		Owner:       c.route.Owner.ID, Standby: c.route.Standby.ID,
		Settled: c.keepStandbys(socket) && socket != nil && held != nil && held.publishing,
		Playing: held != nil && held.media.tap.playing.Load(),
	})
}

// noticeTakeover takes a standby's first media as a route, and goes back if that connection ends unconfirmed.
func (c *warm) noticeTakeover() {
	if c.guessed && c.connections[c.route.Owner.ID] == nil {
		c.guessed = false
		c.adopt(c.told)
	}
	for i, standby := range c.route.Standbys {
		if held := c.connections[standby.ID]; held != nil && held.media.tap.gotMedia.Load() {
			guess := route{Epoch: c.route.Epoch + int64(i) + 1, Owner: standby, Standbys: slices.Delete(slices.Clone(c.route.Standbys), i, i+1)}
			if len(guess.Standbys) > 0 {
				guess.Standby = guess.Standbys[0]
			}
			c.guessed = true
			c.adopt(guess)
			return
		}
	}
}

func (c *warm) dropWhatIsStuck() {
	owner := c.route.Owner
	for url, s := range c.sessions {
		limit := 2 * dialTimeout
		if url == owner.URL && c.connections[owner.ID] == nil {
			limit = dialTimeout
		}
		if s.welcomed.IsZero() && time.Since(s.dialled) > limit {
			if url == owner.URL && c.lastAnswer.After(s.dialled) {
				c.vainTries++
			}
			c.hangUp(url, "no welcome")
		}
	}
	held, socket := c.connections[owner.ID], c.welcomedBy(owner)
	var why string
	switch {
	case held == nil:
		return
	case held.media.failed.Load():
		why = "failed"
	case c.silence(held) > giveUpSilence && (c.Habits.Patient == nil || !c.Habits.Patient()):
		why = "silent"
	case socket != nil && !held.media.connected.Load() && time.Since(socket.welcomed) > mediaTimeout<<c.timeouts:
		c.timeouts++
		why = "no media path"
	case socket != nil && held.publishing && min(time.Since(held.since), c.Recorder.Now()-socket.lastMessage) > socketSilence:
		c.hangUp(owner.URL, "it has fallen silent")
		return
	default:
		return
	}
	c.disconnect(owner.ID, why)
	c.hangUp(owner.URL, why)
}

// keepStandbys reports whether there are standbys, and each has a connection that is up.
func (c *warm) keepStandbys(owner *session) bool {
	up := 0
	for i, standby := range c.route.Standbys {
		held := c.connections[standby.ID]
		if held != nil && held.media.failed.Load() {
			c.disconnect(standby.ID, "failed")
			c.hangUp(standby.URL, "failed")
			held = nil
		}
		switch due, waiting := c.reopenAt[standby.ID]; {
		case held != nil && held.media.connected.Load():
			up++
			if i == 0 {
				c.open(standby.URL)
			}
		case !waiting:
			c.reopenAt[standby.ID] = time.Now().Add(reopenAfter)
		case owner != nil && time.Now().After(due):
			c.trace("reopen", standby.ID)
			owner.send(message{Type: "reopen", Relay: standby.ID})
			c.reopenAt[standby.ID] = time.Now().Add(reopenAfter)
		}
	}
	return up > 0 && up == len(c.route.Standbys)
}

func (c *warm) open(url string) {
	query, id := "standbys=1", ""
	if c.Habits.Plain {
		query += "&plays=messages"
	} else {
		query += "&tracks=microphone,camera&features=messages,more_sources"
	}
	if held := c.connections[c.relayAt[url]]; held != nil {
		id = held.id
		query += "&connection=" + id
	}
	if c.vainTries >= ownerTries && url == c.route.Standby.URL {
		query += "&unreached=" + c.route.Owner.ID
	}
	if s := c.dial(url, query); s != nil {
		s.connection = id
	}
}

func (c *warm) dialAnother() {
	c.dialNext(func(url string) bool { return url == c.route.Owner.URL }, c.open)
}

func (c *Client) hangUp(url, why string) {
	if s := c.sessions[url]; s != nil {
		c.trace("hang up: "+why, url)
		s.close()
		delete(c.sessions, url)
	}
}

// linger makes what use it can of each connection: it publishes on all, and tries to attach sockets to them.
func (c *warm) linger() {
	for url, relay := range c.relayAt {
		if held := c.connections[relay]; held != nil && held.media.connected.Load() {
			c.publish(held)
			c.open(url)
		}
	}
}

// noteAttach records the answer to a socket that was dialled after a final error.
func (c *Client) noteAttach(e event) {
	s := e.from
	if e.Type != ended && s.dialled.After(c.refused) {
		attach := record.Replay{Person: c.Person, At: c.Recorder.At(s.dialled), URL: s.url, Welcomed: e.Type == "welcome"}
		c.Recorder.Edit(func(r *record.Record) { r.Attaches = append(r.Attaches, attach) })
	}
	c.hangUp(s.url, "refused")
	c.retryAt[s.url] = time.Now().Add(max(searchInterval, time.Since(c.refused)/2))
}

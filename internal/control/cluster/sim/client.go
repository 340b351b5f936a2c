package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// clientStep is the time between a client's ticks.
const clientStep = 50 * ms

var clientICE = transport.NewCredentials()

// class is a room's people.
type class struct {
	w       *world
	id      string
	clients []*client
	hosts   []*host
	over    bool

	acknowledged int64 // the revision of the last change that was
	burst        int   // of that change's budget. Each raises it.
	carriers     map[uint64]*node
	evenings     int // moves to even the load
}

// client runs the real failover.Machine, as package client does.
type client struct {
	class       *class
	member, id  string
	address     reach.Address
	delay       time.Duration // one way, to any node
	at          time.Duration // as in a place. It adds only to the round trip that relays measure.
	loss        float64       // that relays measure
	began       time.Duration
	machine     *failover.Machine // nil until it starts
	sockets     []*socket
	connections []*connection
	used        *connection

	gone, refused, offline bool
	parting                bool  // it has left, and its last messages still pass
	confinedTo             *node // it reaches no other

	// playedAt is when it last had media, or zero if it has no claim to any. It must resume within limit of that.
	playedAt time.Duration
	playedOn string
	playing  bool
	limit    time.Duration
}

// connection is the client's end of one.
type connection struct {
	client       *client
	relay, id    string
	peer         *peer // nil if the relay had closed its end already
	ssrc         uint32
	closed, kept bool
	hasMedia     bool
}

// addressOf puts every fourth lesson in one school, and everyone else at home.
func addressOf(lesson, member int) reach.Address {
	if lesson%4 == 0 {
		return reach.Address{1}
	}
	return reach.Address{2, byte(lesson >> 8), byte(lesson), byte(member)}
}

// newLesson makes a room, whose members join within the given time.
func (w *world) newLesson(members int, within time.Duration) *class {
	l := &class{w: w, id: fmt.Sprint("room", len(w.lessons)), carriers: map[uint64]*node{}}
	w.lessons, w.byID[l.id] = append(w.lessons, l), l
	r := room.New(l.id, dawn.Add(w.now))
	for i := range members {
		member := fmt.Sprint("m", i)
		c := &client{class: l, member: member, id: "c", address: addressOf(len(w.lessons), i), delay: w.between(5*ms, 40*ms)}
		r.Members, l.clients = append(r.Members, room.Member{ID: member}), append(l.clients, c)
		w.after(w.between(0, within), c.start)
	}
	w.store.put(r, "api")
	w.after(w.between(ms, clientStep), l.tick)
	return l
}

// apiNode is any process that a load balancer would find ready.
func (w *world) apiNode() *process {
	for range 100 {
		if n := pick(w, w.nodes); n.faults == 0 && n.running() && n.process.joined {
			return n.process
		}
	}
	i := slices.IndexFunc(w.nodes, (*node).running)
	if i < 0 { // all stand still just now
		i = slices.IndexFunc(w.nodes, func(n *node) bool { return n.process != nil })
	}
	return w.nodes[i].process
}

func (l *class) tick() {
	l.hosts = slices.DeleteFunc(l.hosts, func(h *host) bool { return h.p.ended() })
	for _, c := range l.clients {
		if c.present() {
			c.tick()
		}
	}
	l.w.checkMedia(l)
	if slices.ContainsFunc(l.clients, func(c *client) bool { return !c.gone }) {
		l.w.after(clientStep, l.tick)
	}
}

func (c *client) start() {
	api := c.class.w.apiNode()
	c.startAt(api.planner.JoinURLs(api.now(), c.class.w.store.rooms[c.class.id]))
}

// reload leaves, and has another client of the member dial some nodes.
func (c *client) reload(urls ...string) *client {
	next := &client{class: c.class, member: c.member, id: c.id + "c", address: c.address, delay: c.delay, confinedTo: c.confinedTo}
	c.class.clients[slices.Index(c.class.clients, c)] = next
	c.leave()
	c.class.w.after(200*ms, func() { next.startAt(urls) })
	return next
}

func (c *client) key() string { return room.ClientKey(c.member, c.id) }

func (c *client) startAt(urls []string) {
	w := c.class.w
	c.began, c.machine = w.now, failover.New(w.now, urls, w.random.Float64)
	c.machine.KeepConnections()
	c.step(failover.Event{Kind: failover.Tick})
}

func (c *client) present() bool { return c.machine != nil && !c.gone }

func (c *client) hasPath(n *node) bool {
	return (!c.offline || c.parting) && !n.shutAway && (c.confinedTo == nil || c.confinedTo == n)
}

func (c *client) reaches(p *process) bool { return c.hasPath(p.node) && !p.ended() && !p.paused }

func (c *client) holds(s *socket) bool { return slices.Contains(c.sockets, s) }

func (c *client) socketAt(url string) *socket {
	return c.sockets[slices.IndexFunc(c.sockets, func(s *socket) bool { return s.node.name == url })]
}

func (c *client) connectionWith(relay string) *connection {
	if i := slices.IndexFunc(c.connections, func(n *connection) bool { return n.relay == relay }); i >= 0 {
		return c.connections[i]
	}
	return nil
}

func (n *connection) works() bool { return n != nil && n.peer != nil && n.peer.works() }

// hears reports whether the relay's media arrives.
func (n *connection) hears() bool { return n.works() && n.peer.startedAt != 0 }

func (n *connection) up() { n.client.step(failover.Event{Kind: failover.Up, Relay: n.relay}) }

// tick passes the packets since the last, both ways.
func (c *client) tick() {
	now := c.class.w.now
	for _, n := range c.connections { // a step that closes one makes a new slice
		if n.works() {
			n.peer.heardAt = now
		}
		if n.hears() && n.peer.epoch != 0 && now-n.peer.startedAt < announceFor {
			c.step(failover.Event{Kind: failover.Announced, Relay: n.relay, Epoch: n.peer.epoch % wire.EpochCycle})
		}
		if n.hears() && (!n.hasMedia || n.kept) {
			n.hasMedia = true
			c.step(failover.Event{Kind: failover.Media, Relay: n.relay})
		}
	}
	if n := c.used; n.hears() {
		n.peer.feedBack()
		c.step(failover.Event{Kind: failover.Heard, Relay: n.relay})
	} else if n != nil {
		c.step(failover.Event{Kind: failover.Quiet, Relay: n.relay})
	}
	c.step(failover.Event{Kind: failover.Tick})
}

func (c *client) step(event failover.Event) {
	if !c.present() {
		return
	}
	for _, action := range c.machine.Step(c.class.w.now, event) {
		c.class.w.log("%s of %s: %v", c.key(), c.class.id, action)
		c.do(action)
	}
}

func (c *client) do(a failover.Action) {
	w, n := c.class.w, c.connectionWith(a.Relay)
	switch a.Kind {
	case failover.Dial:
		w.work.dials++
		c.sockets = append(c.sockets, c.dial(a.URL, protocol.Join{
			Client: c.id, Age: w.now - c.began, Tracks: track.Layout(track.Microphone), Features: protocol.Features{SaysAll: true},
			Standbys: true, Keeps: true, Connection: a.Connection, Unreached: a.Unreached, Seen: c.machine.Seen(),
		}))
	case failover.HangUp:
		s := c.socketAt(a.URL)
		s.close()
		c.sockets = slices.DeleteFunc(c.sockets, func(other *socket) bool { return other == s })
	case failover.Open:
		w.work.connections++
		w.serial++
		n = &connection{client: c, relay: a.Relay, id: a.Connection, peer: w.peers[a.Connection], ssrc: w.serial}
		if c.connections = append(c.connections, n); n.peer != nil {
			n.peer.remote = n
		}
	case failover.Close, failover.Keep:
		if n.kept, n.closed = a.Kind == failover.Keep, a.Kind == failover.Close; c.used == n {
			c.used = nil
		}
		c.connections = slices.DeleteFunc(slices.Clone(c.connections), func(n *connection) bool { return n.closed })
	case failover.Use:
		c.used, n.kept = n, false
	case failover.SendSwitched:
		c.socketAt(a.URL).say(protocol.Message{Type: protocol.TypeSwitched, Epoch: a.Epoch})
	case failover.SendSearching:
		c.socketAt(a.URL).say(protocol.Message{Type: protocol.TypeSearching})
	case failover.SendReopen:
		c.socketAt(a.URL).say(protocol.Message{Type: protocol.TypeReopen, Relay: a.Relay})
	case failover.End:
		w.refused(c)
		c.refused = true
		c.leave()
	}
}

func (c *client) receive(s *socket, m protocol.Message) {
	if !c.holds(s) {
		return
	}
	event := failover.Event{Kind: failover.Spoke, URL: s.node.name}
	switch m.Type {
	case protocol.TypeRoute:
		event.Kind, event.Route = failover.Routed, *m.Route
	case protocol.TypeWelcome:
		s.relay, event.Kind, event.Relay, event.Connection = m.Relay, failover.Welcomed, m.Relay, m.Connection
	case protocol.TypeIsolated:
		event.Kind = failover.Isolated
	case protocol.TypeQueued:
		event.Kind = failover.Queued
	case protocol.TypeError:
		event.Kind, event.Code, event.Final = failover.Refused, m.Error.Code, m.Error.Final
	}
	if c.step(event); m.Type == protocol.TypeOffer && c.holds(s) {
		c.answer(s, m)
	}
}

func (c *client) answer(s *socket, offer protocol.Message) {
	answer := protocol.Message{Type: protocol.TypeAnswer, ID: offer.ID}
	if n := c.connectionWith(s.relay); n != nil && offer.SDP != "" {
		answer.SDP = n.answer(offer.SDP)
	}
	for _, part := range offer.Standbys {
		c.step(failover.Event{Kind: failover.Offered, Relay: part.Relay, Connection: part.Connection})
		if n := c.connectionWith(part.Relay); n != nil && n.id == part.Connection {
			answer.Standbys = append(answer.Standbys, protocol.StandbySDP{Relay: part.Relay, SDP: n.answer(part.SDP)})
		}
	}
	s.say(answer)
}

func (n *connection) answer(sdp string) string {
	offer, err := transport.ParseOffer(sdp)
	if err != nil {
		panic(err)
	}
	answer := transport.Answer{ICE: clientICE, Fingerprint: "sha-256 CD", Sent: []track.Encoding{{SSRC: n.ssrc}}}
	return answer.Marshal(offer)
}

func (c *client) leave() {
	for _, s := range c.sockets {
		if epoch := c.machine.IsolatedEpoch(); epoch == 0 || s.relay == c.machine.Route().Owner.ID {
			s.say(protocol.Message{Type: protocol.TypeLeave, Epoch: epoch})
		}
	}
	c.parting = !c.offline
	c.vanish()
}

// vanish goes without a message.
func (c *client) vanish() {
	for _, s := range c.sockets {
		s.close()
	}
	for _, n := range c.connections {
		n.closed = true
	}
	c.gone, c.offline, c.sockets, c.connections, c.used = true, true, nil, nil, nil
}

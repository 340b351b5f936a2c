package sim

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
)

// socket is a client's WebSocket with one node. A cut holds up what it carries until one of TCP's repeats gets through.
type socket struct {
	client   *client
	node     *node
	relay    string // from its welcome
	up, down pipe

	process *process // that has taken the connection
	channel lesson.Channel
	host    *host    // that has accepted it
	inbox   []func() // what the process has yet to read
}

// pipe is one direction.
type pipe struct {
	queue  []func()
	closed bool // by its sender
}

func socketOf(c *lesson.Channel) *socket { return c.Carrier.(*socket) }

// dial takes a round trip for TCP's handshake, and then sends the request.
func (c *client) dial(url string, join protocol.Join) *socket {
	w := c.class.w
	s := &socket{client: c, node: w.byName[url]}
	s.channel = lesson.Channel{Join: join, Claims: token.Claims{Room: c.class.id, Member: c.member}, Key: lesson.CurrentKey, Carrier: s}
	s.up.queue = []func(){func() {
		s.process = s.node.process
		s.process.after(0, s.arrive)
	}}
	w.after(3*c.delay, func() { s.deliver(&s.up, time.Second) })
	return s
}

func (s *socket) arrive() {
	p, id := s.process, s.client.class.id
	resumed := false
	s.channel.Arrived, p.signalledAt = dawn.Add(p.now()), p.w.now
	if p.with(id, func(l *lesson.Lesson) { resumed = l.Resume(&s.channel) }); !resumed {
		p.open(id).step(func(l *lesson.Lesson) { l.Join(&s.channel) })
	}
	p.hosts[id].dialledAt = p.w.now
}

func (s *socket) send(p *pipe, arrive func()) {
	if p.closed {
		return
	}
	if p.queue = append(p.queue, arrive); len(p.queue) == 1 {
		s.client.class.w.after(s.client.delay, func() { s.deliver(p, retransmitAfter) })
	}
}

// deliver empties a pipe, or tries again after a timeout that doubles. A crash is silent until the node runs again.
func (s *socket) deliver(p *pipe, timeout time.Duration) {
	c, running := s.client, s.node.process
	switch {
	case s.process == nil && s.up.closed, p == &s.down && s.process.ended(), c.gone && timeout > time.Second:
	case running == nil || !c.hasPath(s.node):
		c.class.w.after(timeout, func() { s.deliver(p, 2*timeout) })
	case s.process != nil && s.process != running:
		c.disconnected(s)
	default:
		queue := p.queue
		p.queue = nil
		for _, arrive := range queue {
			arrive()
		}
	}
}

// toRelay has the lesson take an event once it has accepted the channel, in order also after a pause.
func (s *socket) toRelay(event func(*lesson.Lesson)) {
	s.send(&s.up, func() {
		s.inbox = append(s.inbox, func() { s.host.step(event) })
		s.process.after(0, s.read)
	})
}

func (s *socket) accept(h *host) {
	s.host = h
	h.p.after(0, s.read)
}

func (s *socket) read() {
	for ; s.host != nil && len(s.inbox) > 0; s.inbox = s.inbox[1:] {
		s.process.signalledAt = s.process.w.now
		s.inbox[0]()
	}
}

func (s *socket) say(m protocol.Message) {
	s.toRelay(func(l *lesson.Lesson) { l.Receive(&s.channel, m) })
}

func (s *socket) close() {
	s.toRelay(func(l *lesson.Lesson) { l.Closed(&s.channel) })
	s.up.closed = true
}

func (s *socket) toClient(m protocol.Message) { s.send(&s.down, func() { s.client.receive(s, m) }) }

func (s *socket) ping(answered func()) {
	s.send(&s.down, func() {
		s.send(&s.up, func() { s.process.after(0, func() { s.process.signalledAt = s.process.w.now; answered() }) })
	})
}

func (s *socket) hangUp(reason *protocol.Error) {
	if reason != nil {
		s.toClient(protocol.Message{Type: protocol.TypeError, Error: reason})
	}
	s.send(&s.down, func() { s.client.disconnected(s) })
	s.down.closed = true
}

func (c *client) disconnected(s *socket) {
	if c.holds(s) {
		c.step(failover.Event{Kind: failover.Disconnected, URL: s.node.name})
	}
}

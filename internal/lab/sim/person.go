package sim

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
)

// joinRoundTrips is a join without loss: TCP, the WebSocket's upgrade with the
// offer, the answer with ICE, and two for DTLS.
const joinRoundTrips = 5

// checkInterval is how often a browser sends the ICE check that proves its address.
const checkInterval = 2500 * time.Millisecond

// person is a stand-in with its links.
type person struct {
	scenario.Person
	lesson    *lesson
	seat      int
	standin   *standin.Person
	member    *check.Member
	access    *link.Access
	roundTrip time.Duration

	joined, left bool
	connectAt    time.Duration // Never unless a join is under way
	connection   *connection
	port         uint8
	mirrored     mirrored // until the next connection has taken it

	now, tickDue time.Duration
	// Packets from the access link to a shared link wait in midway.
	toClient, midway, toRelay link.DelayLine[datagram]
}

func newPerson(l *lesson, seat int) *person {
	plan := l.People[seat]
	return &person{
		Person: plan, lesson: l, seat: seat, standin: l.Standins[seat], member: l.checker.Member(l.memberID(seat)),
		access: l.run.network.Access(plan), roundTrip: l.run.roundTrip(plan),
		connectAt: standin.Never, tickDue: standin.Never,
	}
}

// playUntil runs the client's side: arrivals and timers, in order of time.
func (p *person) playUntil(end time.Duration) {
	for {
		due := min(p.tickDue, p.toClient.Next())
		if due > end {
			return
		}
		p.now = max(p.now, due)
		if d, _, ok := p.toClient.Pop(p.now); ok {
			d.connection.clientReceives(d)
			p.lesson.recycle(d)
		}
		p.tickDue = p.standin.Tick(p.now)
		if p.connection != nil {
			p.tickDue = min(p.tickDue, p.connection.endpoint.Tick(p.now))
		}
	}
}

// signal stands in for signalling, which takes whole round trips and loses nothing.
func (p *person) signal() {
	l := p.lesson
	if l.now >= l.open.To {
		p.leave()
	}
	if p.left || l.now < l.open.From+p.After || p.Start > 0 && l.now < l.run.measured.From+p.Start {
		return
	}
	if !p.joined {
		p.joined, p.tickDue = true, l.now
		p.standin.Join(l.now)
		p.reconnect()
	}
	if l.now >= p.connectAt {
		p.disconnect()
		p.connectAt, p.tickDue = standin.Never, l.now
		p.connection = newConnection(p)
		p.standin.Connect(p.connection.endpoint)
		p.meetOthers()
		p.mirrored = mirrored{}
	}
	if c := p.connection; c != nil {
		for len(c.offered) > 0 && c.offered[0].answered <= l.now {
			c.subscribe(c.offered[0].from)
			c.offered = c.offered[1:]
		}
		c.deliverMessages()
		if l.now >= c.checkDue {
			c.checkDue += checkInterval
			c.proveAddress()
		}
	}
}

// meetOthers subscribes a new connection at once, as its first offer named
// everyone. The others must first answer a new offer.
func (p *person) meetOthers() {
	for _, other := range p.lesson.people {
		if theirs := other.connection; other != p && theirs != nil {
			p.connection.subscribe(theirs)
			if p.mirrored.warm {
				theirs.subscribe(p.connection)
			} else {
				theirs.offered = append(theirs.offered, offer{p.connection, p.lesson.now + other.roundTrip})
			}
		}
	}
}

// reconnect starts a new connection, which evicts the present one when it is up.
func (p *person) reconnect() {
	p.connectAt = min(p.connectAt, p.lesson.now+joinRoundTrips*p.roundTrip)
}

func (p *person) disconnect() {
	c := p.connection
	if c == nil {
		return
	}
	p.connection = nil
	c.peer.Leave()
	for _, other := range p.lesson.people {
		if theirs := other.connection; theirs != nil {
			theirs.endpoint.Forget(c.tracks...)
			theirs.viewed = slices.DeleteFunc(theirs.viewed, func(from *connection) bool { return from == c })
			theirs.offered = slices.DeleteFunc(theirs.offered, func(o offer) bool { return o.from == c })
		}
	}
}

func (p *person) leave() {
	if !p.left {
		p.left = true
		p.standin.Leave(p.lesson.now)
		p.disconnect()
	}
}

// sendUp and sendDown pass on one copy of a duplicated packet, since SRTP drops the other.
func (p *person) sendUp(d datagram) {
	if p.tapLoses(p.now, true, d) {
		return
	}
	fate := p.access.Up.Admit(p.now, d.size(), !d.rtcp)
	switch {
	case fate.Copies == 0:
		p.lesson.recycle(d)
	case p.access.SharedUp != nil:
		p.midway.Push(fate.Due, d)
	default:
		p.toRelay.Push(fate.Due, d)
	}
}

func (p *person) sendDown(d datagram) {
	if p.tapLoses(p.lesson.now, false, d) {
		return
	}
	if p.access.SharedDown != nil {
		p.lesson.toShared[downstream] = append(p.lesson.toShared[downstream], newCrossing(p.access.SharedDown, p.lesson.now, d))
	} else {
		p.enterDownlink(p.lesson.now, d)
	}
}

func (p *person) tapLoses(now time.Duration, up bool, d datagram) bool {
	r := p.lesson.run
	if r.options.Tap == nil || r.options.Tap(Packet{
		At: now - r.measured.From, Now: now + p.lesson.lead, Person: p.Index, Up: up, RTCP: d.rtcp, Data: d.data, Peer: d.connection.peer,
	}) {
		return false
	}
	p.lesson.recycle(d)
	return true
}

func (p *person) enterDownlink(at time.Duration, d datagram) {
	if fate := p.access.Down.Admit(at, d.size(), false); fate.Copies > 0 {
		p.toClient.Push(fate.Due, d)
	} else {
		p.lesson.recycle(d)
	}
}

package turn

import (
	"cmp"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// A loss on TCP holds up all that follows it. So a client may bond several connections: their allocations share one
// relayed address, and take turns to carry its packets. The shard sees one path, which reorders. See journal/bonded-turn.md.
const (
	// bondSize lets a connection rest for a round trip or two between its turns.
	bondSize = 12
	// maxOpenChecks is several rounds of a full bond's checks.
	maxOpenChecks = 64
)

// steering is a datagram of no protocol (RFC 7983). A client discards it, but sends by the connection that brought it.
var steering = []byte{0xff}

// bond is the allocations of one session that share an outlet.
type bond struct {
	*outlet
	key bondKey

	mu       sync.Mutex
	members  []*member
	rotation rotation[*member]
	checks   []openCheck
	newest   newest
	growth   growth
	intake   *intake // the latest
}

type bondKey struct{ user, network string }

// openCheck awaits its reply, which must return by the same connection.
type openCheck struct {
	id      transport.CheckID
	from    *member
	network uint32
}

// member is one allocation of a bond.
type member struct {
	*relaySocket
	bond *bond
	// The bond hands over a delivery, and waits until it is written or dropped. So one goroutine at a time uses the leg,
	// and no resend overtakes the first sends that paid for it.
	deliveries chan delivery
	taken      chan struct{}
	closed     chan struct{}
	writing    bool // pion has a delivery
}

// joinBond adds an allocation to its user's bond, which the first one founds.
func (m *mediaPorts) joinBond(key bondKey) (*member, error) {
	m.bondsMu.Lock()
	defer m.bondsMu.Unlock()
	b := m.bonds[key]
	if b != nil && m.spares.Load() >= m.maxSpares {
		m.passes.refused.Add(1)
		return nil, errNoPlace
	}
	socket := &relaySocket{user: key.user}
	if err := m.passes.hold(socket); err != nil {
		return nil, err
	}
	if b == nil {
		b = &bond{key: key}
		var err error
		if b.outlet, err = m.openOutlet(key.network, 0, b.cut); err != nil {
			m.passes.release(socket)
			return nil, err
		}
		m.bonds[key] = b
		go b.run()
	} else {
		m.spares.Add(1)
	}
	socket.open(b.outlet)
	joined := &member{relaySocket: socket, bond: b, deliveries: make(chan delivery), taken: make(chan struct{}, 1), closed: make(chan struct{})}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.members = append(b.members, joined)
	return joined, nil
}

// askForMore needs b.mu.
func (b *bond) askForMore() {
	// A member that the client never checked is of no use, and takes a place.
	for _, m := range b.members {
		if b.rotation.find(m) < 0 {
			m.cut()
		}
	}
	if places := min(bondSize-len(b.rotation.seats), int(b.all.maxSpares-b.all.spares.Load())); places > 0 {
		b.intake = newIntake(places)
		b.leg.RequestBond()
	}
}

// awaitPlace reports whether a connection may found its user's bond, or join it.
func (m *mediaPorts) awaitPlace(user string, from net.Addr) bool {
	m.bondsMu.Lock()
	b := cmp.Or(m.bonds[bondKey{user, "udp4"}], m.bonds[bondKey{user, "udp6"}])
	m.bondsMu.Unlock()
	if b == nil {
		return true
	}
	b.mu.Lock()
	in := b.intake
	b.mu.Unlock()
	return in != nil && b.takesFamilyOf(from) && in.admits()
}

func (b *bond) cut() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, m := range b.members {
		m.cut()
	}
}

// run deals out the shard's packets, until the last member has closed the outlet.
func (b *bond) run() {
	buffer := make([]byte, 2*udp.MaxDatagram) // with a stamp
	var media delivery                        // the last, of which only the port is used
	var deadline time.Duration
	for {
		d, err := b.receive(buffer)
		var to *member
		b.mu.Lock()
		now := udp.Now()
		if b.leg.TakeStall() {
			b.rotation.noteLoss(now)
			if b.growth.stalled(now, len(b.rotation.seats)) {
				b.askForMore()
			}
		}
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			d, to, deadline = delivery{tunnel.Parcel{Packet: steering}, media.from}, b.rotation.next(now), -1
		case err != nil:
			b.mu.Unlock()
			return
		case transport.Classify(d.Packet) == transport.STUN:
			to = b.routeSTUN(now, d.Packet)
		default:
			media, to = d, b.rotation.carry(now)
		}
		steerAt := b.rotation.steerAt(now)
		b.leg.SetSpread(b.rotation.spreads(now))
		b.mu.Unlock()
		if steerAt != deadline {
			deadline = steerAt
			b.wakeAt(steerAt)
		}
		if to != nil {
			to.deliver(d)
		} else if err == nil {
			b.all.refused.Add(1)
		}
	}
}

func (b *bond) wakeAt(at time.Duration) {
	var deadline time.Time
	if at != 0 {
		deadline = time.Now().Add(at - udp.Now())
	}
	_ = b.SetReadDeadline(deadline) // it fails only on a closed socket, as the next read then does
}

// routeSTUN puts a connection into the rotation once the shard has accepted a check from it.
func (b *bond) routeSTUN(now time.Duration, packet []byte) *member {
	id, accepted := transport.ReplyID(packet)
	i := slices.IndexFunc(b.checks, func(c openCheck) bool { return c.id == id })
	if !accepted || i < 0 {
		return b.rotation.current(now)
	}
	check := b.checks[i]
	b.checks = slices.Delete(b.checks, i, i+1)
	b.rotation.add(check.from, check.network)
	return check.from
}

func (m *member) deliver(d delivery) {
	select {
	case m.deliveries <- d:
		select {
		case <-m.taken:
		case <-m.closed:
		}
	case <-m.closed:
		m.all.late.Add(1)
	}
}

func (m *member) ReadFrom(buffer []byte) (int, net.Addr, error) {
	if m.written(); m.writing {
		m.taken <- struct{}{}
	}
	m.writing = false
	for {
		select {
		case d := <-m.deliveries:
			if m.writing = m.release(d.Parcel); m.writing {
				return copy(buffer, d.Packet), d.from, nil
			}
			m.taken <- struct{}{}
		case <-m.closed:
			return 0, nil, net.ErrClosed
		}
	}
}

func (m *member) WriteTo(packet []byte, to net.Addr) (int, error) {
	id, network, isCheck := transport.ReadCheck(packet)
	b := m.bond
	b.mu.Lock()
	b.rotation.heard(udp.Now(), m, b.newest.overtaken(packet))
	if isCheck && slices.Contains(b.members, m) {
		if len(b.checks) == maxOpenChecks {
			b.checks = slices.Delete(b.checks, 0, 1)
		}
		b.checks = append(b.checks, openCheck{id, m, network})
	}
	heldSince := m.othersHeldSince()
	b.mu.Unlock()
	return m.forward(packet, to, heldSince)
}

// othersHeldSince needs b.mu.
func (m *member) othersHeldSince() time.Duration {
	since := nothingHeld
	for _, other := range m.bond.members {
		if client := other.client.Load(); other != m && client != nil {
			since = min(since, client.heldSince())
		}
	}
	return since
}

// inspect is asked only of a member whose check has been forwarded, which therefore has its client.
func (m *member) inspect() (condition, uint32) { return m.client.Load().inspect() }

func (m *member) Close() error {
	b := m.bond
	b.all.bondsMu.Lock()
	defer b.all.bondsMu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.Index(b.members, m)
	if i < 0 {
		return net.ErrClosed
	}
	close(m.closed)
	// On a link that has needed more connections, a close whose last segment is lost looks like a reset too.
	if client := m.client.Load(); client != nil && client.wasReset.Load() && b.intake == nil {
		b.leg.NoteReset()
	}
	b.leg.NoteDropped(udp.Now()) // othersHeldSince no longer speaks for it
	m.forget()
	b.rotation.remove(m)
	b.checks = slices.DeleteFunc(b.checks, func(c openCheck) bool { return c.from == m })
	if b.members = slices.Delete(b.members, i, i+1); len(b.members) > 0 {
		b.all.spares.Add(-1)
		return nil
	}
	delete(b.all.bonds, b.key)
	return b.Close()
}

package shard

import (
	"maps"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// A client that has missed why its session ended goes on sending, and one that knows falls silent. So its packets ask for the reason again.

const (
	// The first briskFarewells are briskEvery apart at least. Later ones must not pass for a connection that works.
	briskFarewells, briskEvery, laterEvery = 10, 50 * time.Millisecond, 2 * time.Second
	// farewellLasts is as long as a browser goes on without consent (RFC 7675).
	farewellLasts = 30 * time.Second
)

// farewell is the last datagram of a session that ended for good. It is signalling, and sealed already.
type farewell struct {
	datagram    []byte
	next, until time.Duration
	repeats     int
}

// farewells holds them by their clients' addresses.
type farewells struct {
	byAddr  map[netip.AddrPort]*farewell
	pruneAt time.Duration
}

// MarkFinal says that the values so far tell the client not to return. Close then keeps them for a client that misses them.
func (s *Session) MarkFinal() {
	s.shard.commands.Post(func() {
		if s.channel != nil {
			s.channel.final = true
		}
	})
}

func (f *farewells) add(now time.Duration, to netip.AddrPort, datagram []byte) {
	if f.byAddr == nil {
		f.byAddr = map[netip.AddrPort]*farewell{}
	}
	if now >= f.pruneAt {
		maps.DeleteFunc(f.byAddr, func(_ netip.AddrPort, old *farewell) bool { return now >= old.until })
		f.pruneAt = now + time.Second
	}
	f.byAddr[to] = &farewell{datagram: datagram, next: now + briskEvery, until: now + farewellLasts}
}

// repeatFarewell takes a packet that belongs to no session.
func (s *shard) repeatFarewell(p *udp.Packet) {
	f := s.farewells.byAddr[p.From]
	if f == nil || p.Arrival < f.next || p.Arrival >= f.until {
		return
	}
	if f.repeats++; f.repeats < briskFarewells {
		f.next = p.Arrival + briskEvery
	} else {
		f.next = p.Arrival + laterEvery
	}
	if s.outbox.AddFrom(append(s.outbox.Buffer(), f.datagram...), p.Local, p.From, 0); s.outbox.Full() {
		s.flush()
	}
}

package shard

import (
	"hash/maphash"
	"net/netip"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// A path test shows a client whether UDP reaches this port, without a session and without disturbing the one that it has.
// Some firewalls pass STUN and nothing else, so it has a round trip of DTLS too. See docs/protocol.md.

// pathTesters holds the addresses that last sent a path test's check. Two may share a place: the loser's next check takes it back.
type pathTesters [256]netip.AddrPort

var testerSeed = maphash.MakeSeed()

func (t *pathTesters) place(addr netip.AddrPort) *netip.AddrPort {
	return &t[maphash.Comparable(testerSeed, addr)%uint64(len(t))]
}

func (s *shard) answerPathTest(p *udp.Packet, mapped netip.AddrPort) {
	if s.answerKnock(p, transport.PathTest, mapped) {
		*s.testers.place(p.From) = p.From
	}
}

// endPathTest answers a tester's DTLS with an alert, and reports whether the packet was one's.
func (s *shard) endPathTest(p *udp.Packet) bool {
	if *s.testers.place(p.From) != p.From {
		return false
	}
	if alert := transport.RefuseHandshake(p.Data); alert != nil {
		if leg := s.engine.tunnels.Leg(p.From); leg != nil {
			alert = leg.Address(alert)
		}
		s.send(alert, p.Local, p.From, 0)
	}
	return true
}

package shard

import (
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// A knock is a connectivity check that belongs to no session. Other nodes send them, to show whether the advertised addresses lead here.

// KnockCredentials sign a knock and its answer. No other process has the same.
func (e *Engine) KnockCredentials() transport.Credentials { return e.knock }

func (s *shard) answerKnock(p *udp.Packet, credentials transport.Credentials, mapped netip.AddrPort) (signed bool) {
	reply, verdict := s.responder.Reply(credentials, mapped)
	if verdict != transport.Accepted && verdict != transport.Nominated {
		s.count(DroppedUnauthenticated)
		return false
	}
	s.send(reply, p.Local, p.From, 0)
	return true
}

// Port is how clients reach one shard.
type Port struct {
	Advertised []netip.AddrPort
	// ConnectedAt is when a client last made a connection without TURN, by udp.Now.
	ConnectedAt time.Duration
}

// Ports describes each shard's.
func (e *Engine) Ports() []Port {
	ports := make([]Port, len(e.shards))
	for i, s := range e.shards {
		ports[i] = Port{slices.Clone(*s.candidates.Load()), time.Duration(s.connectedAt.Load())}
	}
	return ports
}

// Advertise replaces the Config's addresses, for sessions that are opened from now on.
func (e *Engine) Advertise(addrs []netip.AddrPort) {
	for i, s := range e.shards {
		var candidates []netip.AddrPort
		for _, addr := range addrs {
			if addr = nthPort(addr, i); addr.Port() == 0 {
				addr = netip.AddrPortFrom(addr.Addr(), s.conn.Addr().Port())
			}
			candidates = append(candidates, addr)
		}
		s.candidates.Store(&candidates)
	}
}

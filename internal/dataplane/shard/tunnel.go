package shard

import (
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// For a client on TURN, a shard's socket is not the node's edge. These carry its limits the rest of the way.

// maxLegs is twice the allocations that a session may have at once.
const maxLegs = 32

const (
	// If a connection is reset within resetWithin of the client's last packet, the client is told to reconnect. A browser
	// would take seconds to notice, and its room would move meanwhile. One that had stalled may be this relay's fault, and is left to the standbys.
	resetWithin = 300 * time.Millisecond
	// So it is if its last connection ends within expiredWithin of a cut for a late resend, which a short outage can cause.
	expiredWithin = time.Second
	// resetGrace lets a client that closed it say why, or go on by another path.
	resetGrace = 300 * time.Millisecond
)

// Tunnels is for the node's TURN service.
func (e *Engine) Tunnels() *tunnel.Hub { return e.tunnels }

// receiveInlet reports whether it has emptied it. The packets cannot wait for their rooms' turns, since the next call reuses their memory.
func (s *shard) receiveInlet() bool {
	batch, ok := s.inlet.Take()
	if len(batch.Datagrams) == 0 {
		return ok
	}
	now, anyAddr := udp.Now(), s.conn.Addr().Addr().IsUnspecified()
	for _, d := range batch.Datagrams {
		p := &s.fromInlet.packet
		if *p = (udp.Packet{Data: d.Data, From: d.From, Arrival: d.At}); anyAddr {
			p.Local = d.To
		}
		if s.handle(p, &s.fromInlet, now); s.fromInlet.session != nil {
			s.fromInlet.session.room.deliver()
		}
	}
	if batch.Dropped > 0 {
		s.stats.Counters[DroppedStale] += uint64(batch.Dropped)
		s.inletDrops += uint64(batch.Dropped)
		s.core.Overflowed(now)
	}
	return true
}

// unstamp returns when a packet reached the node, and takes off TURN's stamp if it has one.
func (s *shard) unstamp(p *udp.Packet) (entered tunnel.Arrival, viaTURN bool) {
	packet, arrival, ok := s.engine.tunnels.Arrival(p.Data)
	if !ok {
		return tunnel.Arrival{At: p.Arrival}, false
	}
	p.Data = packet
	arrival.At = min(arrival.At, p.Arrival)
	return arrival, true
}

// stamp returns an RTP packet as it goes to TURN, or nil if it must not.
func (s *Session) stamp(packet []byte, expires time.Duration) []byte {
	limits := tunnel.Limits{SendBy: s.shard.outbox.Deadline, GoneBy: s.peer.SendingSince() + PacketLifetime, Resend: expires != 0}
	if limits.Resend {
		limits.SendBy = min(limits.SendBy, expires)
	}
	packet, unsent := s.leg.Stamp(packet, limits)
	if s.unsent(unsent); unsent > 0 && limits.Resend {
		s.shard.outbox.Stats.Expired++
		return nil
	}
	return packet
}

// noteAddress finds the leg of the address that the session sends to, if that is TURN's.
func (s *Session) noteAddress() {
	to := s.path.Current()
	if to == s.legAt {
		s.exchangeWithLeg()
		return
	}
	s.provenWide.Store(false)
	s.leaveLeg()
	if s.leg, s.legAt = s.shard.engine.tunnels.Leg(to), to; s.leg != nil && !slices.Contains(s.legs, s.leg) {
		if s.legs = append(s.legs, s.leg); len(s.legs) > maxLegs {
			s.legs[0].Cut()
			s.legs = slices.Delete(s.legs, 0, 1)
		}
	}
	s.tunnelled.Store(s.leg != nil)
	if s.peer != nil {
		s.peer.SetOrdered(s.leg != nil)
	}
}

// exchangeWithLeg tells the media core and TURN what the other has seen of the path.
func (s *Session) exchangeWithLeg() {
	if s.leg == nil || s.peer == nil {
		return
	}
	if s.peer.SetTCPState(s.leg.Spread(), s.leg.Repeated()); s.peer.TakeStall() {
		s.leg.NoteStall()
	}
}

// TakeBondRequest reports whether TURN has asked for more of the client's connections since the last call.
func (s *Session) TakeBondRequest() (asked bool) {
	if s.tunnelled.Load() {
		s.shard.call(func() { asked = s.leg != nil && s.leg.TakeBondRequest() })
	}
	return asked
}

// SetClientICE takes the credentials that a client has after an ICE restart, for the probes.
func (s *Session) SetClientICE(ice transport.Credentials) {
	s.shard.commands.Post(func() {
		if s.answer != nil {
			answer := *s.answer // others read the first
			answer.ICE, s.answer = ice, &answer
		}
	})
}

// dropClosedLeg withdraws the address of an allocation that has ended, since its port may go to anybody.
func (s *Session) dropClosedLeg() {
	if s.leg == nil || !s.leg.Closed() {
		return
	}
	if s.shard.byAddr[s.legAt].session == s {
		delete(s.shard.byAddr, s.legAt)
	}
	s.path.Forget(s.legAt)
	now := udp.Now()
	reset := s.leg.WasReset() && now-s.path.Heard() < resetWithin || now-s.leg.ExpiredAt() < expiredWithin
	s.leaveLeg()
	if reset && s.peer != nil {
		s.shard.chores.after(resetGrace, func() {
			if !s.path.Current().IsValid() {
				s.fail(ErrTURNReset)
			}
		})
	}
}

// leaveLeg takes back the tokens of all that still waits in the leg, since nothing will tell whether it left.
func (s *Session) leaveLeg() {
	if s.leg != nil {
		s.unsent(s.leg.Settle())
	}
	s.leg, s.legAt = nil, netip.AddrPort{}
}

// voidWaiting stops the resends that wait in TURN, and all that waits there of those tracks.
func (s *Session) voidWaiting(tracks ...track.Track) {
	for _, leg := range s.legs {
		leg.Void(track.SSRCs(tracks)...)
	}
}

// recall stops what waits in TURN of those tracks, for every viewer.
func (r *Room) recall(tracks ...track.Track) {
	for _, viewer := range r.open {
		viewer.voidWaiting(tracks...)
	}
}

// cutLegs discards what waits in TURN. A connection's allocation serves no other session.
func (s *Session) cutLegs() {
	for _, leg := range s.legs {
		leg.Cut()
	}
	s.leg, s.legs, s.legAt = nil, nil, netip.AddrPort{}
}

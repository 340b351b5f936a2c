package shard

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// When a client's NAT changes, its packets come from an unknown address. Those of an idle connection are few, and a
// check may be a recording. So the relay probes that address, and follows if the reply to that very probe comes from there.
const (
	// strayAfter is the silence on a session's path from which its packets are looked for elsewhere.
	strayAfter = 100 * time.Millisecond
	// strayProbeEvery bounds what a recording of the client's packets can have sent to another address.
	strayProbeEvery = 40 * time.Millisecond
	// lostAfter is a silence that no loss explains. Before it, a check from elsewhere is a browser trying its spare interface.
	lostAfter = 500 * time.Millisecond
	// maxSSRCs bounds those under which a session's strays are known. A class of eight has under 30.
	maxSSRCs = 64
)

// challenge is the probes of one address that is not the session's own.
type challenge struct {
	addr  netip.AddrPort
	began time.Duration
	first transport.CheckID
}

// lacksMedia reports whether a session's media cannot be relied on to show where the client is.
func (s *Session) lacksMedia(now time.Duration) bool {
	return now-s.path.Heard() >= lostAfter || s.peer == nil && now-s.path.Heard() >= strayAfter
}

// followStray probes the unknown address of an authentic packet. The packet is dropped.
func (s *shard) followStray(p *udp.Packet, kind transport.Kind) {
	session := s.bySSRC[senderOf(p.Data, kind)]
	if session == nil {
		return
	}
	session.room.deliver()
	if p.Arrival-session.path.Heard() < strayAfter || p.Arrival-session.strayProbed < strayProbeEvery {
		return
	}
	if _, err := session.unprotect(p, kind); err == nil && session.receiver.Newest() {
		session.challengeAt(p)
	}
}

// senderOf reads the SSRC of an encrypted packet, or zero.
func senderOf(packet []byte, kind transport.Kind) uint32 {
	const rtcpSender, rtpSource = 4, 8 // where it stands
	switch {
	case len(packet) < rtpSource+4:
		return 0
	case kind == transport.RTCP:
		return binary.BigEndian.Uint32(packet[rtcpSender:])
	}
	return binary.BigEndian.Uint32(packet[rtpSource:])
}

// noteReporter learns the SSRC of an authentic RTCP packet. Firefox reports under some that it never signals.
func (s *Session) noteReporter(packet []byte) {
	if ssrc := senderOf(packet, transport.RTCP); len(s.ssrcs) < maxSSRCs && !slices.Contains(s.ssrcs, ssrc) {
		s.ssrcs = append(s.ssrcs, ssrc)
		s.claimSSRC(ssrc)
	}
}

// claimSSRC takes none from a member of another room. A session without it is followed by its checks.
func (s *Session) claimSSRC(ssrc uint32) {
	if s.shard.bySSRC[ssrc] == nil {
		s.shard.bySSRC[ssrc] = s
	}
}

func (s *Session) challengeAt(p *udp.Packet) {
	if p.Arrival-s.strayProbed < strayProbeEvery {
		return
	}
	s.strayProbed = p.Arrival
	id := s.probeID(challengeProbe)
	if p.From != s.challenge.addr || p.Arrival-s.challenge.began > replyWithin {
		s.challenge = challenge{addr: p.From, began: p.Arrival, first: id}
	}
	s.shard.send(s.role.NewProbe(s.ice, s.answer.ICE, id), p.Local, p.From, 0)
}

// takeAnswer is given each fresh reply to a challenge. One from elsewhere ends the challenge too, or a bystander
// could pass the probe on to the client, and repeat its reply.
func (s *Session) takeAnswer(p *udp.Packet, id transport.CheckID) {
	c := s.challenge
	if !c.addr.IsValid() || int32(sentAt(id)-sentAt(c.first)) < 0 {
		return
	}
	if s.challenge = (challenge{}); p.From == c.addr && s.path.Heard() <= c.began {
		s.follow(p)
		s.noteHeard()
	}
}

// race is what shows that a bystander's copies of a client's packets arrive before the packets themselves.
type race struct {
	// left is the address that the path last left on the word of one packet.
	left   netip.AddrPort
	leftAt time.Duration
	seen   bool // so one packet is no longer enough
}

// takeNewest is for a packet that no recording can be, though it may be such a copy.
func (s *Session) takeNewest(p *udp.Packet) {
	if current := s.path.Current(); current.IsValid() && p.From != current {
		if s.race.seen {
			s.challengeAt(p)
			return
		}
		s.race.left, s.race.leftAt = current, p.Arrival
	}
	s.follow(p)
}

// takeCopy is for an authentic packet that has come before. From the address just left, it shows that the client is still there.
func (s *Session) takeCopy(p *udp.Packet) {
	if p.From == s.race.left && p.Arrival-s.race.leftAt < lostAfter {
		s.race = race{seen: true}
		s.follow(p)
	}
}

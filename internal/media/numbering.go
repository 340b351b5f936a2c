package media

import (
	"maps"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// announceEvery gets word through 15% loss well before any publisher's first keyframe can follow it.
	announceEvery = 40 * ms
	// announceFor outlasts the time in which a client would look for its room by other means.
	announceFor = 5 * time.Second
)

// Numbering is how far one connection's numbers have got. All else starts afresh when a connection serves
// another epoch, but these go on: it has the same key and SSRCs, so no SRTP index may come twice.
type Numbering struct {
	published map[uint32]int64  // by SSRC, the first number that the peer has yet to send
	viewed    map[uint32]viewed // by SSRC
	transport uint16
}

// viewed is where a subscriber's SRTP and decoder stand in one stream.
type viewed struct {
	index   indexes
	decoded int64
}

// Numbering returns the peer's. Take it from every peer of a room before any of them leaves.
func (p *Peer) Numbering() Numbering {
	n := Numbering{published: map[uint32]int64{}, viewed: map[uint32]viewed{}, transport: p.down.path.NextNumber()}
	for _, s := range p.up.streams {
		n.published[s.ssrc] = max(s.packets.End(), s.resumesAt)
	}
	maps.Copy(n.viewed, p.config.Numbering.viewed) // some may have had no turn in this epoch
	for _, c := range p.down.claims {
		for _, sub := range c.subscriptions {
			index := sub.index
			index.unheard, index.requests, index.unnamedSince = 0, 0, 0 // they say only how the last flow fared
			n.viewed[sub.stream.ssrc] = viewed{index, sub.decoded}
		}
	}
	return n
}

// resume starts the log of a stream that has sent in an earlier epoch, and reports
// whether this packet can. An earlier number may have been forwarded, and a resend is of that epoch.
func (s *stream) resume(number uint16, resent bool) bool {
	seq := wire.Extend(s.resumesAt-1, number)
	if resent || seq < s.resumesAt {
		return false
	}
	s.packets.Restart(seq)
	return true
}

// announcedJitter is what a report on one of the peer's streams has in that field.
func (s *stream) announcedJitter(now time.Duration) uint32 {
	if p := s.up.peer; s.id == track.Microphone && p.config.Epoch != 0 && now-p.joinedAt < announceFor {
		return wire.Announcement(s.ssrc, p.config.Epoch).Jitter
	}
	return 0
}

// announce tells the peer of its Epoch, and repeats that until its sound shows that it knows. The usual reports then go on saying so.
// The first goes in any case, since it is what parts one epoch's packets from the next's.
func (p *Peer) announce(now time.Duration) {
	var microphone uint32
	heard := false
	for _, s := range p.up.streams {
		if s.id == track.Microphone {
			microphone, heard = s.ssrc, s.packets.End() != 0
		}
	}
	if first := p.announceAt == p.joinedAt; first || !heard {
		p.sendRTCP(now, p.beginCompound([]wire.Reception{wire.Announcement(microphone, p.config.Epoch)}))
	}
	// Under rationing the gaps double, so that a lost packet or two cost a resume little.
	gap := min(max(now-p.joinedAt, announceEvery), p.room.core.spaced(announceEvery))
	if p.announceAt = now + gap; heard || now-p.joinedAt > announceFor {
		p.announceAt = 0
	}
}

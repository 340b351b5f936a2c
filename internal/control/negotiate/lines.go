package negotiate

import (
	"slices"
	"strconv"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/track"
)

// LinesSuffice reports whether the client can write the next offer itself: it has the last, and only seats would change.
func (p *Party) LinesSuffice() bool {
	return p.first != nil && p.first.Channel && !p.waiting && p.restart == noRestart && !p.formatsDue() && !p.furtherDue()
}

// Lines makes the next offer as Offer does, and returns only the m-lines that differ from the last. Applied answers it.
func (p *Party) Lines(members []string) (version int, changed []protocol.Line) {
	before := p.lines()
	p.advance(members)
	p.asLines = true
	for i, l := range p.lines() {
		if i >= len(before) || l != before[i] {
			changed = append(changed, l)
		}
	}
	return p.last.Version, changed
}

// Applied takes the version of the offer that the client has, and reports whether that answers Lines.
func (p *Party) Applied(version int, declined []uint32) (answers bool) {
	if answers = p.waiting && p.asLines && version == p.last.Version; answers {
		p.accept(declined)
	}
	return answers
}

// accept ends the wait for the last offer.
func (p *Party) accept(declined []uint32) {
	p.waiting, p.assumed, p.sends = false, false, p.asked
	p.accepted = slices.DeleteFunc(p.named(), func(ssrc uint32) bool { return slices.Contains(declined, ssrc) })
}

// lines lists those of the last offer.
func (p *Party) lines() (list []protocol.Line) {
	for _, s := range p.seats {
		for _, l := range s.used() {
			line := protocol.Line{
				Encoding: protocol.Encoding{Mid: strconv.Itoa(len(p.last.Publish) + len(list)), SSRC: l.SSRC, RTX: l.RTX},
				Codec:    l.Codec, Track: l.id, Rank: l.rank, CNAME: l.CNAME,
			}
			if l.SSRC != 0 {
				line.Member = s.holder.member
			}
			if l.StreamID != line.Member {
				line.Stream = l.StreamID
			}
			if l.Codec == track.Opus {
				line.PayloadType = l.Format().PayloadType
			}
			list = append(list, line)
		}
	}
	return list
}

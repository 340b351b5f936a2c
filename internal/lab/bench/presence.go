package bench

import (
	"time"

	"github.com/brightbay/brightrelay/client"
)

// Presence is one person's time in a lesson by their own machine's clock, to check a bill against.
type Presence struct {
	Room, Member string
	Dialled      time.Time
	In           time.Time `json:",omitzero"` // zero if media never flowed
	// Heard is when a relay last sent them anything, and Left when they stopped trying or their removal was asked for.
	Heard, Left time.Time
	Silence     time.Duration // the longest between two packets from relays
}

// presence is what a person keeps for that.
type presence struct{ in, heard, left, silence time.Duration }

func (p *presence) hear(at time.Duration) {
	if p.heard != 0 {
		p.silence = max(p.silence, at-p.heard)
	}
	p.heard = max(p.heard, at)
}

func (p *person) present() Presence {
	zero := time.Now().Add(-client.Now())
	wall := func(at time.Duration) time.Time {
		if at == 0 {
			return time.Time{}
		}
		return zero.Add(at).Round(time.Millisecond)
	}
	own := p.presence
	return Presence{p.lesson.id, p.member, wall(p.joinedAt), wall(own.in), wall(own.heard), wall(own.left), own.silence.Round(time.Millisecond)}
}

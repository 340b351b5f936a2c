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
	Silence     time.Duration // the longest between two of their packets, in either direction
}

// presence is what a person keeps for that.
type presence struct {
	in, left     time.Duration
	heard, spoke gaps
}

type gaps struct{ last, longest time.Duration }

func (g *gaps) add(at time.Duration) {
	if g.last != 0 {
		g.longest = max(g.longest, at-g.last)
	}
	g.last = max(g.last, at)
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
	silence := max(own.heard.longest, own.spoke.longest)
	return Presence{p.lesson.id, p.member, wall(p.joinedAt), wall(own.in), wall(own.heard.last), wall(own.left), silence.Round(time.Millisecond)}
}

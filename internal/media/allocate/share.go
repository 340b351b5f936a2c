package allocate

import (
	"cmp"
	"math"
	"slices"

	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// This file is how far publishers are asked to slow down, which is tried before any rung is lowered.

// Unlimited is the share of a link that has room for everything.
const Unlimited = unit.Rate(math.MaxFloat64)

const (
	// leastLarge is the least to which a viewer with a lower rung slows a large encoding that others have room for.
	leastLarge = 350 * unit.Kbps
	// decentVideo is the rate down to which other viewers give way to one who would lose the picture.
	decentVideo = 600 * unit.Kbps
)

// OnFall takes the word that the link has shrunk, so that no deficit need build up first.
func (a *Allocator) OnFall(usable unit.Rate) {
	a.short = true
	a.ShareOut(usable, bwe.FillShare)
}

// Limit has the next ShareOut slow the publishers down to its fill, though their media may fit.
func (a *Allocator) Limit() { a.short = true }

// AwaitsSlowdown reports a covered video whose publisher has been told to fit the link, and still sends far more.
func (c *Claim) AwaitsSlowdown() bool {
	const spans, farMore = 2, 2
	top := c.view.Top
	if !c.view.Covered || c.rung != Top || top.meter.Rolled() < spans {
		return false
	}
	return top.limit <= max(c.share*resumeMargin, bwe.MinPublish) && top.meter.Over(spans)/farMore > top.limit
}

// ShareOut sets what each publisher should send for all to fit, while the link is short. fill is the part of the room for video that they get.
func (a *Allocator) ShareOut(usable, fill unit.Rate) {
	if !a.short {
		return
	}
	var weights, small unit.Rate
	for _, c := range a.claims {
		switch s := c.view.Top; {
		case !s.video:
			usable -= s.Demand()
		case s.small:
			small += s.Demand()
		case c.slowable():
			if weights += s.weight(); c.view.Covered {
				small += c.view.Low.Demand()
			}
		}
	}
	limited, room := false, usable*fill-small
	for _, c := range a.claims {
		if s := c.view.Top; c.slowable() {
			c.share = room * s.weight() / weights
			limited = limited || c.share < UsualVideo*resumeMargin
		} else { // It starts at what it would get.
			c.share = room * s.weight() / (weights + s.weight())
		}
	}
	if !limited {
		for _, c := range a.claims {
			c.share = Unlimited
		}
	}
	a.short = limited || a.holdsBack()
}

// Slows reports whether any video's share is under the usual rate.
func (a *Allocator) Slows() bool {
	return a.short && slices.ContainsFunc(a.claims, func(c *Claim) bool { return c.slowable() && c.share < UsualVideo*resumeMargin })
}

// OnStarvedKeyframe takes a keyframe of the top rung that the budget could not repair. With no lower rung,
// only a lower rate makes the next one smaller. A picture that has yet to appear has no time for steps.
func (c *Claim) OnStarvedKeyframe(opening bool) {
	const step = 3
	c.affords = max(cmp.Or(c.affords, c.view.Top.Demand())/step, bwe.MinPublish)
	if opening {
		c.affords = bwe.MinPublish
	}
}

// Regain raises that rate again at each upkeep: slowly while the budget is below the link's loss, and otherwise at once.
func (c *Claim) Regain(underfunded bool) {
	const growth = 0.1 // a second
	if c.affords = c.affords.Times(1 + growth*unit.Upkeep.Seconds()); c.affords > bwe.MaxPublish || !underfunded {
		c.affords = 0
	}
}

// Vote is what one viewer can take of a large encoding.
type Vote struct {
	share    unit.Rate
	stranded bool // it has no lower rung
	lowered  bool // it is on a lower one
}

// AppendVote appends the claim's, unless the source is not its top rung.
func (c *Claim) AppendVote(votes []Vote, on *Source) []Vote {
	switch {
	case on != c.view.Top || on.small:
		return votes
	case c.view.Low == nil:
		return append(votes, Vote{share: min(c.share, cmp.Or(c.affords, Unlimited)), stranded: true})
	}
	return append(votes, Vote{share: c.share, lowered: c.rung != Top})
}

// besideTheStrong keeps weak viewers who have a lower rung from taking the others below leastLarge. One that
// is still on the top rung must vote all the same, or it would be sent more for having less room.
// If all are weak, nobody loses by a lower rate, and even the least is sharper than the small encoding.
func besideTheStrong(votes []Vote) []Vote {
	if !slices.ContainsFunc(votes, func(v Vote) bool { return v.share >= leastLarge }) {
		return votes
	}
	votes = slices.DeleteFunc(votes, func(v Vote) bool { return v.lowered && v.share < leastLarge })
	for i, v := range votes {
		if !v.stranded {
			votes[i].share = max(v.share, leastLarge)
		}
	}
	return votes
}

// Elect sets and returns the most that a source should send, given its viewers' votes, which it sorts.
// That is what the better half of them can take, so one weak student does not spoil the picture for a
// class. It goes lower, as far as decentVideo, for the other half of a tie or a viewer with no lower rung.
func (s *Source) Elect(votes []Vote) unit.Rate {
	votes = besideTheStrong(votes)
	slices.SortFunc(votes, func(a, b Vote) int { return cmp.Compare(a.share, b.share) })
	s.limit = Unlimited
	for i, v := range votes {
		if i == len(votes)/2 || v.share >= decentVideo && (v.stranded || i == (len(votes)-1)/2) {
			s.limit = max(v.share, bwe.MinPublish)
			break
		}
	}
	if s.Withheld() {
		s.limit = bwe.MinPublish
	}
	return s.limit
}

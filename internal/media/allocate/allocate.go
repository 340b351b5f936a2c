// Package allocate shares out a subscriber's link when it is too small for its media.
//
// A viewer has one Claim on each track. The track's encodings are the claim's rungs, and the view
// is its ceiling. The link, the tokens and the relay's CPU each lower the rung. All of a link's
// claims make one ladder: audio, then each video's lowest rung by priority, and then the top rungs
// by priority. The link keeps the steps that fit, and says how far publishers should slow down.
package allocate

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// A link that is too small for its media loses a rung once video has waited pauseAfter.
	pauseAfter = 250 * ms
	// shortDeficit is the media that must have failed to fit before publishers are slowed.
	shortDeficit = 40 * ms
	// Queues that recur within recurringWithin, at under crowdedGain times the media rate,
	// are a crowd's. Whoever still has the full rate must slow down too, or keep it at the others' cost.
	recurringWithin = 8 * time.Second
	crowdedGain     = 1.1
	// pauseDeficit keeps a passing squeeze, met with a backlog, from lowering anything.
	pauseDeficit = 150 * ms
	// Up to slowingDeficit, a covered video counts as what its publisher was told to send. Its cover moves meanwhile.
	slowingDeficit = time.Second
	// settlesIn is how long after a takeover the first keyframes and guesses inflate each stream's rate.
	settlesIn = 2 * time.Second
	// resumeMargin is the room that a stream needs beyond its rate, for its keyframe and its swings.
	resumeMargin = 1.15
	leastMargin  = 1.03
	// A probe that fails delays the audio. While everyone moves, the rest between probes doubles up to longestRest.
	shortestRest, longestRest = 500 * ms, 8 * time.Second
)

// Link is the state of a subscriber's link.
type Link struct {
	Estimate unit.Rate
	Usable   unit.Rate     // the part of it that repair leaves for media
	Backlog  time.Duration // the age of the oldest video that has not been sent

	Outage, Congested bool
	Rival             bool // the congestion is someone else's
	Shared            bool // the estimate is a share of a link that others use too
	Measured          bool // the subscriber has sent reports
	Proven            bool // a probe has just passed
}

// Allocator shares out one link. The zero Allocator has no claims.
type Allocator struct {
	claims []*Claim // by priority as of the last sort, and then in the order of subscribing
	short  bool
	// deficit is the media that has not fitted since the link was last large enough.
	deficit time.Duration
	// recurring says that the last congestion came soon after the one before.
	recurring   bool
	congestedAt time.Duration

	probedAt, rest time.Duration
	// settlesAt is zero unless the link was inherited.
	settlesAt time.Duration
}

// Inherit starts on a link that another relay had found too small. The rungs that
// fitted there are kept until their rates have been measured here.
func (a *Allocator) Inherit(now time.Duration) { a.short, a.settlesAt = true, now+settlesIn }

// Add makes c the claim of a flow. It starts on the top rung, and Follow must come next.
func (a *Allocator) Add(c *Claim, view View, flow Flow) {
	*c = Claim{rung: Top, allowed: Top, view: view, flow: flow, share: Unlimited}
	a.claims = append(a.claims, c)
}

// SetView changes a claim's ceiling, and Follow must come next. What the link has refused stays refused.
func (a *Allocator) SetView(c *Claim, view View) {
	switch {
	case c.allowed == Paused:
	case view.Low == nil:
		c.allowed = Top
	case a.short && view.Low == c.view.Top:
		c.allowed = Low // A tile that grows must find room like any other.
	}
	c.view = view
}

// Remove ends a claim.
func (a *Allocator) Remove(c *Claim) {
	a.claims = slices.DeleteFunc(a.claims, func(other *Claim) bool { return other == c })
}

// Short reports whether publishers are being asked to slow down.
func (a *Allocator) Short() bool { return a.short }

// Count is how many claims are on a rung.
func (a *Allocator) Count(r Rung) (count int) {
	for _, c := range a.claims {
		if c.rung == r {
			count++
		}
	}
	return count
}

// Demand is the rate of the rungs in force.
func (a *Allocator) Demand() (demand unit.Rate) {
	for _, c := range a.claims {
		demand += c.sum(c.rung, func(s *Source) unit.Rate { return s.demand(a.short) })
	}
	return demand
}

// OnCongestion takes the start of one.
func (a *Allocator) OnCongestion(now time.Duration) {
	a.recurring, a.congestedAt = a.congestedAt != 0 && now-a.congestedAt < recurringWithin, now
}

// Shed lowers the videos that have not fitted for some time, and reports whether there
// were any. Call it at each upkeep, then Raise, and then ShareOut.
func (a *Allocator) Shed(now time.Duration, l Link) (lowered bool) {
	if now < a.settlesAt {
		a.short = true
		return false
	}
	var load unit.Rate
	for _, c := range a.claims {
		load += c.cost(c.rung, a.short)
	}
	if load <= l.Usable || l.Outage {
		a.deficit = 0
	} else {
		a.deficit += time.Duration(float64(unit.Upkeep) * float64(1-l.Usable/load))
		a.short = a.short || a.deficit > shortDeficit
		lowered = a.deficit > pauseDeficit && l.Backlog > pauseAfter && a.fit(now, l.Usable)
	}
	if l.Congested && a.recurring && l.Estimate < load*crowdedGain {
		a.short = true
	}
	return lowered
}

func (a *Allocator) sort() {
	slices.SortStableFunc(a.claims, func(x, y *Claim) int { return cmp.Compare(y.priority(), x.priority()) })
}

// fit climbs the ladder, and takes away each step for which there is no room left.
func (a *Allocator) fit(now time.Duration, room unit.Rate) (lowered bool) {
	a.sort()
	for _, c := range a.claims {
		if !c.view.Top.video {
			room -= c.cost(Top, a.short)
		}
	}
	keep := func(c *Claim, cost unit.Rate, otherwise Rung) {
		if cost <= max(0, room) {
			room -= cost
			return
		}
		c.lower(now, otherwise)
		lowered = true
	}
	for _, c := range a.claims {
		if c.view.Top.video && c.rung != Paused {
			keep(c, c.cost(c.bottom(), a.short), Paused)
		}
	}
	for _, c := range a.claims {
		if c.rung > c.bottom() {
			step := c.cost(Top, a.short) - c.cost(Low, a.short)
			if c.view.Covered && a.deficit < slowingDeficit {
				step = min(step, c.view.Top.limit)
			}
			keep(c, step, Low)
		}
	}
	return lowered
}

// Raise takes the first step of the ladder for which there is room. If one goes on
// waiting and a probe is due, needed is the least usable rate that would make room.
// An inherited link may have healed, and every picture is awaited, so there one probe is for all that are paused.
func (a *Allocator) Raise(now time.Duration, l Link) (raised bool, needed unit.Rate) {
	if l.Proven {
		a.rest = 0
	}
	if !a.holdsBack() {
		return false, 0
	}
	a.sort()
	settling := now < a.settlesAt
	for c, next := range a.dueSteps(now) {
		if !l.Measured && a.settlesAt == 0 {
			c.raise(now, next)
			return true, 0
		}
		need, moves := a.roomFor(c, next)*a.marginFor(now, c, next, l), c.allowed != Paused
		// A thin stream lets the estimate grow untested, and a picture that moves is not risked on that. No probe passes beside a rival.
		trusted := !moves && !settling
		switch {
		case l.Usable >= need && (!l.Congested || l.Rival) && (trusted || l.Proven || l.Rival):
			c.raise(now, next)
			a.fit(now, l.Usable)
			if raised = true; !settling {
				return true, 0
			}
		case settling && !moves && needed > 0:
			needed += c.cost(next, a.short) * resumeMargin
		case !moves || now >= a.probedAt+a.rest:
			needed = min(need, cmp.Or(needed, need))
		}
	}
	if raised {
		return true, 0
	}
	return false, needed
}

// marginFor is the room that a step needs beyond its cost. A viewer with no picture at all is
// given one that barely fits, as it would have kept it. Each time that fails, the next try waits longer.
func (a *Allocator) marginFor(now time.Duration, c *Claim, next Rung, l Link) unit.Rate {
	moves := func(other *Claim) bool { return other.view.Top.video && other.rung != Paused && !other.off() }
	if (next == Top || l.Shared) && now-c.loweredAt >= c.stay && !slices.ContainsFunc(a.claims, moves) {
		return leastMargin
	}
	return resumeMargin
}

// dueSteps yields the steps that may be tried now, in the ladder's order.
func (a *Allocator) dueSteps(now time.Duration) iter.Seq2[*Claim, Rung] {
	return func(yield func(*Claim, Rung) bool) {
		largeWaits := false
		for _, from := range [...]Rung{Paused, Low} {
			for _, c := range a.claims {
				next, due := c.nextRung(now)
				if c.allowed != from || next == Paused {
					continue
				}
				// A small encoding may pass a large video that waits, but another large one would only take its room.
				large := from == Paused && !c.sourceOf(next).small
				passes := large && largeWaits
				if largeWaits = largeWaits || large; due && !passes && !yield(c, next) {
					return
				}
			}
		}
	}
}

// OnProbe takes the start of one.
func (a *Allocator) OnProbe(now time.Duration) {
	a.probedAt, a.rest = now, min(max(2*a.rest, shortestRest), longestRest)
}

// holdsBack reports whether the link or the tokens keep any claim from a rung.
func (a *Allocator) holdsBack() bool {
	return slices.ContainsFunc(a.claims, func(c *Claim) bool {
		next, _ := c.nextRung(0)
		return next != Paused
	})
}

// roomFor is the cost of a step, and of those in force that do not come after it on the ladder. The rest would give way.
func (a *Allocator) roomFor(c *Claim, next Rung) unit.Rate {
	room, sharpens := c.cost(next, a.short), next > c.bottom()
	for _, other := range a.claims {
		kept, ahead := other.rung, !other.view.Top.video || other.priority() >= c.priority()
		switch {
		case other == c, !sharpens && !ahead:
			continue
		case !sharpens || !ahead:
			kept = min(kept, other.bottom())
		}
		room += other.cost(kept, a.short)
	}
	return room
}

// FurtherSound is the rate of the audio beyond one stream's.
func (a *Allocator) FurtherSound() (rate unit.Rate) {
	for _, c := range a.claims {
		if top := c.view.Top; !top.video {
			rate += top.Demand()
		}
	}
	return max(0, rate-usualAudio)
}

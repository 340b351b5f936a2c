// Package allocate shares out a subscriber's link when it is too small for its media. It keeps
// audio, then the tutor's video, then what else fits, and says how far publishers should slow down.
package allocate

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	ms = time.Millisecond

	// A link that is too small for its media loses a stream once video has waited pauseAfter.
	pauseAfter = 250 * ms
	// shortDeficit is the media that must have failed to fit before publishers are slowed.
	shortDeficit = 40 * ms
	// Queues that recur within recurringWithin, at under crowdedGain times the media rate,
	// are a crowd's. Whoever still has the full rate must slow down too, or keep it at the others' cost.
	recurringWithin = 8 * time.Second
	crowdedGain     = 1.1
	// pauseDeficit keeps a passing squeeze, met with a backlog, from pausing anything.
	pauseDeficit = 150 * ms
	// resumeMargin is the room that a stream needs beyond its rate, for its keyframe and its swings.
	resumeMargin = 1.15
	// minPause keeps a stream from flickering.
	minPause = 300 * ms
)

// Link is the state of a subscriber's link.
type Link struct {
	Estimate unit.Rate
	Usable   unit.Rate     // the part of it that repair leaves for media
	Demand   unit.Rate     // as Allocator.Demand last gave it
	Backlog  time.Duration // the age of the oldest video that has not been sent

	Outage, Congested bool
	Rival             bool // the congestion is someone else's
	Measured          bool // the subscriber sends reports
}

// Allocator shares out one link. The zero Allocator has no claims.
type Allocator struct {
	claims []*Claim // in the order of subscribing
	short  bool
	// deficit is the media that has not fitted since the link was last large enough.
	deficit time.Duration
	// recurring says that the last congestion came soon after the one before.
	recurring   bool
	congestedAt time.Duration
}

// Add makes c the claim of a flow from a source.
func (a *Allocator) Add(c *Claim, source *Source, flow Flow) {
	*c = Claim{source: source, flow: flow, share: Unlimited}
	a.claims = append(a.claims, c)
}

// Remove ends a claim.
func (a *Allocator) Remove(c *Claim) {
	a.claims = slices.DeleteFunc(a.claims, func(other *Claim) bool { return other == c })
}

// Short reports whether publishers are being asked to slow down.
func (a *Allocator) Short() bool { return a.short }

// Demand is the rate of the streams that are not paused.
func (a *Allocator) Demand() (demand unit.Rate) {
	for _, c := range a.claims {
		if !c.Paused() {
			demand += c.source.demand(a.short)
		}
	}
	return demand
}

// OnCongestion takes the start of one.
func (a *Allocator) OnCongestion(now time.Duration) {
	a.recurring, a.congestedAt = a.congestedAt != 0 && now-a.congestedAt < recurringWithin, now
}

// Shed pauses the videos that have not fitted for some time, and reports whether there
// were any. Call it at each upkeep, then Resume, and then ShareOut.
func (a *Allocator) Shed(now time.Duration, l Link) (paused bool) {
	if l.Demand <= l.Usable || l.Outage {
		a.deficit = 0
	} else {
		a.deficit += time.Duration(float64(unit.Upkeep) * float64(1-l.Usable/l.Demand))
		a.short = a.short || a.deficit > shortDeficit
		for a.deficit > pauseDeficit && l.Backlog > pauseAfter && l.Demand > l.Usable && a.pauseOne(now) {
			l.Demand, paused = a.Demand(), true
		}
	}
	if l.Congested && a.recurring && l.Estimate < l.Demand*crowdedGain {
		a.short = true
	}
	return paused
}

// pauseOne pauses the video of the lowest priority, and of several the one that came last.
func (a *Allocator) pauseOne(now time.Duration) bool {
	var least *Claim
	for _, c := range a.claims {
		if c.source.wantsLink() && !c.Paused() && (least == nil || c.priority() <= least.priority()) {
			least = c
		}
	}
	if least != nil {
		least.setPaused(now, byLink, true)
	}
	return least != nil
}

// Resume resumes a paused video if there is room for it. If one goes on waiting,
// needed is the usable rate that would make room.
func (a *Allocator) Resume(now time.Duration, l Link) (resumed, waiting bool, needed unit.Rate) {
	next := a.nextToResume()
	if next == nil || now-next.flow.StoppedAt() < minPause {
		return false, false, 0
	}
	needed = (l.Demand + next.source.demand(a.short)) * resumeMargin
	if l.Usable >= needed && (!l.Congested || l.Rival) || !l.Measured {
		next.setPaused(now, byLink, false)
		return true, false, 0
	}
	return false, true, needed
}

func (a *Allocator) nextToResume() (next *Claim) {
	for _, c := range a.claims {
		if c.paused == byLink && (next == nil || c.priority() > next.priority()) {
			next = c
		}
	}
	return next
}

// ShareOut sets what each publisher should send for all to fit, while the link is short.
func (a *Allocator) ShareOut(usable unit.Rate) {
	if !a.short {
		return
	}
	var weights unit.Rate
	for _, c := range a.claims {
		if s := c.source; !s.video {
			usable -= s.Demand()
		} else if s.wantsLink() {
			weights += s.weight()
		}
	}
	limited := false
	for _, c := range a.claims {
		if s := c.source; s.wantsLink() {
			c.share = usable * bwe.FillShare * s.weight() / weights
			limited = limited || c.share < UsualVideo*resumeMargin
		} else { // It starts at what it would get.
			c.share = usable * bwe.FillShare * s.weight() / (weights + s.weight())
		}
	}
	if !limited {
		for _, c := range a.claims {
			c.share = Unlimited
		}
	}
	a.short = limited || a.nextToResume() != nil
}

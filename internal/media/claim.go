package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/track"
)

// longestHandover ends a large encoding whose publisher never starts the small one.
const longestHandover = 3 * time.Second

// claim is one track as one viewer gets it. The allocator chooses its rung, and the claim
// gives each of the track's subscriptions the role that follows from that.
type claim struct {
	allocate.Claim
	down *downlink
	from *Peer
	id   track.Source
	// subscriptions outlive every change of view, because they hold their streams' SRTP indexes on this connection.
	subscriptions    []*subscription
	fewSubscriptions [2]*subscription // their memory
	view             allocate.View    // the zero View while the track is off
	adaptive         bool             // the viewer shows whichever encoding has the newest frame
	asksCover        bool             // whether or not a link moves
	early            bool             // see track.View
}

// role is why a subscription is sent its stream.
type role uint8

const (
	// withdrawn is sent nothing, since the subscriber does not expect its SSRC.
	withdrawn role = iota
	// idle is sent only the rare packet that keeps the subscriber's SRTP in step.
	idle
	// refreshing is sent one keyframe, which keeps the subscriber's decoder in step.
	refreshing
	// leaving is the last rung, which runs until the new one plays.
	leaving
	// chosen is the rung in force, or its cover.
	chosen
)

// accept takes an encoding whose SSRC the viewer expects.
func (c *claim) accept(s *stream) {
	sub := c.subscriptionOn(&s.source)
	if sub == nil {
		sub = c.newSubscription(s)
		c.subscriptions = append(c.subscriptions, sub)
	}
	sub.role = max(sub.role, idle)
}

func (c *claim) subscriptionOn(source *allocate.Source) *subscription {
	for _, sub := range c.subscriptions {
		if &sub.stream.source == source {
			return sub
		}
	}
	return nil
}

func (c *claim) viewed() bool { return c.view.Top != nil }

func (c *claim) setView(now time.Duration, view allocate.View, adaptive bool) {
	if c.adaptive = adaptive; view == c.view {
		return
	}
	allocator, wasViewed := &c.down.allocator, c.viewed()
	switch c.view = view; {
	case !c.viewed():
		if allocator.Remove(&c.Claim); c.Rung() == allocate.Paused {
			c.tellPaused(false)
		}
	case wasViewed:
		allocator.SetView(&c.Claim, view)
	default:
		allocator.Add(&c.Claim, view, c)
		c.inheritRung(now)
	}
	if c.viewed() {
		c.Follow(now)
	}
	c.cast(now)
	c.down.measureDemand(now)
}

func (c *claim) withdraw(now time.Duration, sub *subscription) {
	view := c.view
	switch &sub.stream.source {
	case view.Top:
		view = allocate.View{}
	case view.Low:
		view.Low, view.Covered = nil, false
	}
	c.setView(now, view, c.adaptive)
	sub.setRole(now, withdrawn)
	sub.leftAfter = sub.index.lastSent
}

func (c *claim) end() {
	c.down.allocator.Remove(&c.Claim)
	for _, sub := range c.subscriptions {
		sub.unlist()
		c.down.path.RemoveStream(sub.onPath)
	}
}

// OnRung makes a claim an allocate.Flow.
func (c *claim) OnRung(now time.Duration, was allocate.Rung) {
	c.cast(now)
	switch rung := c.Rung(); {
	case rung == allocate.Paused:
		c.down.core.count(counter.StreamsPaused)
		c.tellPaused(true)
	case was == allocate.Paused:
		c.tellPaused(false)
	case rung == allocate.Low:
		c.down.core.count(counter.StreamsLowered)
	}
}

func (c *claim) tellPaused(paused bool) { c.down.peer.config.Output.VideoPaused(c.from, c.id, paused) }

// cast gives each subscription its role. It must follow each change of view or rung, and each upkeep.
func (c *claim) cast(now time.Duration) {
	var main *subscription
	if c.viewed() && c.Rung() != allocate.Paused {
		main = c.subscriptionOn(c.Shown())
	}
	for _, sub := range c.subscriptions {
		switch {
		case main != nil && c.Gets(&sub.stream.source):
			sub.setRole(now, chosen)
		case sub.role < leaving:
			sub.setRole(now, sub.role)
		case main != nil && c.adaptive && !main.plays(now) && sub.bridges(now):
			sub.setRole(now, leaving)
		default:
			sub.setRole(now, idle)
		}
	}
}

// bridges reports whether the last rung is worth sending until the next one plays. A small one
// always is. A large one is not worth a keyframe, which all of its viewers would pay for.
func (sub *subscription) bridges(now time.Duration) bool {
	return sub.stream.small || sub.flowing && (sub.role == chosen || now-sub.castAt < longestHandover)
}

// hasRung reports whether the allocator may choose a subscription.
func (c *claim) hasRung(sub *subscription) bool {
	return &sub.stream.source == c.view.Top || &sub.stream.source == c.view.Low
}

func (c *claim) upkeep(now time.Duration) {
	for _, sub := range c.subscriptions {
		sub.upkeep(now)
		starved := sub.repair.TakeStarved()
		if sub.repair.OpensOnLuck() { // Waiting for proof would cost another large keyframe, which holds up the small ones.
			starved = repair.StarvedKeyframe
		}
		if starved == repair.NotStarved || sub.role != chosen || sub.stream.small {
			continue
		}
		if !c.down.peer.newcomer(now) {
			c.OnStarved(now)
		}
		if starved == repair.StarvedKeyframe && !sub.stream.isScreen() {
			c.OnStarvedKeyframe(sub.repair.Opening())
		}
	}
	c.Regain(c.down.repair.NeedsSmallKeyframes())
	c.cast(now)
}

package allocate

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Unlimited is the share of a link that has room for everything.
const Unlimited = unit.Rate(math.MaxFloat64)

// Flow is the forwarding that a Claim stands for.
type Flow interface {
	// OnPaused comes whenever Claim.Paused changes.
	OnPaused(now time.Duration, paused bool)
	// StoppedAt is when it last stopped, for any reason.
	StoppedAt() time.Duration
}

// causes is a set of reasons not to send a video.
type causes uint8

const (
	byLink   causes = 1 << iota // it does not fit
	bySource                    // it is withheld
)

// Claim is one stream's part of one link.
type Claim struct {
	paused causes
	small  bool
	source *Source
	flow   Flow
	share  unit.Rate
}

// Paused reports whether the stream must not be sent.
func (c *Claim) Paused() bool { return c.paused != 0 }

// SetSmall says whether the viewer shows the video in a small tile.
func (c *Claim) SetSmall(small bool) { c.small = small }

// priority orders the videos that a short link keeps: a tutor's before a student's,
// then a screen before a camera, and then a large tile before a small one.
func (c *Claim) priority() (priority int) {
	for _, ahead := range [...]bool{c.source.tutor, c.source.screen, !c.small} {
		if priority *= 2; ahead {
			priority++
		}
	}
	return priority
}

// Share is the rate that this link has room for.
func (c *Claim) Share() unit.Rate { return c.share }

// Follow pauses the stream if its source is withheld, and ends such a pause if not.
func (c *Claim) Follow(now time.Duration) { c.setPaused(now, bySource, c.source.withheld) }

func (c *Claim) setPaused(now time.Duration, cause causes, paused bool) {
	was := c.Paused()
	if c.paused &^= cause; paused {
		c.paused |= cause
	}
	if c.Paused() != was {
		c.flow.OnPaused(now, paused)
	}
}

// Limit is the most that a source should send, given its viewers' shares, which it sorts. That is
// what the better half of them can take, so one weak student does not spoil the picture for a class.
func (s *Source) Limit(shares []unit.Rate) unit.Rate {
	switch {
	case s.withheld:
		return bwe.MinPublish
	case len(shares) == 0:
		return Unlimited
	}
	slices.Sort(shares)
	return max(shares[len(shares)/2], bwe.MinPublish)
}

package allocate

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// minPause keeps a stream from flickering.
	minPause = 300 * ms
	// Each return to the top rung costs everyone who is on it a keyframe. So a claim that falls again
	// within onTrial of rising stays low for twice as long, from shortestStay up to longestStay.
	onTrial                   = 15 * time.Second
	shortestStay, longestStay = time.Second, 32 * time.Second
	// A video that loses starvedBreaks chains for lack of tokens, each within starvedWithin of the last, is lowered.
	starvedBreaks = 3
	starvedWithin = 4 * time.Second
)

// Rung is how much of a track a viewer is sent.
type Rung uint8

// The rungs, from the lowest.
const (
	Paused Rung = iota
	Low         // a smaller encoding than the view asks for
	Top         // what the view asks for
)

// View is the most that a viewer asks of a track, and what it would take instead.
type View struct {
	Top *Source
	Low *Source // or nil
	// Covered asks for Low beside Top.
	Covered bool
	// SmallTile says that the video is shown small, whatever encodings it has.
	SmallTile bool
}

// Flow is the forwarding that a Claim stands for.
type Flow interface {
	// OnRung comes whenever Claim.Rung changes.
	OnRung(now time.Duration, was Rung)
}

// Claim is one track's part of one link.
type Claim struct {
	rung    Rung // in force: the lower of allowed and the source's ceiling
	allowed Rung // by the link and the tokens
	view    View
	flow    Flow
	share   unit.Rate

	loweredAt, raisedAt time.Duration
	stay                time.Duration // on the low rung

	starved   int
	starvedAt time.Duration
	affords   unit.Rate // the rate whose keyframes the budget can repair, or zero for any
}

// Rung is what must be sent.
func (c *Claim) Rung() Rung { return c.rung }

// Allowed is the rung that the link and the tokens leave it.
func (c *Claim) Allowed() Rung { return c.allowed }

// HoldAt lowers a new claim to a rung, if it has that one, until there is room for the next. Follow must come next.
func (c *Claim) HoldAt(now time.Duration, r Rung) {
	if r == Paused || c.view.Low != nil {
		c.allowed, c.loweredAt, c.stay = r, now, shortestStay
	}
}

// Gets reports whether an encoding must be sent.
func (c *Claim) Gets(s *Source) bool { return c.WouldGet(s, c.view.Top.ceiling) }

// WouldGet is Gets, had the track another ceiling.
func (c *Claim) WouldGet(s *Source, ceiling Rung) bool {
	switch rung := c.under(ceiling); {
	case rung == Paused:
		return false
	case s == c.view.Low:
		return rung == Low || c.view.Covered
	default:
		return s == c.view.Top && rung == Top
	}
}

// under is the rung that a ceiling leaves. A Low one pauses nothing.
func (c *Claim) under(ceiling Rung) Rung {
	if ceiling == Low {
		ceiling = c.bottom()
	}
	return min(c.allowed, ceiling)
}

// Shown is the encoding that the viewer is meant to show, unless it is Paused.
func (c *Claim) Shown() *Source { return c.sourceOf(c.rung) }

// Awaits reports whether an encoding is the one that the claim will resume on, once the link has room.
func (c *Claim) Awaits(s *Source) bool {
	return c.allowed == Paused && !s.Withheld() && s == c.sourceOf(c.bottom())
}

// Follow takes a change of the source's ceiling.
func (c *Claim) Follow(now time.Duration) {
	was := c.rung
	if c.rung = c.under(c.view.Top.ceiling); c.rung != was {
		c.flow.OnRung(now, was)
	}
}

// OnStarved takes a chain of the top rung that broke for lack of tokens. The low rung
// has a tenth of the packets to lose, and its keyframes cost the other viewers little.
// A covered viewer has it already, and the top rung earns the tokens that repair it.
func (c *Claim) OnStarved(now time.Duration) {
	if now-c.starvedAt > starvedWithin {
		c.starved = 0
	}
	if c.starved, c.starvedAt = c.starved+1, now; c.starved >= starvedBreaks && c.rung > c.bottom() && !c.view.Covered {
		c.lower(now, Low)
	}
}

func (c *Claim) lower(now time.Duration, to Rung) {
	if c.allowed == Top {
		if c.stay = min(2*c.stay, longestStay); now-c.raisedAt > onTrial || c.stay == 0 {
			c.stay = shortestStay
		}
	}
	c.allowed, c.loweredAt, c.starved = to, now, 0
	c.Follow(now)
}

func (c *Claim) raise(now time.Duration, to Rung) {
	c.allowed, c.raisedAt = to, now
	c.Follow(now)
}

// nextRung is the one that the link keeps the claim from, and whether it may be tried by now.
func (c *Claim) nextRung(now time.Duration) (next Rung, due bool) {
	switch ceiling := c.view.Top.ceiling; {
	case c.allowed == Paused && ceiling != Paused:
		return c.bottom(), now-c.loweredAt >= minPause
	case c.allowed == Low && ceiling == Top && !c.off():
		return Top, now-c.loweredAt >= c.stay
	}
	return Paused, false
}

// bottom is the lowest rung on which the video moves.
func (c *Claim) bottom() Rung {
	if c.view.Low != nil {
		return Low
	}
	return Top
}

func (c *Claim) sourceOf(r Rung) *Source {
	if r == Low {
		return c.view.Low
	}
	return c.view.Top
}

// sum adds up a rate over the encodings of a rung.
func (c *Claim) sum(r Rung, rate func(*Source) unit.Rate) (sum unit.Rate) {
	if r == Top {
		sum = rate(c.view.Top)
	}
	if r == Low || r == Top && c.view.Covered {
		sum += rate(c.view.Low)
	}
	return sum
}

// off reports whether the track is turned off: nothing of it comes, though something has been asked for.
func (c *Claim) off() bool {
	top, low := c.view.Top, cmp.Or(c.view.Low, c.view.Top)
	return !top.sending && !low.sending && (!top.On() || !low.On())
}

// slowable reports whether the track takes a share of the link. A publisher
// slows its large encodings first, so a small one takes what it takes.
func (c *Claim) slowable() bool {
	top := c.view.Top
	return top.video && !top.small && !top.Withheld() && !c.off()
}

// cost is the room that a rung takes, or would.
func (c *Claim) cost(r Rung, slowed bool) unit.Rate {
	if c.off() {
		return 0
	}
	return c.sum(r, func(s *Source) unit.Rate {
		if !s.sending && s.On() {
			return s.expected()
		}
		return s.load(slowed)
	})
}

// priority orders the videos that a short link keeps: a tutor's before a student's,
// then a screen before a camera, and then a large tile before a small one.
func (c *Claim) priority() (priority int) {
	for _, ahead := range [...]bool{c.view.Top.tutor, c.view.Top.screen, !c.view.SmallTile} {
		if priority *= 2; ahead {
			priority++
		}
	}
	return priority
}

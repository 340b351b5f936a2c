package bottleneck

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A link is full at so much more wait or loss than its group bears.
	fullWait, fullLoss = 20 * ms, 0.03
	// Each cut leaves this much of a share, and takes obeyed rounds to show.
	cut, obeyed = 0.88, 5
	// growth is a share's in a round. It has doubled after ramp rounds, and goes on rising.
	growth, ramp = 0.003, 40
	// Under what the link is known to carry, a share grows as it otherwise does after ripest ramps. Each new trouble leaves this much of that knowledge.
	ripest, stillKnown = 4, 0.8
	// What a cut has taught lapses within a ramp, after lapsesAfter calm rounds. A share that nobody uses would never be tested otherwise.
	lapsesAfter = 50
	// bearsFor is for how many rounds a queue that cuts did not shorten is borne, before they are tried again.
	bearsFor = 100
	// leastShare carries sound, pictureShare also the least picture, and at ampleShare the link has room for all.
	leastShare, pictureShare, ampleShare = 100 * unit.Kbps, 320 * unit.Kbps, 4 * unit.Mbps
)

// load is a group's state in one round.
type load struct {
	wait  time.Duration
	loss  float64
	total unit.Rate
	peaks unit.Rate // the sum of the members' own
	// mean is over the members, and busy over their bits, so that it leaves out those whose cameras are off.
	mean, busy unit.Rate
	members    int
	// together says that the members have lately lost packets in the same rounds.
	together bool
}

// control finds the share at which a group leaves its link no queue.
type control struct {
	rate unit.Rate // zero for none
	full bool
	// buffer is the longest wait so far. A short one must not be left to overflow before the share yields.
	buffer time.Duration
	// deep says that the link holds a queue before it drops anything, so that loss without one is a radio's.
	deep bool

	atCut    load
	sinceCut int       // rounds
	cuts     int       // since the link was last calm
	carried  unit.Rate // the most at any of those
	known    unit.Rate // what the link is taken to carry with no queue
	filledAt unit.Rate // the share that last filled it after a long calm
	members  int       // in the last round
	grown    int       // rounds since a cut, or since the link was last far from full
	// vain says that the last cut was obeyed, and did not help. before is the share without it.
	vain   bool
	before unit.Rate

	// What a download or a radio causes is borne.
	borneWait time.Duration
	borneLoss float64
	borneFor  int
}

func newControl(rate unit.Rate) control { return control{rate: rate, borneLoss: fullLoss} }

// shareAt is a member's, by its rank from -1 to 1. Where not all pictures fit, equal shares would pause them all, and then resume them all into an overflow.
// Large encodings would resume together too, so shares always differ a little.
func (c *control) shareAt(rank float64) unit.Rate {
	const spread, leastSpread = 0.8, 0.15
	return max(c.rate+max(c.rate.Times(leastSpread), min(c.rate, pictureShare-c.rate)).Times(spread*rank), leastShare)
}

// makeRoom leaves the sum of the shares the same with one more member. Only a full link takes pictures away.
func (c *control) makeRoom(members int) {
	less := c.rate.Times(float64(members) / float64(members+1))
	if c.rate >= pictureShare {
		less = max(less, pictureShare)
	}
	c.rate = less
}

// cutAgain reports trouble that has just needed more than one cut.
func (c *control) cutAgain() bool { return c.cuts > 1 && c.sinceCut == 0 }

// steer takes each round's load, and the signs that the members have had in common.
func (c *control) steer(l load, past *signs) {
	c.sinceCut, c.buffer = c.sinceCut+1, max(c.buffer, l.wait)
	if c.borneFor--; c.borneFor < 0 {
		c.borneWait = 0
	}
	if c.rate > 0 && l.members > c.members { // The first to be found had only their part of the link.
		c.known = max(c.known, l.peaks/2)
	}
	c.members = l.members
	c.deep = c.deep || l.wait > 2*fullWait && c.rate > 0 && c.cuts == 0
	switch c.full = l.wait > c.borneWait+min(max(c.buffer/2, fullWait/3), fullWait) || l.loss > c.mostLoss(l, l.wait); {
	case !c.full:
		c.grow(l)
	case c.rate == 0:
		if c.lasts(l, past) { // Reports that a full uplink loses make what arrives look less than it is.
			c.cutTo(max(l.mean, pictureShare), l)
			c.known = l.peaks / 2 // They need not have come together.
		}
	case c.sinceCut >= obeyed:
		c.backOff(l)
	}
}

// mostLoss allows for chance, which is large in a small group on lossy radios. Loss that comes
// with no wait, and to each member at other times, is their radios' and no share would end it.
func (c *control) mostLoss(l load, wait time.Duration) float64 {
	borne := c.borneLoss
	if wait <= fullWait/3 && !l.together {
		borne = max(borne, meter.WorstChance)
	}
	most := borne + max(fullLoss, math.Sqrt(borne/float64(l.members)))
	if c.deep {
		return max(most, meter.WorstChance)
	}
	return most
}

// lasts reports trouble that the members have not ended by themselves. An outage or a stall leaves less.
func (c *control) lasts(l load, past *signs) bool {
	full := 0
	for ago := range window {
		if past.wait(ago) > fullWait || past.loss(ago) > c.mostLoss(l, past.wait(ago)) {
			full++
		}
		if past.loss(ago) > meter.WorstChance/2 && past.wait(ago) > fullWait/3 { // An overflow counts twice.
			full++
		}
	}
	return full > window/3
}

func (c *control) grow(l load) {
	c.borneLoss += (l.loss - c.borneLoss) / window
	c.cuts, c.vain = 0, false
	if c.rate == 0 {
		return
	}
	c.grown++
	ripe := min(float64(c.grown)/ramp, ripest)
	if c.rate < pictureShare { // Each step resumes whole pictures.
		ripe /= 2
	}
	if c.sinceCut > obeyed {
		c.known += max(0, l.total.Times(cut*cut)-c.known) / leastRounds // The burst after a stall proves little.
		c.rate = max(c.rate, l.mean.Times(cut))                         // That much is proven.
		if l.total < c.carried.Times(cut*cut) {                         // Pictures have paused, or people have left.
			ripe, c.grown = 0, 0
			if c.rate < max(c.carried/unit.Rate(l.members), pictureShare) { // More would be untested when they resume.
				ripe = 2
			}
		}
		if c.rate < c.known/unit.Rate(l.members) { // A dip has passed, or lost reports made a cut too deep.
			ripe = ripest
		}
	}
	ripe = max(ripe, c.lapsed(l))
	if c.rate = c.rate.Times(1 + growth*(1+ripe*ripe)); c.rate > ampleShare {
		c.rate = 0
	}
}

// lapsed is how ripe a share is for having been calm for long. At full speed, all paused pictures would resume before the link could answer.
func (c *control) lapsed(l load) float64 {
	const near, wary = cut * cut, 1.5
	ripe := min(ripest*float64(c.sinceCut-lapsesAfter)/ramp, ripest)
	switch {
	case l.total >= c.carried.Times(near) && l.total.Times(near) <= c.carried: // The members test the link themselves.
		return 0
	case c.rate > c.filledAt.Times(near) && c.rate.Times(cut) < c.filledAt:
		return min(ripe, wary)
	}
	return ripe
}

// backOff cuts the share, unless two cuts in a row have been in vain. A link that shrinks explains only one.
func (c *control) backOff(l load) {
	vain := c.wasInVain(l)
	if vain && c.vain {
		if c.borneLoss = l.loss; l.wait > fullWait {
			c.borneWait, c.borneFor = 2*l.wait, bearsFor
		}
		c.rate, c.sinceCut, c.cuts, c.vain = max(c.before, pictureShare.Times(cut*cut)), 0, 0, false
		return
	}
	to := min(c.rate.Times(cut), max(l.busy.Times(1/cut), c.rate/2))
	if c.cuts < obeyed/2 { // The members cut for heavy loss themselves, and a picture that pauses takes seconds to return.
		to = max(to, min(c.rate, pictureShare).Times(cut))
	}
	if c.drains(l) {
		to = c.rate
	}
	c.vain = vain
	c.cutTo(to, l)
}

func (c *control) drains(l load) bool {
	return c.cuts > 0 && l.wait > fullWait && l.wait < c.atCut.wait-fullWait
}

// wasInVain reports trouble that has outlasted an obeyed cut. A queue of the group's own keeps the link
// busy with the group's packets, so if fewer of them arrive, somebody else has taken their room.
func (c *control) wasInVain(l load) bool {
	switch {
	case c.rate == leastShare:
		return c.cuts > 0 && !c.drains(l)
	case c.before < pictureShare.Times(cut*cut): // Pictures that pause and repairs that stop make the sum too rough to tell.
		return false
	case c.cuts == 0 || l.total > c.atCut.total.Times((1+cut)/2):
		return false
	case l.wait > fullWait:
		return l.loss < meter.WorstChance && l.wait > c.atCut.wait/2
	}
	return l.loss > c.atCut.loss-fullLoss
}

func (c *control) cutTo(rate unit.Rate, l load) {
	if c.cuts == 0 && c.sinceCut > lapsesAfter {
		c.filledAt = c.rate
	}
	if c.rate = max(rate, leastShare); !c.vain {
		c.before = c.rate
	}
	if c.cuts == 0 {
		c.carried, c.known = 0, c.known.Times(stillKnown)
	}
	c.atCut, c.sinceCut, c.grown, c.cuts, c.carried = l, 0, 0, c.cuts+1, max(c.carried, l.total)
}

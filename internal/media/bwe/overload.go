package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/full-uplinks.md has the measurements behind these.
const (
	// Loss is judged over lossSpans of spanUpkeeps each. One burst or outage shows in only one or two.
	lossSpans, spanUpkeeps = 4, 5
	// A buffer overflows if the packets behind droppingQueue lose more than the link does by chance, by droppedShare of all.
	droppingQueue, droppedShare = 8 * ms, 0.08
	// leastCalm packets with no queue show that chance. Each span keeps calmMemory of them.
	leastCalm, calmMemory = 50, 0.95
	// A queue that was full from the start passes for the link's own delay. But it leaves unrepairedShare missing, which a radio does not.
	unrepairedShare = 0.01
	// A radio that fades also loses packets with no queue, fadeShare as often at least. Sending less mends nothing then.
	// That there is no queue is known for fadeSpans after the link last worked, if one packet in fadeCalm has none.
	fadeShare, fadeSpans, fadeCalm = 0.7, 30, 3
	// Each span of overload leaves overloadCut of what arrived.
	overloadCut = 0.7
	// The cap rises by overloadEven a second, and by a share of itself that reaches overloadGrowth after overfillRamp.
	overloadEven, overloadGrowth = 20 * unit.Kbps, 0.5
)

// proof is what shows an overload.
type proof struct {
	spans   int     // that overflow
	longest int     // the most of one run of losses that counts as drops
	heavy   float64 // the loss of every span, where no queue shows
}

// A radio's bursts must not pass for an overload. A link that has had one is believed sooner.
var firstProof, laterProof = proof{spans: 3, longest: 2, heavy: 0.3}, proof{spans: 2, longest: 100, heavy: 0.2}

// overload caps an uplink whose buffer overflows. If others keep it full, its delay does not grow,
// and each drop brings resends that cause more.
type overload struct {
	spans   [lossSpans]lossSpan // the newest first
	upkeeps int
	chance  meter.Average
	known   int // for how many more spans the link's delay with no queue is
	present bool
	cap     unit.Rate // zero while there is none
	cutAt   time.Duration
}

// lossSpan counts first sends.
type lossSpan struct {
	lost, all        int32
	calmLost, calm   int32 // of those, with no queue
	dropped, givenUp int32
}

func (s lossSpan) loses(share float64) bool { return float64(s.lost) > share*float64(s.all) }

func (o *overload) proof() proof {
	if o.cap > 0 {
		return laterProof
	}
	return firstProof
}

// OnFirstSend takes a stream's newest packet, and how many were skipped before it. Call it before OnPacket.
func (u *Uplink) OnFirstSend(skipped int) {
	u.sampler.count(skipped, 1)
	u.delay.missed = u.delay.missed || skipped > 0
	s, lost := &u.overload.spans[0], int32(skipped)
	if s.lost, s.all = s.lost+lost, s.all+lost+1; u.delay.queue > droppingQueue {
		s.dropped += int32(min(skipped, u.overload.proof().longest))
	} else {
		s.calmLost, s.calm = s.calmLost+lost, s.calm+lost+1
	}
}

// OnUnrepaired takes a packet that was asked for in vain.
func (u *Uplink) OnUnrepaired() { u.overload.spans[0].givenUp++ }

// Overloaded reports whether the link's buffer is overflowing.
func (u *Uplink) Overloaded() bool { return u.overload.present }

// Capped reports whether an overload still limits the estimate.
func (u *Uplink) Capped() bool { return u.overload.cap > 0 }

// endSpan judges the spans, and begins a new one.
func (o *overload) endSpan() {
	if s := o.spans[0]; s.calm > 0 {
		o.chance.Fade(calmMemory)
		o.chance.Add(float64(s.calmLost)/float64(s.calm), float64(s.calm))
	}
	sum := o.sum()
	if o.known--; sum.calm >= leastCalm && !sum.loses(meter.WorstChance) {
		o.known = fadeSpans
	}
	o.present = (o.overflows() || o.defeatsRepair()) && !o.fades(sum)
	copy(o.spans[1:], o.spans[:])
	o.spans[0] = lossSpan{}
}

func (o *overload) overflows() bool {
	chance := meter.WorstChance
	if o.chance.Weight >= leastCalm {
		chance = min(chance, o.chance.Mean)
	}
	spans := 0
	for _, s := range o.spans {
		if float64(s.dropped)-chance*float64(s.all-s.calm) > droppedShare*float64(s.all) {
			spans++
		} else if spans == 0 { // It is over.
			return false
		}
	}
	return spans >= o.proof().spans
}

func (o *overload) defeatsRepair() bool {
	var all, givenUp int32
	for _, s := range o.spans {
		if !s.loses(o.proof().heavy) {
			return false
		}
		all, givenUp = all+s.all, givenUp+s.givenUp
	}
	return float64(givenUp) > unrepairedShare*float64(all)
}

func (o *overload) sum() (sum lossSpan) {
	for _, s := range o.spans {
		sum.lost, sum.all, sum.calmLost, sum.calm = sum.lost+s.lost, sum.all+s.all, sum.calmLost+s.calmLost, sum.calm+s.calm
	}
	return sum
}

// fades reports a radio's loss, on a link that was seen to work with the delay that it still has.
func (o *overload) fades(s lossSpan) bool {
	return o.cap == 0 && o.known > 0 && fadeCalm*s.calm > s.all && float64(s.calmLost)/float64(s.calm) > fadeShare*float64(s.lost)/float64(s.all)
}

// overflowsByItself reports drops that the rules for a queue and a fall answer, with no cap to outlast them:
// of what was made for an earlier rate, or of a large frame on a link that this publisher fills alone.
func (u *Uplink) overflowsByItself(now time.Duration) bool {
	return u.Fallen(now) || !u.Capped() && u.WasFullSince(now-unit.Upkeep) && u.Link() < 2*u.received.Rate()
}

// WatchOverload holds the estimate under the cap, and to its share. Call it after each Upkeep.
func (u *Uplink) WatchOverload(now time.Duration) {
	o := &u.overload
	if u.overflowsByItself(now) {
		o.spans = [lossSpans]lossSpan{}
	}
	if u.policer.rate != 0 || o.spans[0].loses(policedLoss) && o.spans[1].loses(policedLoss) && arrivesEvenly(&u.received) {
		o.known = 0 // A policer drops with no queue too.
	}
	if o.upkeeps++; o.upkeeps%spanUpkeeps == 0 {
		if o.endSpan(); o.present {
			o.cap, o.cutAt = max(min(u.estimate, u.received.Rate())*overloadCut, minEstimate), now
		}
	}
	switch since := now - o.cutAt; {
	case o.cap > ample:
		o.cap = 0
	case o.cap > 0 && since > obeyedAfter:
		ripe := min(1, float64(since)/float64(overfillRamp))
		o.cap += (overloadEven + o.cap.Times(overloadGrowth*ripe*ripe)).Times(unit.Upkeep.Seconds())
	}
	if o.cap > 0 {
		u.set(min(u.estimate, o.cap), byLoss)
	}
	u.holdToShare(now)
}

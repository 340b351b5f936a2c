package bwe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/overload.md has the measurements behind these.
const (
	// A sender may lose borneRate beyond its link's chance, so a small one bears a larger share and a crowd settles evenly.
	borneRate = 18 * unit.Kbps
	// hiddenLoss is the most that passes for chance. Whoever joins behind a full queue takes it for the link's own delay.
	hiddenLoss = 0.2
	// A queue drops packets one by one, and a radio in runs. Loss is scattered if it makes scatteredShare of the gaps that dice would.
	scatteredShare = 0.7
	// An overload is overloadSigmas beyond what is borne, and leaves overloadCut of what arrived.
	overloadSigmas, overloadCut = 2, 0.7
	// No download or radio causes swampedLoss. A crowd does, whose link has no room for everybody's picture.
	swampedLoss = 0.35
	// Pairs of packets pass a policer at policedGain times its rate, or more.
	policedGain = 7
)

// overload caps a sender whose packets a full buffer or a policer drops, in either direction. If others keep the
// buffer full, its delay does not grow, and each drop brings resends that cause more.
type overload struct {
	rateCap
	losses               // since foundAt
	calm   meter.Average // the gaps that no queue explains
	queued meter.Average // the arrivals that met one

	age              time.Duration
	beganAt, foundAt time.Duration // the first and the last of some overloads in a row
	heavyAt          time.Duration // the last sight of gaps beyond hiddenLoss
	workedAt         time.Duration // and of few calm ones, which shows that the link's own delay is known
}

// count takes an arrival, and how many packets were lost just before it.
func (o *overload) count(skipped int, queue time.Duration) {
	if o.queued.Count(queue > standingWait, meter.LeastPackets); queue <= standingWait {
		o.calm.Count(skipped > 0, overallMemory)
	}
	o.losses.count(skipped, overallMemory)
}

func (o *overload) forget() { o.losses = losses{} }

func (o *overload) seesQueue() bool { return 2*o.queued.Mean > 1 }

func (o *overload) queueless() bool { return o.queued.Mean < meter.WorstChance }

func lately(now, at time.Duration) bool { return at != 0 && now-at < recursWithin }

// chance is the loss that is not held against the sender.
func (o *overload) chance(now time.Duration) float64 {
	switch {
	case o.cap > 0 && lately(now, o.heavyAt):
		return 0
	case o.cap == 0 && o.seesQueue(): // A download drops that much as it fills a buffer.
		return min(o.calm.Mean, hiddenLoss) + stressedExcess
	case o.cap == 0 && o.age < recursWithin: // Each second of a newcomer's full rate is a whole crowd's loss.
		return min(o.calm.Mean, meter.WorstChance)
	}
	return min(o.calm.Mean, hiddenLoss)
}

// present reports more loss than a sender of this rate bears. A policer drops in runs too, and with no queue.
func (o *overload) present(now time.Duration, rate unit.Rate, policed bool) bool {
	borne := max(float64(borneRate/max(rate, minEstimate)), stressedExcess)
	if policed {
		return o.gaps.Exceeds(borne, overloadSigmas)
	}
	return o.scattered() && o.gaps.Exceeds(o.chance(now)+borne, overloadSigmas)
}

// lasts rules out the start of a download, and the fade of a radio that has just worked.
func (o *overload) lasts(now time.Duration) bool {
	if now-o.foundAt > calmAfter {
		o.beganAt = now
	}
	if o.seesQueue() {
		return now-o.beganAt > obeyedAfter
	}
	return !lately(now, o.workedAt)
}

// observe takes the rate that gets through, and reports a heavy overload. Only a swamped link is capped under least.
func (o *overload) observe(now, elapsed time.Duration, rate, least unit.Rate, policed bool) (heavy bool) {
	if o.age += elapsed; o.calm.Weight >= overallMemory && o.calm.Mean < meter.WorstChance/2 {
		o.workedAt = now
	}
	if heavy = o.gaps.Exceeds(hiddenLoss+stressedExcess, overloadSigmas); heavy {
		o.heavyAt = now
	}
	if !o.present(now, rate, policed) {
		if o.relax(now, elapsed); o.cap > ample {
			o.cap = 0
		} else if o.cap > 0 && o.cap < least && o.gaps.Mean < meter.WorstChance { // The picture has paused.
			o.cap += evenGrowth.Times(elapsed.Seconds())
		}
		return false
	}
	if now-o.foundAt < floodLasts {
		return false
	}
	if rate *= overloadCut; heavy && !policed {
		rate = min(rate, leastOverload)
	}
	if o.cap > 0 && o.gaps.Exceeds(swampedLoss, overloadSigmas) {
		least = minEstimate
	}
	if o.cap > 0 || policed || o.lasts(now) {
		o.cap, o.cutAt = max(rate, min(least, cmp.Or(o.cap, least))), now
	}
	o.foundAt = now
	o.forget()
	return heavy
}

// Capped reports whether an overload still limits the estimate.
func (c *controller) Capped() bool { return c.overload.cap > 0 }

// HeldBack reports an estimate that is near that cap.
func (c *controller) HeldBack() bool {
	return c.Capped() && c.overload.cap < 2*c.estimate && !c.leavesToGroup()
}

// fillsAlone reports that what arrives is most of what the link carries.
func (e *Estimator) fillsAlone() bool {
	return e.rival.pairs.rate()*overloadCut < e.arrived.Rate()
}

// seemsPoliced reports a fast link with no queue, whose loss then ends at the rate that arrives.
// A cap would take the large picture, and few probes that could bring it back pass a policer.
func (e *Estimator) seemsPoliced() bool {
	arrived := e.arrived.Rate()
	return !e.Capped() && e.overload.queueless() && arrived > leastFloor && e.pairs.rate() > arrived*policedGain
}

// watchOverload holds the estimate and the floor under the cap.
func (e *Estimator) watchOverload(now, elapsed time.Duration, sender Sender) {
	o, arrived := &e.overload, e.arrived.Rate()
	if e.arrived.Rolled() < meter.Spans/2 { // Its rate is not known yet.
		return
	}
	// Sound alone has nothing to give up but its repair, and its packets are too far apart to show a radio's runs.
	if !e.Capped() && sender.Demand < leastOverload && !sender.Slowed && !sender.Paused {
		return
	}
	alone := !e.Capped() && e.fillsAlone() && o.seesQueue()
	if alone {
		arrived = max(arrived, e.rival.pairs.rate()*lossBackoff)
	}
	policed := e.seemsPoliced()
	if o.observe(now, elapsed, min(e.estimate, arrived), leastOverload, false) {
		e.limit(now, min(e.estimate, max(arrived, leastOverload, e.floor())), byLoss)
	}
	switch {
	case alone || !e.Capped(): // The rules for a queue answer one's own.
		o.cap = 0
	case policed:
		o.cap = 0
		e.limit(now, min(e.estimate, arrived)*lossBackoff, byLoss)
	case e.share.Rate > 0 && !e.share.Full && now-o.cutAt > obeyedAfter: // The group has answered it.
		o.cap, e.narrowerAt = 0, 0
	case e.estimate > o.cap:
		e.rival.yield(o.cap)
		e.limit(now, o.cap, byLoss)
	}
}

// OnFirstSend takes a stream's newest packet, and how many were skipped before it. Call it before OnPacket.
func (u *Uplink) OnFirstSend(skipped int) {
	u.sampler.count(skipped, 1)
	u.delay.missed = u.delay.missed || skipped > 0
	u.overload.count(skipped, u.delay.queue)
	u.trial.count(skipped, u.Capped())
}

// Overloaded reports whether the link's buffer is overflowing.
func (u *Uplink) Overloaded() bool { return u.Capped() && u.updatedAt-u.overload.cutAt < obeyedAfter }

// overflowsByItself reports drops that the rules for a queue and a fall answer, with no cap to outlast them:
// of what was made for an earlier rate, or of a large frame on a link that this publisher fills alone.
func (u *Uplink) overflowsByItself(now time.Duration) bool {
	return u.Fallen(now) || !u.Capped() && u.WasFullSince(now-unit.Upkeep) && u.Link() < 2*u.received.Rate()
}

// WatchOverload holds the estimate under the cap, and to its share. Call it after each Upkeep.
func (u *Uplink) WatchOverload(now time.Duration) {
	o := &u.overload
	queueless := o.queueless()                                                    // A crowd's arrivals are even too, but a policer makes no queue.
	slowing := u.cutBy == byPolicer && queueless && now-u.limitedAt < obeyedAfter // The policer's rate is enough, unless its bucket is small.
	if u.overflowsByItself(now) || slowing {
		o.forget()
	}
	elapsed, policed := unit.Upkeep, u.policer.rate != 0 || now < u.policer.restUntil && queueless
	if !policed { // The cap rises twice as fast, since a large camera waits for it.
		elapsed *= 2
	}
	if u.trial.clears(now, u.sampler.leastDelay(), u.Capped(), queueless && !policed) {
		o.cap = 0
		o.forget()
	}
	if o.observe(now, elapsed, min(u.estimate, u.received.Rate()), minEstimate, policed); u.Capped() {
		u.set(min(u.estimate, o.cap), byLoss)
	}
	u.holdToShare(now)
}

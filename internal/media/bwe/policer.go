package bwe

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/policers.md has the measurements behind these.
const (
	// A policer is suspected after a second of policedLoss with no queue, in which the bytes that
	// arrived kept within evenWithin of a constant rate. What a radio lets through varies far more.
	policedLoss = 0.25
	evenWithin  = 1500
	// While repairs take under lateRepair, no frame is late, and a limit would only cost sharpness.
	lateRepair = 250 * ms
	// The publisher has policerTrial to slow down. If that does not halve the loss, the limit goes, and stays away for limitMemory.
	policerTrial = 3 * time.Second
	// It is forgotten when liftedAt times its rate arrives, which is more than its bucket lends.
	liftedAt = 1.3
)

// policer finds a token bucket on an uplink, which drops packets with no queue or train to show its rate.
type policer struct {
	rate   unit.Rate // zero unless one is suspected or confirmed
	before unit.Rate // the estimate before the trial
	loss   float64   // at the start of the trial, and then at its end

	trialUntil, restUntil time.Duration

	counts  [meter.Spans]meter.Counts
	upkeeps int
}

// WatchPolicer takes the packets that were lost with no queue so far, and the age of the
// oldest that is still missing. Call it after each Upkeep.
func (u *Uplink) WatchPolicer(now time.Duration, total meter.Counts, repairAge time.Duration) {
	p, arrived := &u.policer, u.received.Rate()
	oldest := &p.counts[p.upkeeps%meter.Spans]
	loss := total.LossSince(*oldest)
	*oldest = total
	p.upkeeps++
	switch {
	case now < p.trialUntil:
	case p.trialUntil != 0:
		if loss > p.loss/2 {
			p.rate, p.restUntil = 0, now+limitMemory
			u.set(p.before, byPolicer)
		}
		p.trialUntil, p.loss = 0, loss
	case loss > policedLoss && repairAge > lateRepair && now >= p.restUntil &&
		u.delay.queue < provingQueue && !u.WasFullSince(now-aftermath) && arrivesEvenly(&u.received):
		p.rate, p.before, p.loss, p.trialUntil = arrived, u.estimate, loss, now+policerTrial
		u.limit(now, min(u.estimate, arrived), byPolicer)
	case arrived > p.rate*liftedAt:
		p.rate = 0
	case loss > p.loss+stressedExcess && u.estimate > p.rate && p.rate > 0: // The estimate has crept past its rate.
		p.rate = max(p.rate, arrived)
		u.limit(now, min(u.estimate, p.rate), byPolicer)
	}
}

func arrivesEvenly(received *meter.Rate) bool {
	if received.Rolled() < meter.Spans || received.Rate() < leastOverload {
		return false
	}
	for spans := 1; spans < meter.Spans; spans++ {
		ahead := (received.Over(spans) - received.Rate()).BytesIn(time.Duration(spans) * unit.Upkeep)
		if math.Abs(ahead) > evenWithin {
			return false
		}
	}
	return true
}

// under is the lower of its rate and that of the trains, where zero is unknown.
func (p *policer) under(trains unit.Rate) unit.Rate {
	if p.rate == 0 || trains != 0 && trains < p.rate {
		return trains
	}
	return p.rate
}

package media

import (
	"time"
)

const (
	// unreportedGain is the pace, over the media rate, for a subscriber who reports no arrivals.
	unreportedGain = 1.5
	// leastCarefulPace keeps audio and its repair from taking all of a pace that follows thin media.
	leastCarefulPace = 350 * kbps
	// keyframeTime is how soon a keyframe should be through, to leave a try at repair.
	keyframeTime = 300 * ms
	// tutorLead is how much sooner than others' a tutor's video leaves a queue.
	tutorLead = 100 * ms
)

// downlink decides what is sent to one subscriber, and when.
type downlink struct {
	dueAt         time.Duration // nothing can be sent sooner
	peer          *Peer
	core          *Core
	subscriptions []*subscription

	pacer     pacer
	bucket    bucket
	ledger    ledger
	silence   silence
	estimator estimator
	prober    prober
	allocator allocator

	loss       lossMeter
	reportLoss lossMeter // the share of sends whose report was lost
	nackTrust  nackTrust
	suspicions suspicions
	odds       odds

	demand      rate          // of the streams that are not paused
	peakDemand  rate          // the same, with room to send their keyframes in time
	backlog     time.Duration // longestWait, as of the last upkeep
	waited      time.Duration // by the last new video packet
	sentAt      time.Duration // the last packet of any kind
	confirmedAt time.Duration // the last report of an arrival
	lastArrived bool          // the fate of the last packet reported
	totals      PeerStats

	opening       bool // a picture has yet to appear
	openingTokens int  // kept for it
}

func (d *downlink) init(p *Peer) {
	d.peer, d.core = p, p.room.core
	d.bucket.configure(p.room.budget)
	d.ledger.rtt, d.ledger.reportGap = initialRTT, usualReportGap
	d.estimator.init()
	d.weighOdds()
}

func (d *downlink) subscriptionTo(ssrc uint32) *subscription {
	for _, sub := range d.subscriptions {
		if sub.stream.ssrc == ssrc {
			return sub
		}
	}
	return nil
}

// reported says whether the subscriber's feedback covers a stream.
func (d *downlink) reported(sub *subscription) bool {
	return d.ledger.reportedAt != 0 && d.numbers(sub)
}

// tick sends what the pacer allows, in the order of need. New audio never waits,
// but goes last, where a short packet can end a run of equal ones for the kernel.
func (d *downlink) tick(now time.Duration) {
	if now < d.dueAt {
		return
	}
	d.dueAt = never
	d.watchSilence(now)
	d.pacer.refill(now, d.pace(now), d.peer.room.burst)

	d.sendVideo(now)
	d.sendProbe(now)
	for _, sub := range d.subscriptions {
		for !sub.stream.video && sub.next(now) != nil {
			d.forward(now, sub)
		}
		d.dueAt = min(d.dueAt, sub.repairAt)
	}
}

func (d *downlink) pace(now time.Duration) rate {
	pace := d.estimator.pace()
	switch {
	case d.prober.sending(now):
		return d.prober.target
	case now < d.estimator.dip.until && !d.opening:
		return min(pace, d.demand.times(dipGain))
	case d.ledger.reportedAt == 0:
		return min(pace, max(d.peakDemand*unreportedGain, leastCarefulPace))
	case d.silence.gentle():
		return min(pace, max(d.silence.gentlePace(d.peakDemand), leastCarefulPace))
	}
	return pace
}

// sendVideo sends repairs and new video, by rank.
func (d *downlink) sendVideo(now time.Duration) {
	repairs := d.dueRepairs(now)
	for sub, born := d.oldestVideo(now); sub != nil; sub, born = d.videoAfter(now, sub) {
		repairs = d.sendRepairs(now, repairs, born)
		held := d.silence.outage && now < d.peer.room.playDeadline(born)-heldUntil
		if held || !d.pacer.open() {
			d.dueAt = now
			break
		}
		d.waited = now - born
		d.forward(now, sub)
	}
	d.sendRepairs(now, repairs, never)
}

// videoAfter stays with a stream unless there is a backlog, which keeps its run whole.
func (d *downlink) videoAfter(now time.Duration, last *subscription) (*subscription, time.Duration) {
	if d.waited <= maxGather+TickInterval {
		if p := last.nextGathered(now); p != nil {
			return last, p.born
		}
	}
	return d.oldestVideo(now)
}

func (d *downlink) oldestVideo(now time.Duration) (oldest *subscription, born time.Duration) {
	best := never
	for _, sub := range d.subscriptions {
		if !sub.stream.video || d.silence.dark() {
			continue
		}
		p := sub.nextGathered(now)
		if p == nil {
			continue
		}
		rank := p.born
		if sub.stream.up.peer.config.Tutor && d.allocator.short {
			rank -= tutorLead
		}
		if rank < best {
			best, oldest, born = rank, sub, p.born
		}
	}
	return oldest, born
}

// afterReport acts on a report that brought news.
func (d *downlink) afterReport(now time.Duration) {
	wasCongested := d.estimator.congested
	d.estimator.wanting, d.estimator.backlogged = d.allocator.short, d.backlog > shortAfter
	d.estimator.dip.observe(now, now+d.core.dayLead, d.estimator.drops.scattered())
	d.estimator.update(now, d.ledger.rtt, d.pacer.limited && d.silence.outageAt == 0, d.peakDemand)
	if d.estimator.congested && !wasCongested {
		d.core.count(Congestions)
		d.allocator.onCongestion(now)
	}
	d.pacer.limited = false
	d.concludeProbe(now)
	for _, sub := range d.subscriptions {
		if !sub.inStep() && d.reported(sub) && sub.flowing {
			if sub.unheard++; sub.unheard > unheardReports {
				d.peer.desync()
			}
		}
	}
	if d.silence.outage {
		d.dueAt = 0
	}
}

func (d *downlink) upkeep(now time.Duration) {
	d.watchSilence(now)
	d.ledger.forget(now)
	d.loss.roll()
	d.reportLoss.roll()
	d.nackTrust.upkeep()
	d.weighOdds()
	d.watchOpenings(now)
	for _, sub := range d.subscriptions {
		sub.upkeep(now)
	}
	d.measureDemand(now)
	d.backlog = d.longestWait(now)
	d.allocate(now)
	d.checkFirstGuess(now)
}

func (d *downlink) measureDemand(now time.Duration) {
	d.demand, d.peakDemand = 0, 0
	for _, sub := range d.subscriptions {
		if s := sub.stream; sub.paused == 0 {
			d.demand += sub.demand()
			d.peakDemand += max(s.demand(), rateOf(s.recentKeyframe(now), keyframeTime))
		}
	}
	d.estimator.expect(now, d.demand)
}

package media

import "time"

const (
	// shortAfter and pauseAfter are the waits at which a link that is too small for
	// its media first slows the publishers, and then loses a stream.
	shortAfter = 100 * ms
	pauseAfter = 250 * ms
	// shortDeficit slows the publishers sooner when the link has plainly shrunk.
	shortDeficit = 40 * ms
	// Queues that recur within recurringWithin, at under crowdedGain times the media rate,
	// are a crowd's. Whoever still has the full rate must slow down too, or keep it at the others' cost.
	recurringWithin = 8 * time.Second
	crowdedGain     = 1.1
	// pauseDeficit keeps a passing squeeze, met with a backlog, from pausing anything.
	pauseDeficit = 150 * ms
	// resumeMargin is the room that a stream needs beyond its rate, for its keyframe and its swings.
	resumeMargin = 1.15
	// shareMargin is the part of a link that publishers are asked to fill.
	shareMargin = 0.84
	// maxRepairShare caps the loss that is planned for.
	maxRepairShare = 0.25
	// recentSpans is how many upkeep intervals show a publisher's new rate.
	recentSpans = 3
	// minPause keeps a stream from flickering.
	minPause = 300 * ms
)

// allocator is the state of sharing out a link that is too small.
type allocator struct {
	// short says that publishers are being asked to slow down.
	short bool
	// deficit is the media that has not fitted since the link was last large enough.
	deficit time.Duration
	// recurring says that the last congestion came soon after the one before.
	recurring   bool
	congestedAt time.Duration
}

func (a *allocator) onCongestion(now time.Duration) {
	a.recurring, a.congestedAt = a.congestedAt != 0 && now-a.congestedAt < recurringWithin, now
}

// usable is the part of the estimate that repair leaves for media.
func (d *downlink) usable() rate {
	return d.estimator.estimate.times(1 - min(d.loss.share, maxRepairShare))
}

// allocate keeps audio, then the tutor's video, then what else fits.
func (d *downlink) allocate(now time.Duration) {
	a, usable := &d.allocator, d.usable()
	if d.demand <= usable || d.silence.outage {
		a.deficit = 0
	} else {
		a.deficit += time.Duration(float64(upkeepInterval) * float64(1-usable/d.demand))
		a.short = a.short || d.backlog > shortAfter || a.deficit > shortDeficit
		for a.deficit > pauseDeficit && d.backlog > pauseAfter && d.demand > usable && d.pauseOne(now) {
			d.measureDemand(now)
		}
	}
	if e := &d.estimator; e.congested && a.recurring && e.estimate < d.demand*crowdedGain {
		a.short = true
	}
	d.resumeOrProbe(now)
	if a.short {
		a.short = d.shareOut(usable) || d.nextToResume() != nil
	}
}

// resumeOrProbe resumes a paused stream if there is room for it, and otherwise looks for some.
func (d *downlink) resumeOrProbe(now time.Duration) {
	next, e := d.nextToResume(), &d.estimator
	if next == nil || now-next.waitingSince < minPause {
		return
	}
	needed, usable := (d.demand+next.demand())*resumeMargin, d.usable()
	if usable >= needed && (!e.congested || e.rival.floor != 0) || d.ledger.reportedAt == 0 {
		next.setPaused(now, byLink, false)
		d.measureDemand(now)
		return
	}
	d.startProbe(now, needed*e.estimate/usable/probePassed)
}

// longestWait is the age of the oldest video that has not been sent.
func (d *downlink) longestWait(now time.Duration) time.Duration {
	var waited time.Duration
	for _, sub := range d.subscriptions {
		if sub.stream.video && sub.flowing && sub.next(now) != nil {
			waited = max(waited, now-sub.next(now).born)
		}
	}
	return waited
}

// demand is the stream's, or sooner what it has fallen to if its publisher is being slowed.
func (sub *subscription) demand() rate {
	s := sub.stream
	if s.video && sub.down.allocator.short && s.meter.rolled >= meterSpans {
		return min(s.demand(), s.meter.over(recentSpans)*resumeMargin)
	}
	return s.demand()
}

// wantsLink reports whether the stream is a video that takes a share of its viewers' links.
func (s *stream) wantsLink() bool { return s.video && s.sending && !s.withheld }

func (sub *subscription) fromTutor() bool { return sub.stream.up.peer.config.Tutor }

// pauseOne pauses the video of the student who came last, or else a tutor's.
func (d *downlink) pauseOne(now time.Duration) bool {
	var least *subscription
	for _, sub := range d.subscriptions {
		if sub.stream.wantsLink() && sub.paused == 0 && (least == nil || !sub.fromTutor() || least.fromTutor()) {
			least = sub
		}
	}
	if least != nil {
		least.setPaused(now, byLink, true)
	}
	return least != nil
}

func (d *downlink) nextToResume() (next *subscription) {
	for _, sub := range d.subscriptions {
		if sub.paused == byLink && (next == nil || sub.fromTutor() && !next.fromTutor()) {
			next = sub
		}
	}
	return next
}

func (sub *subscription) setPaused(now time.Duration, cause pauseCause, paused bool) {
	was := sub.paused != 0
	if sub.paused &^= cause; paused {
		sub.paused |= cause
	}
	if was == (sub.paused != 0) {
		return
	}
	if paused {
		sub.stop(now)
		sub.down.core.count(StreamsPaused)
	} else if !sub.hasKeyframe(now) {
		sub.askForKeyframe(now)
	}
	sub.down.peer.config.Output.VideoPaused(sub.stream.up.peer, paused)
}

// shareOut sets what each publisher should send for all to fit, a tutor counting
// double. It reports whether any share is still below the highest limit.
func (d *downlink) shareOut(usable rate) (short bool) {
	weight := func(sub *subscription) rate {
		if sub.fromTutor() {
			return 2
		}
		return 1
	}
	var weights rate
	for _, sub := range d.subscriptions {
		if !sub.stream.video {
			usable -= sub.stream.demand()
		} else if sub.stream.wantsLink() {
			weights += weight(sub)
		}
	}
	for _, sub := range d.subscriptions {
		if sub.stream.wantsLink() {
			sub.share = usable * shareMargin * weight(sub) / weights
			short = short || sub.share < usualVideo*resumeMargin
		} else { // It starts at what it would get.
			sub.share = usable * shareMargin * weight(sub) / (weights + weight(sub))
		}
	}
	for _, sub := range d.subscriptions {
		if !short {
			sub.share = maxPublishLimit
		}
	}
	return short
}

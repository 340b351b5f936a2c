package media

import "time"

const (
	// Feedback that is overdue by leastOutage may mean an outage that many share. A
	// lossy link goes quiet by chance, so it gets outagePerLoss times its loss more.
	leastOutage   = 45 * ms
	outagePerLoss = 2000 * ms
	// reportLossMargin allows for the luck of a few reports.
	reportLossMargin = 2
	// gentleLead is how much sooner the pace turns gentle, so that copies sent into the silence make no peak.
	gentleLead = 80 * ms
	// darkAfter is how overdue it is when what was sent is past repair, and only audio goes on.
	darkAfter = 600 * ms
	// mutedAfter is how long a subscriber who is heard again may report nothing, before
	// the relay goes on without reports.
	mutedAfter = time.Second

	// heldUntil is how long before its deadline a held packet is sent after all.
	heldUntil = 75 * ms
	// gentleGain is the pace in a silence and after an outage, over what the link usually
	// carries: the media, and repairPerLoss times its loss. If all who shared the
	// outage sent any faster, together they would swamp the link.
	gentleGain    = 1.18
	repairPerLoss = 3.5
	// The gentle pace lasts until the backlog is gone, within these bounds.
	minGentle = 1000 * ms
	maxGentle = 2 * time.Second
	// An outage that ends by briefOutage is more likely a link that has just turned
	// bad. It leaves too little backlog for a storm, and gets only briefGentle.
	briefOutage = 170 * ms
	briefGentle = 450 * ms
)

// silence follows how long a subscriber's feedback has been overdue.
type silence struct {
	overdue time.Duration
	// outage holds new video back: a packet that waits costs no token, and adds to no storm.
	outage    bool
	outageAt  time.Duration // the last time that it did; zero once caught up
	usualLoss float64       // before the silence
	chance    float64       // of a silence that means nothing: the loss in the worse direction
	longest   time.Duration // the most overdue in the present outage
	heardAt   time.Duration // the first RTCP of any kind in the present darkness
}

func (s *silence) onHeard(now time.Duration) { s.heardAt = min(s.heardAt, now) }

func (s *silence) dark() bool { return s.overdue > darkAfter }

func (s *silence) brief() bool { return s.longest < briefOutage }

// gentle reports whether the pace is held to gentlePace.
func (s *silence) gentle() bool { return s.overdue > s.outageAfter()-gentleLead || s.outageAt != 0 }

func (s *silence) outageAfter() time.Duration {
	return leastOutage + time.Duration(float64(outagePerLoss)*s.chance)
}

func (s *silence) gentlePace(demand rate) rate {
	return demand.times(gentleGain * (1 + repairPerLoss*s.usualLoss))
}

func (d *downlink) watchSilence(now time.Duration) {
	s := &d.silence
	wasDark := s.dark()
	if !s.gentle() {
		s.usualLoss = min(d.loss.expected(), worstChance)
	}
	if !s.outage {
		s.chance = min(max(s.usualLoss, d.reportLoss.share/reportLossMargin, leastLoss), mostLoss)
	}
	s.overdue = 0
	if d.ledger.reportedAt != 0 && d.core.Without&OutageCare == 0 {
		s.overdue = d.ledger.overdue(now)
	}
	if !s.dark() || !wasDark {
		s.heardAt = never
	}
	if now-mutedAfter > s.heardAt {
		d.ledger.reportedAt, s.overdue = 0, 0
	}

	s.outage = s.overdue > s.outageAfter()
	switch {
	case s.outage:
		if s.outageAt == 0 {
			d.core.count(Outages)
		}
		s.outageAt, s.longest = now, max(s.longest, s.overdue)
	case s.outageAt != 0 && d.caughtUp(now-s.outageAt):
		s.outageAt, s.longest = 0, 0
	}
	if s.dark() != wasDark {
		d.switchVideo(now, wasDark)
	}
}

// caughtUp reports whether the gentle pace may end, this long after an outage.
func (d *downlink) caughtUp(since time.Duration) bool {
	if d.silence.brief() {
		return since > briefGentle
	}
	return since > maxGentle || since > minGentle && !d.estimator.congested && d.backlog < TickInterval
}

func (d *downlink) switchVideo(now time.Duration, on bool) {
	for _, sub := range d.subscriptions {
		switch {
		case !sub.stream.video:
		case on:
			sub.askForKeyframe(now)
		default:
			sub.stop(now)
		}
	}
}

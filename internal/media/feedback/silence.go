package feedback

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// Feedback that is overdue by leastOutage may mean an outage that many share. A
	// lossy link goes quiet by chance, so it gets outagePerLoss times its loss more.
	leastOutage   = 45 * ms
	outagePerLoss = 2000 * ms
	// reportLossMargin allows for the luck of a few reports.
	reportLossMargin = 2
	// gentleLead is how much sooner the pace turns gentle, so that copies sent into the silence make no peak.
	// On a lossy link, where those copies come soonest, it does so by latestGentle.
	gentleLead   = 80 * ms
	latestGentle = 30 * ms
	// darkAfter is how overdue it is when what was sent is past repair, and only audio goes on.
	darkAfter = 600 * ms
	// mutedAfter is how long a subscriber who is heard again may report nothing, before
	// the relay goes on without reports.
	mutedAfter = time.Second

	// gentleGain is the pace in a silence and after an outage, over the media. The link's usual repair comes on top, and has
	// the gain too only while the silence is brief. If all who shared the outage sent any faster, together they would swamp the link.
	gentleGain = 1.18
	// Each loss takes leastCopies, and copiesPerLoss times the loss more.
	leastCopies, copiesPerLoss = 1.25, 15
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
	excused time.Duration
	// outage holds new video back: a packet that waits costs no token, and adds to no storm.
	outage    bool
	outageAt  time.Duration // the last time that it did; zero once caught up
	usualLoss float64       // before the silence
	chance    float64       // of a silence that means nothing: the loss in the worse direction
	longest   time.Duration // the most overdue in the present outage
	heardAt   time.Duration // the first RTCP of any kind in the present darkness
}

func (s *silence) brief() bool { return s.longest < briefOutage }

func (s *silence) outageAfter() time.Duration {
	return leastOutage + time.Duration(float64(outagePerLoss)*s.chance)
}

// ExcuseSilence has feedback count as overdue only so much later.
func (p *Path) ExcuseSilence(d time.Duration) { p.silence.excused = d }

// Heard takes RTCP of any kind from the subscriber.
func (p *Path) Heard(now time.Duration) { p.silence.heardAt = min(p.silence.heardAt, now) }

// Overdue is by how much feedback is late. It and the three that follow are as of the last WatchSilence.
func (p *Path) Overdue() time.Duration { return p.silence.overdue }

// Outage reports a silence that the link's loss does not explain, and that many may share.
func (p *Path) Outage() bool { return p.silence.outage && !p.Windowed }

// recovering reports an outage, or that the link has yet to catch up after one.
func (p *Path) recovering() bool { return p.silence.outageAt != 0 }

// Dark reports a silence so long that what was sent into it is past repair.
func (p *Path) Dark() bool { return p.silence.overdue > darkAfter && !p.Windowed }

// Gentle reports whether the pace must be held to GentlePace.
func (p *Path) Gentle() bool {
	return !p.Windowed && (p.silence.overdue > min(p.silence.outageAfter()-gentleLead, latestGentle) || p.recovering())
}

// GentlePace is a little more than the link usually carries for this media.
func (p *Path) GentlePace(demand unit.Rate) unit.Rate {
	s := &p.silence
	repair := s.usualLoss * (leastCopies + copiesPerLoss*s.usualLoss)
	if max(s.longest, s.overdue) < briefOutage {
		return demand.Times(gentleGain * (1 + repair))
	}
	return demand.Times(gentleGain + repair)
}

// WatchSilence brings the silence up to date, and reports whether an outage has begun.
// drained says that no packet waits, in the relay or on the way.
func (p *Path) WatchSilence(now time.Duration, drained bool) (began bool) {
	s, wasDark := &p.silence, p.Dark()
	if !p.Gentle() {
		s.usualLoss = min(p.Down.Expected(), meter.WorstChance)
	}
	if !s.outage {
		s.chance = meter.Plausible(max(s.usualLoss, p.Feedback.Share()/reportLossMargin))
	}
	s.overdue = 0
	if p.Reports() && !p.Ordered {
		s.overdue = max(0, p.overdue(now)-s.excused)
	}
	if !p.Dark() || !wasDark {
		s.heardAt = unit.Never
	}
	if now-mutedAfter > s.heardAt {
		p.reportedAt, s.overdue = 0, 0
	}

	s.outage = s.overdue > s.outageAfter()
	switch since := now - s.outageAt; {
	case s.outage:
		began, s.outageAt, s.longest = s.outageAt == 0, now, max(s.longest, s.overdue)
	case since > maxGentle, since > minGentle && drained, since > briefGentle && s.brief():
		s.outageAt, s.longest = 0, 0
	}
	return began
}

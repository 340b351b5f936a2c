package media

import "time"

const (
	// holdAfter is how overdue feedback is when new video is held back. One lost
	// report does not come to that.
	holdAfter = 250 * ms
	// outageAfter is how overdue it is when the cause may be an outage that many
	// share. Each must then catch up gently, or together they swamp the link.
	outageAfter   = 120 * ms
	outagePerLoss = 900 * ms
	// darkAfter is how overdue it is when what was sent is past repair, and only audio goes on.
	darkAfter = 600 * ms
	// mutedAfter is how long a subscriber who is heard again may report nothing, before
	// the relay goes on without reports.
	mutedAfter = time.Second

	// heldUntil is how long before its deadline a held packet is sent after all.
	heldUntil = 75 * ms
	// catchUpGain is the pace after an outage, over the media rate.
	catchUpGain   = 1.2
	repairPerLoss = 3.0
	// catchUpFor covers the time that this pace needs to clear a full queue.
	catchUpFor = 1500 * ms
)

// silence follows how long a subscriber's feedback has been overdue.
type silence struct {
	overdue     time.Duration
	gentleUntil time.Duration
	heardAt     time.Duration // the first RTCP of any kind in the present darkness
}

func (s *silence) onHeard(now time.Duration) { s.heardAt = min(s.heardAt, now) }

func (s *silence) holding() bool { return s.overdue > holdAfter }

func (s *silence) dark() bool { return s.overdue > darkAfter }

func (d *downlink) watchSilence(now time.Duration) {
	s := &d.silence
	wasDark := s.dark()
	s.overdue = 0
	if d.ledger.reportedAt == 0 || d.core.Without&OutageCare != 0 {
		return
	}
	s.overdue = d.ledger.overdue(now)
	if !s.dark() || !wasDark {
		s.heardAt = never
	}
	if now-mutedAfter > s.heardAt {
		d.ledger.reportedAt, s.overdue = 0, 0
	}
	if s.overdue > outageAfter+time.Duration(float64(outagePerLoss)*min(d.loss.share, 0.15)) {
		if now > s.gentleUntil {
			d.core.count(Outages)
		}
		s.gentleUntil = now + catchUpFor
	}
	if s.gentleUntil-now < catchUpFor-300*ms && d.longestWait(now) < 20*ms && d.estimator.queue() < congestedQueue/2 {
		s.gentleUntil = 0
	}
	if s.dark() == wasDark {
		return
	}
	for _, sub := range d.subscriptions {
		switch {
		case !sub.stream.video:
		case wasDark:
			sub.askForKeyframe(now)
		default:
			sub.stop(now)
		}
	}
}

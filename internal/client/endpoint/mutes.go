package endpoint

import "time"

const (
	// mostWaver is more than any program's writes waver by.
	mostWaver = 200 * time.Millisecond
	// reportedWithin is how long the relay may go on passing a report from before a mute.
	reportedWithin = 3 * time.Second
	// leastGain is more than the quickest writes differ by.
	leastGain = 10 * time.Millisecond
	// burstsWithin is how soon a write follows the last, if its program is catching up.
	burstsWithin = 20 * time.Millisecond
)

// mute follows a sound with send times. If that is written late at one step, its program was muted or has stalled.
// The step counts as a slip, and the sound waits. What the next writes gain on time is taken back, since it was a stall.
type mute struct {
	stamped    bool
	written    time.Duration // the newest packet's send time, less its elapsed
	waver      time.Duration // how late its writes are on average, outside steps
	steps      []step        // whose sound still waits. They are the last of the slips.
	until      time.Duration // for a new report
	unreported bool
}

type step struct {
	by, at time.Duration // its slip at its last gain, and when that was
	until  time.Duration
}

// followMutes takes each newest packet, before the clock does.
func (c *captureClock) followMutes(now time.Duration, path *pathDelay, timestamp uint32, p patience) {
	s, m := &c.slips, &c.slips.mute
	if !c.catchUp.lasts(now) {
		m.steps = m.steps[:0]
	}
	if c.rate == 0 || c.said != nil && c.said().SteadySound {
		return
	}
	m.unreported = m.unreported && now < m.until
	transit, before, waited := now-path.held-c.elapsedAt(timestamp), s.total, len(m.steps) > 0
	written := transit - path.least.value()
	switch late := transit - c.transit.value(); {
	case m.stamped && min(late, written-m.written) > m.leastStep() && len(m.steps) < mostSlips:
		if !m.unreported && c.offset.known {
			s.origin, m.unreported = c.reportedOrigin(), true
		}
		if !c.catchUp.lasts(now) {
			c.catchUp = catchUp{from: c.transit.value(), transit: c.transit.value(), limit: now + p.longest}
		}
		s.add(c.timestamp, late)
		m.steps, m.until, waited = append(m.steps, step{late, now, now + p.halt}), now+reportedWithin, true
	case waited:
		s.takeBack(now, max(0, -late), p)
	default:
		m.waver += (min(max(0, late), mostWaver) - m.waver) / 64
	}
	m.stamped, m.written = true, written-(s.total-before)
	if waited {
		c.catchUp.until = now
		for _, each := range m.steps {
			c.catchUp.until = max(c.catchUp.until, min(each.until, c.catchUp.limit))
		}
	}
}

// leastStep spares a program whose writes waver, since each step makes its listeners wait.
func (m *mute) leastStep() time.Duration {
	if len(m.steps) > 0 {
		return leastSlip
	}
	return min(leastSlip+8*m.waver, mostWaver)
}

// takeBack takes a write's gain off the steps, the newest first. A stalled program may halt again
// while it catches up, so only writes that gain nothing show that the rest was a mute.
func (s *slips) takeBack(now, gain time.Duration, p patience) {
	for m := &s.mute; len(m.steps) > 0; {
		step, slip := &m.steps[len(m.steps)-1], &s.recent[len(s.recent)-1]
		if slip.by-gain > leastSlip {
			slip.by, s.total = slip.by-gain, s.total-gain
			if step.by-slip.by > leastGain {
				step.by, step.at, step.until = slip.by, now, now+p.halt
			} else {
				step.until = min(step.until, max(step.at+p.period, now+burstsWithin))
			}
			return
		}
		gain, s.total = max(0, gain-slip.by), s.total-slip.by
		m.steps, s.recent = m.steps[:len(m.steps)-1], s.recent[:len(s.recent)-1]
	}
}

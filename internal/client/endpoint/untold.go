package endpoint

import "time"

// toldWithin is how long speech may go on without a capture time.
const toldWithin = 1200 * time.Millisecond

// untold is where a sound may have slipped since its last capture time. A slip's own capture time is lost with a packet, or with
// a frame that a pause in speech leaves out. So the next one says how much has slipped, and arrivals say at which break.
type untold struct {
	level  time.Duration // the transit before the first break
	breaks []soundBreak  // after which every packet has come later than that, and later than after the break before
}

type soundBreak struct {
	after    uint32        // the last timestamp before it
	at, rise time.Duration // when it ended, and the least that a packet has been late since
}

// follow takes each newest packet, before the clock does.
func (u *untold) follow(now, transit time.Duration, c *captureClock, afterBreak bool) {
	if len(u.breaks) == 0 {
		u.level = c.lately.value()
	}
	if afterBreak && len(u.breaks) < mostSlips {
		u.breaks = append(u.breaks, soundBreak{c.timestamp, now, transit - u.level})
	}
	var before time.Duration
	kept := u.breaks[:0]
	for _, b := range u.breaks {
		if b.rise = min(b.rise, transit-u.level); b.rise-before > leastLeap {
			kept, before = append(kept, b), b.rise
		}
	}
	u.breaks = kept
}

// explain puts as much of a slip at the breaks as arrivals allow, and returns the rest.
func (s *slips) explain(by time.Duration) time.Duration {
	var placed time.Duration
	for _, b := range s.untold.breaks {
		if b.rise > by-leastSlip {
			b.rise = by
		}
		if b.rise > placed {
			s.add(b.after, b.rise-placed)
			placed = b.rise
		}
	}
	s.untold.breaks = s.untold.breaks[:0]
	return by - placed
}

// settleUntold ends the wait for a capture time, which after a single word may not come for long. What the member's video has not
// been delayed by is then taken for a slip, until a capture time says otherwise.
func (e *Endpoint) settleUntold(now time.Duration, s *incoming) {
	slips := &s.frames.clock.slips
	breaks := slips.untold.breaks
	if len(breaks) == 0 || now-breaks[0].at < toldWithin {
		return
	}
	var by time.Duration
	for _, other := range e.streams {
		if other.video && sharesClock(s, other) && now-other.lastPacketAt < levelPeriod && other.frames.path.least.known {
			by = breaks[len(breaks)-1].rise - (other.frames.path.level.value() - other.frames.path.least.value())
		}
	}
	if by < leastLeap {
		by = 0
	}
	slips.explain(by)
}

// awaitsTime reports whether a recorder holds a sound until it knows of a slip.
func (e *Endpoint) awaitsTime(now time.Duration, s *incoming) bool {
	breaks := s.frames.clock.slips.untold.breaks
	return e.config.Records && len(breaks) > 0 && now-breaks[0].at < capturesWithin
}

// undated reports whether a sound's frames must wait.
func (e *Endpoint) undated(now time.Duration, s *incoming) bool {
	return s.frames.clock.catchUp.lasts(now) || e.awaitsTime(now, s)
}

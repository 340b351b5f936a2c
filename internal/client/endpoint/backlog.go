package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// A link may hold seconds of media, and then deliver it all. Dated by its arrival, that would all fall on one instant.
// Its first packet looks like one whose timestamp stood still in a pause, so only send times or later packets tell the two apart.

// leastBacklog leaves shorter queues to the reports, well within plausibleLag.
const leastBacklog = plausibleLag / 2

// patience bounds the wait of sound that is catching up, which it is while it gains leastLeap in each period.
// A program's writes may also halt meanwhile.
type patience struct{ period, halt, longest time.Duration }

func (e *Endpoint) patience() patience {
	if e.config.Records {
		return patience{300 * time.Millisecond, 2 * time.Second, 10 * time.Second}
	}
	return patience{60 * time.Millisecond, audioWait, audioWait} // a listener would hear more
}

// pathDelay measures a stream's way here by its send times. A browser's sound has none, but may have capture times.
type pathDelay struct {
	least        least         // arrival less send time
	usual, level least         // the same, over the periods of a captureClock's transit and level
	held         time.Duration // how long the newest packet was
	backlog      time.Duration // the same, or zero if under leastBacklog
	clearAt      time.Duration // when the last backlog has left the clocks' short memories
}

func (d *pathDelay) add(now time.Duration, sendTime uint32) {
	delay := now - wire.ExtendAbsSendTime(now-d.least.value(), sendTime)
	d.least.add(now, delay, reportMemory)
	d.usual.add(now, delay, arrivalMemory)
	d.level.add(now, delay, levelPeriod)
	d.held = delay - d.least.value()
	if d.backlog = d.held; d.backlog < leastBacklog {
		d.backlog = 0
	} else {
		d.clearAt = now + slipMemory
	}
}

func (e *Endpoint) clockPacket(now time.Duration, s *incoming, p *Packet, newest bool, rate int64) {
	c := &s.frames.clock
	extensions, _ := wire.ParseExtensions(p.Bytes[:p.HeaderSize])
	e.takeTiming(c)
	if path := &s.frames.path; newest && extensions.HasAbsSendTime {
		path.add(now, extensions.AbsSendTime)
	} else if newest && !s.video {
		if elapsed := c.followSlips(now, p, extensions.CaptureTime); c.slips.sure {
			path.add(now, wire.AbsSendTime(max(0, elapsed)))
		} else if c.slips.known {
			*path = pathDelay{}
		} else {
			c.vouched.add(now, now-elapsed)
		}
		e.settleUntold(now, s)
	}
	c.encoder.timed = c.encoder.timed || extensions.HasTiming
	c.encoder.add(now, time.Duration(extensions.EncodingMs)*time.Millisecond)
	before, backlog := c.transit, e.backlog(now, s)
	stamped := !s.video && extensions.HasAbsSendTime
	if stamped {
		backlog = s.frames.path.held
	}
	if stamped && newest {
		c.followMutes(now, &s.frames.path, p.Timestamp, e.patience())
	}
	if c.onPacket(now, backlog, p.Timestamp, rate); c.catchUp.lasts(now) { // a video may explain the leap only now
		c.transit.add(now, max(c.catchUp.from, now-c.elapsed-backlog), arrivalMemory)
	}
	if stamped && newest {
		c.followSendTimes(now, now-c.elapsed-backlog)
	}
	if before.known && len(c.slips.mute.steps) == 0 && (stamped || !s.frames.path.least.known) {
		c.catchUp.follow(now, before.value(), c.transit.value(), e.patience())
		if limit := c.vouched.leaptAt + e.patience().longest; e.config.Records && c.vouched.doubted && now < limit { // the next report is worth the wait
			if !c.catchUp.lasts(now) {
				c.catchUp = catchUp{from: before.value(), transit: c.transit.value(), limit: limit}
			}
			c.catchUp.until = min(now+plausibleLag, limit)
		}
	}
}

// followSendTimes takes a sound's transit less the network's share. If that leaps, the publisher was muted or stalled, and earlier transits say nothing.
func (c *captureClock) followSendTimes(now, transit time.Duration) {
	if transit-c.transit.value() > plausibleLag {
		c.transit = least{}
		c.transit.add(now, transit, arrivalMemory)
	}
}

// backlog is how long the network has held a packet, if that was long. A stream with no send times goes by its publisher's others, or else by its reports.
func (e *Endpoint) backlog(now time.Duration, s *incoming) (backlog time.Duration) {
	if path := &s.frames.path; path.least.known && !s.frames.clock.slips.known {
		return path.backlog
	}
	measured := false
	for _, other := range e.streams {
		if sharesClock(s, other) && now-other.lastPacketAt < arrivalMemory {
			backlog, measured = max(backlog, other.frames.path.backlog), measured || other.frames.path.least.known
		}
	}
	if !measured && !s.frames.clock.slips.known {
		return s.frames.clock.vouched.backlog()
	}
	s.frames.clock.vouched.doubted = false
	return backlog
}

// catchUp follows a transit that has leapt by seconds, until it stops falling. Only then can sound be dated.
type catchUp struct {
	from, transit time.Duration // before the leap, and at its last gain
	until, limit  time.Duration
}

func (c *catchUp) follow(now, before, transit time.Duration, p patience) {
	if transit-before > plausibleLag && !c.lasts(now) {
		*c = catchUp{before, transit, now + p.period, now + p.longest}
	} else if c.lasts(now) && transit <= c.transit-leastLeap {
		c.transit, c.until = transit, min(now+p.period, c.limit)
	}
}

func (c *catchUp) lasts(now time.Duration) bool { return now < c.until }

// Flush delivers the sound that waits to be dated, when no more will come.
func (e *Endpoint) Flush() {
	for _, s := range e.streams {
		e.endCatchUp(s)
	}
}

func (e *Endpoint) endCatchUp(s *incoming) {
	if s.frames != nil && !s.video && e.undated(s.lastPacketAt, s) {
		s.frames.clock.catchUp, s.frames.clock.slips.untold = catchUp{}, untold{}
		e.releaseAudio(s.lastPacketAt, s)
	}
}

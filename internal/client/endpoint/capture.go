package endpoint

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// A publisher's clock drifts from ours by a millisecond or two in reportMemory.
	reportMemory = 20 * time.Second
	// arrivalMemory outlasts a keyframe's queue, and is soon over if a publisher's timestamps leap.
	arrivalMemory = 2 * time.Second
	// slipMemory is slipPackets of sound, so that one has met no loss. In a pause, sound is judged by as many.
	slipMemory, slipPackets = 200 * time.Millisecond, 10
	// A report that puts a frame further than plausibleLag before its arrival is of another clock.
	plausibleLag = time.Second
	// encodingLag is how much longer than sound a camera's quickest frame may take to be sent, unless it says so.
	encodingLag = 30 * time.Millisecond
	// leastLeap is more than the quickest frames differ by.
	leastLeap = 40 * time.Millisecond
	// A queue seldom holds its level for two of levelPeriod. Chromium resets a camera's clock that is off by mostLeap.
	levelPeriod, mostLeap = 200 * time.Millisecond, 300 * time.Millisecond
)

// captureClock dates one stream's frames on the Endpoint's clock.
//
// Sender reports tie each stream to its publisher's clock, which may be wrong by any amount. The quickest
// recent report of any of that publisher's streams gives its offset from ours. So their streams are in
// step, and all late by the path's least delay. Until the first report, which a browser's audio may
// take seconds to send, the quickest packet's arrival stands in. See journal/go-frames.md and journal/recording.md.
type captureClock struct {
	rate int64

	timestamp  uint32        // of the newest packet
	elapsed    time.Duration // from the first packet's timestamp to that one
	ticks      int64
	transit    least         // arrival less elapsed
	lately     least         // the same, over slipMemory
	quick      time.Duration // elapsed, at the last packet that was nearly the quickest
	level      least         // transit, over levelPeriod
	steady     bool          // its last two whole periods agreed
	leap       leap          // the last
	spoken     time.Duration // a clock that runs by the packets of sound
	catchUp    catchUp
	slips      slips
	vouched    vouchedDelay
	encoder    encoderDelay
	exact      bool          // its publisher has said that its timestamps are its device's
	said       func() Timing // or nil
	wasAllowed time.Duration // by encoder, at quick

	report wire.SenderReport
	offset least // arrival less the report's time

	doubted time.Duration // how much later a camera is dated than its reports say
	last    time.Duration
}

// leap is a lasting rise of a stream's transit. For seconds it cannot be told from a queue.
type leap struct {
	by, noticed time.Duration
	after       time.Duration // elapsed
}

// Correction says that a camera's frames after Since, and before this one, were dated too early By so much.
type Correction struct {
	Since, By time.Duration
	// Provisional says that it holds only if no frame follows.
	Provisional bool
}

func (c *captureClock) since(timestamp, earlier uint32) time.Duration {
	return time.Duration(int32(timestamp-earlier)) * time.Second / time.Duration(c.rate)
}

func (c *captureClock) onPacket(now, backlog time.Duration, timestamp uint32, rate int64) {
	if c.rate != 0 {
		c.ticks += int64(int32(timestamp - c.timestamp))
	}
	c.rate, c.timestamp = rate, timestamp
	c.elapsed = time.Duration(float64(c.ticks)/float64(rate)*float64(time.Second)) + c.slips.at(timestamp-1)
	before, transit := c.transit, now-c.elapsed
	if before.known { // what a backlog explains is no change of the timestamps
		transit -= min(backlog, max(0, transit-before.value()))
	}
	c.transit.add(now, transit, arrivalMemory)
	if by := c.transit.value() - before.value() - max(0, c.encoder.allowed()-c.wasAllowed); before.known && by > leastLeap {
		c.leap = leap{by, now, c.quick}
	}
	if now-c.elapsed < c.transit.value()+leastLeap {
		c.quick, c.wasAllowed = c.elapsed, c.encoder.allowed()
	}
	earlier := c.level
	if c.level.add(now, now-c.elapsed, levelPeriod); c.level.began != earlier.began {
		c.steady = c.level.began == earlier.began+levelPeriod && (earlier.present-earlier.previous).Abs() < leastLeap
	}
	at := now
	if rate == codec.Opus.ClockRate {
		c.spoken += slipMemory / slipPackets
		at = c.spoken
	}
	c.lately.add(at, now-c.elapsed, slipMemory)
}

// rise is how much later the last few packets are than the quickest of the last seconds.
func (c *captureClock) rise() time.Duration { return c.lately.value() - c.transit.value() }

func (c *captureClock) onReport(now time.Duration, report wire.SenderReport) {
	c.report = report
	c.offset.add(now, now-wire.FromNTP(report.NTP), reportMemory)
}

// captured never goes back.
func (e *Endpoint) captured(s *incoming, timestamp uint32) time.Duration {
	c, lag := &s.frames.clock, e.lag(s)
	if s.name.Track == track.Camera && s.lastPacketAt >= s.frames.path.clearAt { // in a backlog, arrivals say nothing
		// After a hiccup Chromium may stamp a camera 150 ms early for good. So its reports are
		// believed only as far as its arrivals allow, beside those of the sound.
		var sound, slip time.Duration
		for _, other := range e.streams {
			if !other.video && sharesClock(s, other) && s.lastPacketAt-other.lastPacketAt < arrivalMemory && !other.frames.clock.catchUp.lasts(s.lastPacketAt) && !lateByItself(other) {
				// A queue delays pictures at least as much. Sound that is later by itself has lost samples in a stall.
				if sound = e.lag(other); !e.awaitsTime(s.lastPacketAt, other) {
					slip = other.frames.clock.rise() - c.rise()
				}
			}
		}
		believed := lag
		if e.stampsEarly(s) {
			believed = min(lag, sound+c.encoder.allowed())
		}
		c.doubted = lag - max(believed, sound, sound+slip)
	}
	c.last = max(c.last, c.arrival(timestamp)-lag+c.doubted)
	return c.last
}

// lateByItself reports whether a sound is a program's steady one. If that is late, it was written late, which says nothing of the camera.
func lateByItself(sound *incoming) bool {
	c := &sound.frames.clock
	return sound.frames.path.least.known && !c.slips.known && c.said != nil && c.said().SteadySound
}

// stampsEarly reports whether Chromium may have estimated a camera's timestamps. It alone sends video-timing, or capture times with its sound.
func (e *Endpoint) stampsEarly(s *incoming) bool {
	return !s.frames.clock.exact && slices.ContainsFunc(e.streams, func(other *incoming) bool {
		return sharesClock(s, other) && (other.frames.clock.encoder.timed || other.frames.clock.slips.known)
	})
}

// correction reports a camera's leap once it is sure, and a likely one with each frame until then. It takes off what the sound has shared of it.
func (e *Endpoint) correction(s *incoming, timestamp uint32) Correction {
	c := &s.frames.clock
	leap, provisional := c.leap, c.leap.by == 0
	dated := c.last - leap.by // as the frames before it were
	if rise := c.level.value() - c.transit.value() - max(0, c.encoder.latest-c.wasAllowed); provisional && c.steady && rise > leastLeap && rise < mostLeap {
		leap.by, leap.noticed, leap.after = rise, s.lastPacketAt, c.quick
	}
	if leap.by == 0 || s.name.Track != track.Camera || !e.stampsEarly(s) {
		return Correction{}
	}
	c.leap.by = 0
	by := leap.by
	for _, other := range e.streams {
		if !other.video && sharesClock(s, other) {
			sound := &other.frames.clock
			if by -= sound.rise(); leap.noticed-sound.leap.noticed < arrivalMemory {
				by -= sound.leap.by
			}
		}
	}
	if path := &s.frames.path; provisional { // in a pause, the sound takes seconds to show a queue
		by = min(by, leap.by-(path.level.value()-path.usual.value()))
	}
	if by <= leastLeap {
		return Correction{}
	}
	return Correction{Since: dated - (c.elapsedAt(timestamp) - leap.after), By: by, Provisional: provisional}
}

// arrival is when a frame would have come, had it been as quick as the quickest of late.
func (c *captureClock) arrival(timestamp uint32) time.Duration {
	return c.transit.value() + c.elapsedAt(timestamp)
}

func (c *captureClock) elapsedAt(timestamp uint32) time.Duration {
	return c.elapsed + c.since(timestamp, c.timestamp) + c.slips.at(timestamp) - c.slips.at(c.timestamp-1)
}

// reportedOrigin is the last report's time, less its elapsed.
func (c *captureClock) reportedOrigin() time.Duration {
	return wire.FromNTP(c.report.NTP) - c.elapsedAt(c.report.Timestamp)
}

// reportedTransit is when the last report's instant would have come, less its time by the publisher's clock.
func (c *captureClock) reportedTransit() time.Duration {
	origin := c.reportedOrigin()
	return c.transit.value() - origin - c.slips.missedBy(origin)
}

// leastOffset goes by the quickest packet if every report was slower, as the first few may be. Frames would else be dated after they came.
// A program's sound is left out, since a report that it makes in a stall has that effect too.
func (c *captureClock) leastOffset() time.Duration {
	if c.rate != 0 && !c.slips.mute.stamped {
		if sooner := c.offset.value() - c.reportedTransit(); sooner > 0 && sooner < plausibleLag {
			return c.offset.value() - sooner
		}
	}
	return c.offset.value()
}

func sharesClock(s, other *incoming) bool {
	return other.frames != nil && other.frames.publisher == s.frames.publisher
}

// lag is reportedLag, or zero if that cannot be true.
func (e *Endpoint) lag(s *incoming) time.Duration {
	lag := e.reportedLag(s)
	if lag.Abs() < plausibleLag && (lag > 0 || !s.frames.clock.slips.mute.stamped) {
		return lag
	}
	return 0
}

// reportedLag is how much earlier than their arrival a stream's reports put its frames, or zero if that is not known.
func (e *Endpoint) reportedLag(s *incoming) time.Duration {
	c := &s.frames.clock
	if !c.offset.known || c.rate == 0 {
		return 0
	}
	offset := c.offset.value()
	for _, other := range e.streams {
		if sharesClock(s, other) {
			if theirs := &other.frames.clock; theirs.offset.known && c.offset.began-theirs.offset.began <= reportMemory {
				offset = min(offset, theirs.leastOffset())
			}
		}
	}
	return c.reportedTransit() - offset
}

// least is the least sample of the last one or two periods. All streams' periods begin together, so that a queue shows in them at once.
type least struct {
	known             bool
	began             time.Duration
	present, previous time.Duration
}

func (l *least) add(now, sample, period time.Duration) {
	switch began := now - now%period; {
	case !l.known || began >= l.began+2*period:
		*l = least{true, began, sample, sample}
	case began > l.began:
		*l = least{true, began, sample, l.present}
	default:
		l.present = min(l.present, sample)
	}
}

func (l *least) value() time.Duration { return min(l.present, l.previous) }

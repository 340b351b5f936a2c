package bwe

import (
	"cmp"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// journal/uplink.md has the measurements behind these.
const (
	// MinPublish is the least that a publisher is told to send.
	MinPublish = 150 * unit.Kbps
	// MaxPublish is the most: the service's 1.5 Mbit/s with its audio and 15% of resends, twice over.
	MaxPublish = 4 * unit.Mbps
	// PublisherPace is how much faster than its limit a browser sends a large frame.
	PublisherPace = 2.5

	// uplinkFill is the part of an uplink that its publisher is asked to fill. The rest drains what a large frame leaves.
	uplinkFill = 0.92
	// ample is the estimate of a link that has shown no limit.
	ample = MaxPublish / uplinkFill
	// usualBeside stands in for audio and feedback until they have been measured.
	usualBeside = 100 * unit.Kbps

	// uplinkQueue is the queue that shows an uplink to be too small. A keyframe
	// with resends behind it makes half of that on an ample link.
	uplinkQueue = 60 * ms
	// standingSpan is longer than any jitter holds up every packet.
	standingSpan = 100 * ms
	// provingQueue shows that the rate which trains of packets have measured is a limit.
	provingQueue = 25 * ms
	// queueHolds is how long a queue is believed with no video to show it: a few frames of the slowest camera.
	queueHolds = 300 * ms
	// returnTime is how soon the estimate is back at that rate once a queue has gone.
	returnTime = 500 * ms
	// creep is its growth a second above that rate, which jitter can make too low. On a link
	// that is full, it builds provingQueue so slowly that nothing overflows.
	creep = 0.02
)

// Uplink estimates a publisher's uplink from the send times in its packets.
// The relay steers by REMB and sends no arrival reports, because a browser that
// sees its own loss takes it for congestion.
type Uplink struct {
	controller
	standing minimum
	fall     fall
	draining bool          // the queue of a fall has yet to go
	lead     time.Duration // roughly, of the publisher's clock
	fullAt   time.Duration // the last arrival that had waited for uplinkQueue
	trains   trainMeter
	policer  policer
	trial    trial
	ceiling  ceiling
	lateness lateness
	link     unit.Rate // as the trains or a policer showed it at the last Upkeep, or zero
	received meter.Rate
	beside   meter.Rate // audio and feedback

	untimed int           // bytes since the last packet with a send time
	timedAt time.Duration // its arrival
}

// NewUplink returns one that has found no limit.
func NewUplink(changes *Changes) Uplink {
	return Uplink{controller: controller{estimate: ample, tolerated: uplinkQueue, changes: changes}}
}

// Inherit starts from the Estimate that another relay had found.
func (u *Uplink) Inherit(now time.Duration, estimate unit.Rate) {
	u.limit(now, estimate/uplinkFill, byInheritance)
	u.updatedAt = now
}

// Estimate is the most that the publisher should send.
func (u *Uplink) Estimate() unit.Rate {
	if u.pace() >= ample {
		return MaxPublish
	}
	return max(u.pace()*uplinkFill, MinPublish)
}

// Link is the link's own rate, or one that nothing fills while that is unknown.
func (u *Uplink) Link() unit.Rate { return cmp.Or(u.link, 10*MaxPublish) }

// Proven is the rate of a link that a queue has shown to be limited, or zero. Jitter alone can make Link look low.
func (u *Uplink) Proven() unit.Rate {
	if u.Estimate() == MaxPublish {
		return 0
	}
	return max(u.link, u.Estimate())
}

// Queue is the wait at the link's bottleneck.
func (u *Uplink) Queue() time.Duration { return u.delay.queue }

// LastWait is how long the newest packet waited there, jitter included.
func (u *Uplink) LastWait() time.Duration { return u.delay.last }

// WasFullSince reports whether a packet has waited so long that those sent behind it were probably lost to the queue.
// One burst can do that, before any queue has lasted.
func (u *Uplink) WasFullSince(at time.Duration) bool { return u.fullAt != 0 && u.fullAt >= at }

// Fallen reports whether the link has just shrunk to under half of its rate.
func (u *Uplink) Fallen(now time.Duration) bool { return u.fall.recent(now) }

// Overflows reports a lasting queue of that length.
func (u *Uplink) Overflows() bool { return u.delay.queue > uplinkQueue }

// ForVideo is the Estimate less the audio and the feedback, which a browser sends on top of its limit. It takes its
// resends out of the limit, but they come in bursts, so a link with this loss gets as much room again.
func (u *Uplink) ForVideo(loss float64) unit.Rate {
	if u.Estimate() == MaxPublish { // No limit is known.
		return MaxPublish
	}
	beside := u.beside.Rate()
	if u.beside.Rolled() < meter.Spans/2 {
		beside = usualBeside
	}
	if u.draining { // What was encoded for the old rate leaves at PublisherPace times the limit.
		return max((u.Estimate()-beside)/PublisherPace, MinPublish)
	}
	return max(u.Estimate().Times(1-min(loss, meter.WorstChance))-beside, MinPublish)
}

// OnBeside takes the size on the link of any audio packet.
func (u *Uplink) OnBeside(size int) { u.beside.Add(size) }

// OnFeedback takes that of an RTCP packet. It counts in the link's rate, or ForVideo would leave room for it twice.
func (u *Uplink) OnFeedback(size int) {
	const mostUntimed = 2000 // More has had no video near enough to be measured with it.
	if u.beside.Add(size); u.untimed < mostUntimed {
		u.untimed += size
	}
}

// OnUntimed takes the size on the link of an audio packet, which has no send time.
func (u *Uplink) OnUntimed(now time.Duration, size int) {
	if now-u.timedAt > longestOnWire { // No video is near enough to be measured with it.
		u.untimed = 0
	}
	u.untimed += size
	u.received.Add(size)
}

// OnPacket takes a packet's arrival, its abs-send-time and its size on the link.
func (u *Uplink) OnPacket(now time.Duration, absSendTime uint32, size int) {
	// The send time wraps every 64 s, so only the arrival can place it after a mute.
	sent := wire.ExtendAbsSendTime(now+u.lead, absSendTime)
	u.lead = sent - now
	if u.delay.spread && u.overtaken(sent, now) {
		u.received.Add(size)
		u.untimed += size
		return
	}
	carried := size + u.untimed // since the last
	u.untimed, u.timedAt = 0, now
	u.delay.add(sent, now, carried, true)
	u.sampler.addWait(&u.delay)
	// On a thin link, one packet's own time on the wire passes for jitter, and would hide a full queue.
	u.delay.queue = max(u.delay.queue, u.standing.add(sent, u.delay.least, standingSpan))
	if u.delay.last > uplinkQueue {
		u.fullAt = now
	}
	u.received.Add(size)
	u.trains.add(sent, now, u.delay.last, carried)
}

// Upkeep judges the queue.
func (u *Uplink) Upkeep(now, rtt time.Duration) {
	u.beside.Roll()
	u.delay.motion.lapse(now + u.lead)
	if u.received.Roll(); u.received.Rate() == 0 || now-u.timedAt > queueHolds { // What was last seen of the link no longer holds.
		u.delay.queue = 0
	}
	var unqueued unit.Rate
	if u.clear() && !u.WasFullSince(now-aftermath) {
		unqueued = u.received.Rate()
	}
	u.trains.lapse(now, unqueued)
	u.link = u.policer.under(u.trains.rate(now))
	u.tolerated = u.tolerance()
	switch elapsed := u.observe(now); {
	case u.congested:
		delivered, measured := u.delay.busy.carries(u.received.Rate())
		u.followQueue(now, rtt, min(delivered, u.estimate), 0, measured)
	case (u.delay.queue > provingQueue || u.WasFullSince(now-elapsed)) && u.estimate > u.Link():
		u.limit(now, u.link, byLinkRate)
	case u.clear():
		u.set(min(u.grown(now, elapsed), ample), byGrowth)
	}
	// TCP loses nothing, and has its ceiling.
	u.draining = u.fall.observe(now, u.estimate, u.received.Rate(), u.congested || u.ceiling.applies) || u.draining && u.congested
	if u.delay.spread && now-u.timedAt <= queueHolds {
		u.capOverfill(now)
	}
	u.trains.fallen = u.fall.down()
	if now-u.timedAt <= queueHolds {
		u.set(u.underCeiling(now), byCeiling)
	}
}

// grown is the estimate after a time with no queue.
func (u *Uplink) grown(now, elapsed time.Duration) unit.Rate {
	switch {
	case u.link == 0:
		return u.estimate + u.regrowth(now).Times(elapsed.Seconds())
	case u.estimate < u.link:
		return min(u.estimate+u.link.Times(float64(elapsed)/float64(returnTime)), u.link)
	}
	return u.estimate.Times(1 + creep*elapsed.Seconds())
}

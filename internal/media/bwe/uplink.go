package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// MinPublish is the least that a publisher is told to send.
	MinPublish = 150 * unit.Kbps
	// MaxPublish is the most: the service's 1.5 Mbit/s with its audio and 15% of resends, twice over.
	MaxPublish = 4 * unit.Mbps

	// uplinkQueue is the queue that shows an uplink to be too small. A keyframe
	// with resends behind it makes half of that on an ample link.
	uplinkQueue = 60 * ms
	// standingSpan is longer than any jitter holds up every packet.
	standingSpan = 100 * ms
)

// Uplink estimates a publisher's uplink from the send times in its packets.
// The relay steers by REMB and sends no arrival reports, because a browser that
// sees its own loss takes it for congestion.
type Uplink struct {
	controller
	standing         minimum
	lead             time.Duration // roughly, of the publisher's clock
	received, resent meter.Rate
}

// NewUplink returns one that has found no limit.
func NewUplink() Uplink {
	return Uplink{controller: controller{estimate: MaxPublish / FillShare, tolerated: uplinkQueue}}
}

// Inherit starts from the Estimate that another relay had found.
func (u *Uplink) Inherit(now time.Duration, estimate unit.Rate) {
	u.limit(now, estimate/FillShare)
	u.updatedAt = now
}

// Estimate is the most that the publisher should send.
func (u *Uplink) Estimate() unit.Rate { return min(max(u.pace()*FillShare, MinPublish), MaxPublish) }

// ForMedia is the Estimate less the resends, which a browser sends on top of its limit.
func (u *Uplink) ForMedia() unit.Rate {
	if u.Estimate() == MaxPublish { // No limit is known, and a first keyframe's resends would seem to use it all.
		return MaxPublish
	}
	return max(u.Estimate()-u.resent.Rate(), MinPublish)
}

// OnResent takes the size of a packet that OnPacket also gets.
func (u *Uplink) OnResent(size int) { u.resent.Add(size) }

// OnPacket takes a packet's arrival, its abs-send-time and its size on the link.
func (u *Uplink) OnPacket(now time.Duration, absSendTime uint32, size int) {
	// The send time wraps every 64 s, so only the arrival can place it after a mute.
	sent := wire.ExtendAbsSendTime(now+u.lead, absSendTime)
	u.lead = sent - now
	u.delay.add(sent, now, size, true)
	// On a thin link, one packet's own time on the wire passes for jitter, and would hide a full queue.
	u.delay.queue = max(u.delay.queue, u.standing.add(sent, u.delay.least, standingSpan))
	u.received.Add(size)
}

// Congested reports a queue that resends would only lengthen.
func (u *Uplink) Congested() bool { return u.congested && u.delay.queue > 2*uplinkQueue }

// Upkeep judges the queue.
func (u *Uplink) Upkeep(now, rtt time.Duration) {
	u.resent.Roll()
	if u.received.Roll(); u.received.Rate() == 0 { // What was last seen of a muted publisher's link no longer holds.
		u.delay.queue = 0
	}
	switch elapsed := u.observe(now); {
	case u.congested:
		delivered, measured := u.delay.busy.carries(u.received.Rate())
		u.followQueue(now, rtt, min(delivered, u.estimate), 0, measured)
	case u.clear():
		u.estimate = min(u.estimate+u.regrowth(now).Times(elapsed.Seconds()), MaxPublish/FillShare)
	}
}

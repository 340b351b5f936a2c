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
	// uplinkBackoff leaves room to drain the queue, and for packet headers.
	uplinkBackoff = 0.85
	// uplinkGrowth, each upkeep, is 10% a second: a little faster than a browser follows.
	uplinkGrowth = 1.01
	// policedLoss is more than any link in service loses by chance for a whole
	// policedFor, so it means that something drops what exceeds a rate.
	policedLoss = 0.35
	policedFor  = 2 * time.Second
)

// Uplink estimates a publisher's uplink from the send times in its packets.
// The relay steers by REMB and sends no arrival reports, because a browser that
// sees its own loss takes it for congestion.
type Uplink struct {
	estimate   unit.Rate
	delay      delayMeter
	lead       time.Duration // roughly, of the publisher's clock
	received   meter.Rate
	lastQueue  time.Duration
	lossySince time.Duration
}

// NewUplink returns one that has found no limit.
func NewUplink() Uplink { return Uplink{estimate: MaxPublish} }

// Estimate is the most that the publisher should send.
func (u *Uplink) Estimate() unit.Rate { return u.estimate }

// OnPacket takes a packet's arrival, its abs-send-time and its size on the link.
func (u *Uplink) OnPacket(now time.Duration, absSendTime uint32, size int) {
	// The send time wraps every 64 s, so only the arrival can place it after a mute.
	sent := wire.ExtendAbsSendTime(now+u.lead, absSendTime)
	u.lead = sent - now
	u.delay.add(sent, now, size, true)
	u.received.Add(size)
}

// Congested reports a queue that resends would only lengthen.
func (u *Uplink) Congested() bool { return u.lastQueue > 2*uplinkQueue }

// Upkeep takes the loss of about the last second.
func (u *Uplink) Upkeep(now time.Duration, loss float64) {
	u.received.Roll()
	queue := u.delay.queue
	if u.received.Rate() == 0 { // What was last seen of a muted publisher's link no longer holds.
		queue, loss = 0, 0
	}
	if loss < policedLoss {
		u.lossySince = now
	}
	delivered, measured := u.delay.busy.carries(u.received.Rate())
	switch {
	case (min(queue, u.lastQueue) > uplinkQueue || queue > 2*uplinkQueue) && measured:
		u.estimate = min(u.estimate, delivered*uplinkBackoff)
	case now-u.lossySince > policedFor:
		u.estimate, u.lossySince = min(u.estimate, u.received.Rate()*uplinkBackoff), now
	case queue < uplinkQueue/2:
		u.estimate *= uplinkGrowth
	}
	u.estimate = min(max(u.estimate, MinPublish), MaxPublish)
	u.lastQueue = queue
}

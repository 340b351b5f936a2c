package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// The limits of what a publisher is told to send. The highest leaves room for
	// the service's 1.5 Mbit/s with its audio and 15% of resends, twice over.
	minPublishLimit = 150 * kbps
	maxPublishLimit = 4 * mbps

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

// steering estimates a publisher's uplink from the send times in its packets.
// The relay steers by REMB and sends no arrival reports, because a browser that
// sees its own loss takes it for congestion.
type steering struct {
	estimate   rate
	delay      delayMeter
	lead       time.Duration // roughly, of the publisher's clock
	received   meter
	lastQueue  time.Duration
	lossySince time.Duration
}

func (s *steering) init() { s.estimate = maxPublishLimit }

func (s *steering) onPacket(now time.Duration, absSendTime uint32, size int) {
	// The send time wraps every 64 s, so only the arrival can place it after a mute.
	sent := wire.ExtendAbsSendTime(now+s.lead, absSendTime)
	s.lead = sent - now
	s.delay.add(sent, now, size, true)
	s.received.add(size)
}

func (s *steering) congested() bool { return s.lastQueue > 2*uplinkQueue }

func (s *steering) update(now time.Duration, loss float64) {
	s.received.roll()
	queue := s.delay.queue
	if s.received.rate == 0 { // What was last seen of a muted publisher's link no longer holds.
		queue, loss = 0, 0
	}
	if loss < policedLoss {
		s.lossySince = now
	}
	delivered, measured := s.delay.busy.carries(s.received.rate)
	switch {
	case (min(queue, s.lastQueue) > uplinkQueue || queue > 2*uplinkQueue) && measured:
		if queue > s.lastQueue-busyAbove { // A queue that drains needs no further cut.
			s.estimate = min(s.estimate, delivered*uplinkBackoff)
		}
	case now-s.lossySince > policedFor:
		s.estimate, s.lossySince = min(s.estimate, s.received.rate*uplinkBackoff), now
	case queue < uplinkQueue/2:
		s.estimate *= uplinkGrowth
	}
	s.estimate = min(max(s.estimate, minPublishLimit), maxPublishLimit)
	s.lastQueue = queue
}

// limit is the most that the publisher should send: what its uplink carries, and
// what the better half of its viewers can take. So one weak student does not
// spoil the picture for a class.
func (u *uplink) limit() rate {
	if u.video != nil && u.video.withheld {
		return minPublishLimit
	}
	if u.video == nil || len(u.video.subscriptions) == 0 {
		return u.steering.estimate
	}
	shares := make([]rate, 0, 8) // a full class stays on the stack
	for _, sub := range u.video.subscriptions {
		shares = append(shares, sub.share)
	}
	slices.Sort(shares)
	return min(u.steering.estimate, max(shares[len(shares)/2], minPublishLimit))
}

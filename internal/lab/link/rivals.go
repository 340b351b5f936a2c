package link

import "time"

// rival is other traffic in a link's queue, in packets of mtu bytes. Its times
// are in measured time.
type rival interface {
	// next is when it sends its next packet, or Never.
	next() time.Duration
	// sent gives that packet's fate.
	sent(at, left time.Duration, delivered bool)
}

// crossTraffic sends at a fixed rate, whatever happens to it.
type crossTraffic struct {
	rest     span
	interval time.Duration
}

func (c *crossTraffic) next() time.Duration {
	if c.rest.from >= c.rest.to {
		return Never
	}
	return c.rest.from
}

func (c *crossTraffic) sent(_, _ time.Duration, _ bool) { c.rest.from += c.interval }

// competingFlow is a bulk download. The link's random loss spares it, which makes it the harder rival.
type competingFlow struct {
	runs      span
	rtt       time.Duration
	control   control
	now       time.Duration
	sentAt    time.Duration
	inFlight  DelayLine[flowPacket] // due when the sender learns each one's fate
	confirmed int                   // packets
	delivered uint64                // bytes
}

type flowPacket struct {
	sentAt          time.Duration
	delivered       bool
	deliveredBefore int // confirmed at its send
}

func (f *competingFlow) next() time.Duration {
	for {
		window, gap := f.control.allows(f.now)
		// A flow that paces must first learn what it would have by then.
		if at := max(f.now, f.sentAt+gap); f.inFlight.Len() < window && (gap == 0 || at <= f.inFlight.Next()) {
			if f.now = at; at >= f.runs.to {
				return Never
			}
			return at
		}
		packet, at, _ := f.inFlight.Pop(Never)
		if f.now = at; packet.delivered {
			f.confirmed++
		}
		f.control.learn(f.now, packet, f.confirmed, f.inFlight.Len())
	}
}

func (f *competingFlow) sent(at, left time.Duration, delivered bool) {
	f.inFlight.Push(left+f.rtt, flowPacket{at, delivered, f.confirmed})
	if f.sentAt = at; delivered {
		f.delivered += mtu
	}
}

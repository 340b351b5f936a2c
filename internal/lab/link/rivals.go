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

const (
	initialWindow = 10
	minWindow     = 2
	// maxWindow is a receive window of 6 MB, Linux's default limit.
	maxWindow = 4096
)

// competingFlow is a bulk download with Reno's congestion control: it grows
// until the queue drops a packet, then halves. The link's random loss spares it,
// which makes it the harder rival.
type competingFlow struct {
	runs      span
	rtt       time.Duration
	now       time.Duration
	window    float64
	slowStart bool
	halvedAt  time.Duration
	inFlight  DelayLine[flowPacket] // due when the sender learns each one's fate
	delivered uint64                // bytes
}

type flowPacket struct {
	sentAt    time.Duration
	delivered bool
}

func newCompetingFlow(runs span, rtt time.Duration) *competingFlow {
	return &competingFlow{runs: runs, rtt: rtt, now: runs.from, window: initialWindow, slowStart: true, halvedAt: -1}
}

func (f *competingFlow) next() time.Duration {
	for f.inFlight.Len() >= int(f.window) {
		var packet flowPacket
		packet, f.now, _ = f.inFlight.Pop(Never)
		switch {
		case !packet.delivered && packet.sentAt > f.halvedAt:
			f.window, f.slowStart, f.halvedAt = max(minWindow, f.window/2), false, f.now
		case packet.delivered && f.slowStart:
			f.window = min(maxWindow, f.window+1)
		case packet.delivered:
			f.window = min(maxWindow, f.window+1/f.window)
		}
	}
	if f.now >= f.runs.to {
		return Never
	}
	return f.now
}

func (f *competingFlow) sent(at, left time.Duration, delivered bool) {
	f.inFlight.Push(left+f.rtt, flowPacket{at, delivered})
	if delivered {
		f.delivered += mtu
	}
}

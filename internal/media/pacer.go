package media

import "time"

// pacer spaces out everything that is sent to one subscriber.
type pacer struct {
	rate   rate
	credit allowance
	// limited says that it has held something back since the last report.
	limited bool
	// rush is the bytes that left lately, fading; see dropMeter.
	rush float64
}

const (
	// maxDebt bounds how long audio and requests, which do not wait, can hold up the rest.
	maxDebt = 100 * ms
	// rushFade is the share of the pace at which the rush fades.
	rushFade = 0.6
	// rushedAbove is about two packets.
	rushedAbove = 2000
)

// burstAfter is the burst of a tick that came so long after the last. A busy relay's
// ticks stretch, and each packet then costs it less, so it keeps up if the bursts
// stretch too. Past overloadedAfter it cannot: the smallest burst then sheds load,
// before the socket overflows and the repairs of that add more.
func burstAfter(gap time.Duration) time.Duration {
	const longestBurst, overloadedAfter = 12 * ms, 25 * ms
	if gap > overloadedAfter {
		return TickInterval
	}
	return min(max(gap, TickInterval), longestBurst)
}

// refill earns the credit for the time since the last call, up to one burst.
func (p *pacer) refill(now time.Duration, pace rate, burst time.Duration) {
	p.rush = max(0, p.rush-rushFade*p.rate.bytesIn(now-p.credit.at))
	p.rate = pace
	p.credit.refill(now, pace.bytesIn(time.Second), pace.bytesIn(burst))
	p.credit.left = max(p.credit.left, -pace.bytesIn(maxDebt)-rushedAbove)
}

// open reports whether a packet may leave now. Ask only with a packet to send.
func (p *pacer) open() bool {
	if p.credit.left > 0 {
		return true
	}
	p.limited = true
	return false
}

func (p *pacer) charge(linkBytes int) {
	p.credit.left -= float64(linkBytes)
	p.rush += float64(linkBytes)
}

func (p *pacer) rushed() bool { return p.rush > rushedAbove }

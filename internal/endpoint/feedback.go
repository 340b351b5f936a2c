package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	feedbackInterval = 62 * time.Millisecond

	// keptArrivals is how far back a packet that was overtaken can still be reported.
	keptArrivals = 128
	// mostArrivals bounds the unreported numbers; the oldest are given up.
	mostArrivals = 1 << 15
)

// arrivals holds arrival times by transport number, zero for a packet not received.
type arrivals struct {
	base     int64 // the number of times[0]
	times    []time.Duration
	reported int // how many of times
	media    uint32
	count    uint8
}

func (a *arrivals) add(now time.Duration, seq uint16, ssrc uint32) {
	a.media = ssrc
	if len(a.times) == 0 {
		a.base = int64(seq)
	}
	i := int(wire.Extend(a.base+int64(len(a.times)), seq) - a.base)
	if i < 0 {
		return
	}
	for len(a.times) <= i {
		a.times = append(a.times, 0)
	}
	if a.times[i] == 0 {
		// Like Chromium, report again from an overtaken packet on.
		a.times[i], a.reported = now, min(a.reported, i)
	}
	if len(a.times) > mostArrivals+keptArrivals {
		a.keepLast(mostArrivals)
	}
}

func (a *arrivals) keepLast(n int) {
	drop := max(0, len(a.times)-n)
	a.times = a.times[:copy(a.times, a.times[drop:])]
	a.base, a.reported = a.base+int64(drop), max(0, a.reported-drop)
}

func (e *Endpoint) sendFeedback() {
	a := &e.arrivals
	for a.reported < len(a.times) {
		packet, covered := wire.AppendArrivalReport(e.scratch[:0], wire.ArrivalReport{
			Sender: e.ssrc(), Media: a.media, Count: a.count,
			Base: uint16(a.base + int64(a.reported)), Arrivals: a.times[a.reported:],
		})
		a.reported += covered
		a.count++
		e.config.Output.SendRTCP(packet)
	}
	if len(a.times) > 2*keptArrivals {
		a.keepLast(keptArrivals)
	}
}

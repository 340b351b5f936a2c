package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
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
	asked    bool // by the last packet. Chromium's timer then sends no report.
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

// noteArrival takes the relay's element off a packet.
func (e *Endpoint) noteArrival(now time.Duration, packet []byte, h wire.RTP) ([]byte, wire.RTP) {
	extensions, ok := wire.ParseExtensions(packet[:h.HeaderSize])
	request, reports := extensions.Request, !e.config.Quirks.NoFeedback
	switch {
	case ok && extensions.HasTransportSeq:
		if e.arrivals.asked = false; reports {
			e.arrivals.add(now, extensions.TransportSeq, h.SSRC)
		}
		return wire.RemoveTransportSeq(packet, h)
	case ok && request.Count > 0 && e.config.ReportsOnRequest:
		if e.arrivals.asked = true; reports {
			e.arrivals.add(now, request.Seq, h.SSRC)
			e.answer(request)
		}
		return wire.RemoveReportRequest(packet, h)
	}
	return packet, h
}

// answer reports on the numbers that are asked for, and forgets those before them, as Chromium does.
func (e *Endpoint) answer(request wire.ReportRequest) {
	a := &e.arrivals
	end := int(wire.Extend(a.base+int64(len(a.times)), request.Seq)-a.base) + 1
	if end <= 0 {
		return
	}
	first := max(0, end-int(request.Count))
	e.sendReport(first, end)
	a.keepLast(len(a.times) - first)
}

// sendReport returns how many of the arrivals from first up to end it has covered.
func (e *Endpoint) sendReport(first, end int) int {
	a := &e.arrivals
	packet, covered := wire.AppendArrivalReport(e.scratch[:0], wire.ArrivalReport{
		Sender: e.ssrc(), Media: a.media, Count: a.count, Base: uint16(a.base + int64(first)), Arrivals: a.times[first:end],
	})
	a.count++
	e.config.Output.SendRTCP(packet)
	return covered
}

func (e *Endpoint) sendFeedback() {
	a := &e.arrivals
	for !a.asked && a.reported < len(a.times) {
		a.reported += e.sendReport(a.reported, len(a.times))
	}
	if len(a.times) > 2*keptArrivals {
		a.keepLast(keptArrivals)
	}
}

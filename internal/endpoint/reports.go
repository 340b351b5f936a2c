package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	reportInterval      = time.Second
	audioReportInterval = 5 * time.Second

	// rttMemory is how long Chromium goes by its highest round-trip sample.
	rttMemory = 1500 * time.Millisecond
)

// reception is what a receiver report says of one stream.
type reception struct {
	first, received            int64
	expectedThen, receivedThen int64 // at the last report

	jitter, transit int32 // in timestamp units; jitter is scaled by 16

	senderNTP      uint64
	senderReportAt time.Duration
}

// onArrival follows the interarrival jitter of RFC 3550.
func (r *reception) onArrival(now time.Duration, timestamp uint32, clockRate int64) {
	transit := int32(wire.Ticks(now, clockRate) - timestamp)
	if change := transit - r.transit; r.received > 0 {
		r.jitter += max(change, -change) - (r.jitter+8)>>4
	}
	r.transit = transit
	r.received++
}

func (r *reception) report(now time.Duration, ssrc uint32, highest int64) wire.Reception {
	expected := highest - r.first + 1
	block := wire.Reception{
		SSRC: ssrc, TotalLost: uint32(max(0, expected-r.received)),
		HighestSeq: uint32(highest - firstCycle), Jitter: uint32(r.jitter >> 4),
	}
	if lately := expected - r.expectedThen; lately > 0 {
		block.FractionLost = uint8(max(0, lately-(r.received-r.receivedThen)) * 255 / lately)
	}
	r.expectedThen, r.receivedThen = expected, r.received
	if r.senderReportAt != 0 {
		block.Echo = wire.NewEcho(r.senderNTP, now-r.senderReportAt)
	}
	return block
}

func (e *Endpoint) sendReceiverReport(now time.Duration) {
	var space [31]wire.Reception
	blocks := space[:0]
	for _, s := range e.streams {
		if s.highest != 0 && len(blocks) < len(space) {
			blocks = append(blocks, s.reception.report(now, s.ssrc, s.highest))
		}
	}
	report := wire.AppendReceiverReport(e.scratch[:0], e.ssrc(), blocks)
	e.config.Output.SendRTCP(wire.AppendReferenceTime(report, e.ssrc(), wire.NTP(now)))
}

func (e *Endpoint) sendSenderReport(now time.Duration, o *outgoing, interval time.Duration) {
	if o.packets == 0 || now < o.reportDue {
		return
	}
	o.reportDue = now + e.around(interval)
	e.config.Output.SendRTCP(wire.AppendSenderReport(e.scratch[:0], wire.SenderReport{
		SSRC: o.ssrc, NTP: wire.NTP(now), Timestamp: o.lastTimestamp + wire.Ticks(now-o.lastWritten, o.clockRate),
		Packets: o.packets, Octets: o.octets,
	}))
}

func (e *Endpoint) onReport(now time.Duration, p wire.RTCP) {
	if s := e.stream(p.Sender()); s != nil && p.Kind == wire.KindSenderReport {
		s.reception.senderNTP, s.reception.senderReportAt = p.SenderReport().NTP, now
	}
	for block := range p.Receptions {
		if block.SSRC == e.video.ssrc {
			e.rate.onLoss(now, e.stats.RTT, float64(block.FractionLost)/256)
		}
		if block.SSRC == e.video.ssrc || block.SSRC == e.audio.ssrc {
			e.onEcho(now, block.Echo)
		}
	}
}

func (e *Endpoint) onEcho(now time.Duration, echo wire.Echo) {
	if rtt, ok := echo.RoundTrip(wire.NTP(now)); ok && (rtt >= e.stats.RTT || now-e.rttAt > rttMemory) {
		e.stats.RTT, e.rttAt = max(rtt, time.Millisecond), now
	}
}

package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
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

	jitter jitter

	senderNTP      uint64
	senderReportAt time.Duration
}

// jitter follows a stream's interarrival jitter (RFC 3550, 6.4.1).
type jitter struct {
	sixteenths, transit int32
	started             bool
}

// add takes a packet that did not come as RTX: its arrival, in ticks, and its timestamp.
func (j *jitter) add(arrival, timestamp uint32) {
	const largest = 1 << 26 // a leap of the timestamps must not overflow the sum
	transit := int32(arrival - timestamp)
	if change := int64(transit - j.transit); j.started {
		j.sixteenths += int32(min(max(change, -change), largest)) - (j.sixteenths+8)>>4
	}
	j.transit, j.started = transit, true
}

func (j *jitter) ticks() uint32 { return uint32(j.sixteenths >> 4) }

func (r *reception) report(now time.Duration, ssrc uint32, highest int64) wire.Reception {
	expected := highest - r.first + 1
	lately := expected - r.expectedThen
	block := wire.Reception{
		SSRC: ssrc, TotalLost: uint32(max(0, expected-r.received)),
		HighestSeq: uint32(highest - firstCycle), Jitter: r.jitter.ticks(),
		FractionLost: wire.FractionLost(lately-(r.received-r.receivedThen), lately),
	}
	r.expectedThen, r.receivedThen = expected, r.received
	if r.senderReportAt != 0 {
		block.Echo = wire.NewEcho(r.senderNTP, now-r.senderReportAt)
	}
	return block
}

func (e *Endpoint) sendReceiverReport(now time.Duration) {
	var space [wire.MaxReceptions]wire.Reception
	blocks := space[:0]
	for _, s := range e.streams {
		if s.highest != 0 && len(blocks) < len(space) {
			blocks = append(blocks, s.reception.report(now, s.ssrc, s.highest))
		}
	}
	report := wire.AppendName(wire.AppendReceiverReport(e.scratch[:0], e.ssrc(), blocks), e.ssrc(), e.name)
	e.config.Output.SendRTCP(wire.AppendReferenceTime(report, e.ssrc(), wire.NTP(now)))
}

func (e *Endpoint) sendSenderReport(now time.Duration, o *outgoing) {
	if o.packets == 0 || now < o.reportDue && !e.reportIsStale(o) {
		return
	}
	interval := audioReportInterval
	if o.video() && e.config.Browser && now-o.lastWritten > reportInterval {
		interval = reportInterval
	} else if o.video() {
		interval = e.rate.reportInterval()
	}
	o.reportDue = now + e.around(interval)
	o.reported = instant{o.timestampAt(now), now}
	report := wire.AppendSenderReport(e.scratch[:0], wire.SenderReport{
		SSRC: o.SSRC, NTP: wire.NTP(now), Timestamp: o.reported.timestamp,
		Packets: o.packets, Octets: o.octets,
	})
	e.config.Output.SendRTCP(wire.AppendName(report, o.SSRC, e.name))
}

// reportIsStale reports whether a stream's timestamps have parted from the last report, as a program's sound does in a mute or a stall.
func (e *Endpoint) reportIsStale(o *outgoing) bool {
	const leastChange = 20 * time.Millisecond
	change := time.Duration(int32(o.timestampAt(o.reported.at)-o.reported.timestamp)) * time.Second / time.Duration(o.codec.ClockRate)
	return change.Abs() > leastChange && !o.video() && !e.config.Browser
}

// overtakesBy is the most that a packet comes before a report that left earlier.
const overtakesBy = 100 * time.Millisecond

func (e *Endpoint) onReport(now time.Duration, p wire.RTCP) {
	if s := e.stream(p.Sender()); s != nil && p.Kind == wire.KindSenderReport {
		sent := p.SenderReport().Packets
		s.unheard = s.unheard || int32(sent-s.reported) > 0 && s.lastPacketAt+overtakesBy < s.reception.senderReportAt
		s.requests.sent.reported(now, int32(sent-s.reported), s.highest)
		s.reported = sent
		s.reception.senderNTP, s.reception.senderReportAt = p.SenderReport().NTP, now
		if s.frames != nil {
			s.frames.clock.onReport(now, p.SenderReport())
		}
		if s.frames != nil && !s.video {
			e.vouch(now, s, p.SenderReport())
		}
	}
	var worstLoss float64
	for block := range p.Receptions {
		o := e.outgoingUnder(block.SSRC)
		if o == nil {
			continue
		}
		o.confirmed = wire.Extend(o.unsent, uint16(block.HighestSeq)) + 1
		if o.video() {
			worstLoss = max(worstLoss, float64(block.FractionLost)/256)
			e.rate.onLoss(now, e.stats.RTT, worstLoss)
		}
		if rtt, ok := block.Echo.RoundTrip(wire.NTP(now)); ok {
			e.sendRTT = max(rtt, time.Millisecond)
		}
		e.onEcho(now, block.Echo)
	}
}

func (e *Endpoint) onEcho(now time.Duration, echo wire.Echo) {
	if rtt, ok := echo.RoundTrip(wire.NTP(now)); ok && (rtt >= e.stats.RTT || now-e.rttAt > rttMemory) {
		e.stats.RTT, e.rttAt = max(rtt, time.Millisecond), now
	}
}

package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// reportInterval is the usual RTCP interval for video.
	reportInterval = time.Second
	// limitInterval is how soon a publisher's lowered limit is repeated, in case it was lost.
	limitInterval = 200 * ms
	// limitRepeats gets it through two bursts of loss.
	limitRepeats = 3
	// limitStep is the least fall in a limit that is sent at once.
	limitStep = 0.97
	// limitLeap is the least rise that is sent early. An encoder that is held low for a second gives up lines.
	limitLeap = 1.25
	// toldRTT outlasts most bursts of loss. The further resends need a roomyUplink.
	toldRTT     = 60 * ms
	roomyUplink = 2750 * unit.Kbps
	// Beyond farRTT a second resend makes a frame late, so it is told that from a lower loss.
	farRTT, farLossGain = 130 * ms, 3
	// senderReportSize is that of a report, its name and an echo.
	senderReportSize = 28 + 20 + 24
)

// reports is the state of the periodic RTCP to one peer: sender reports for lip
// sync, echoes for its round-trip time, and the limit on what it publishes.
type reports struct {
	sentAt time.Duration
	limit  unit.Rate
	echoed bool // a report has let the peer measure its round trip
	urgent int  // reports still to be sent early

	// The peer's last receiver reference time.
	referenceSSRC uint32
	referenceNTP  uint64
	referenceAt   time.Duration
}

// hurry has a changed limit sent at once, and repeated.
func (r *reports) hurry() { r.urgent, r.sentAt = limitRepeats, 0 }

// reception is what a receiver report says of one stream. It counts only what
// repair failed to bring: told of every loss, a browser would cut its rate on
// links that are not congested.
type reception struct {
	expected, lost         uint32
	expectedThen, lostThen uint32 // at the last report
	senderReport           wire.SenderReport
	senderReportAt         time.Duration
}

func (p *Peer) onSenderReport(now time.Duration, report wire.SenderReport) {
	if s := p.up.streamOf(report.SSRC); s != nil {
		s.reception.senderReport, s.reception.senderReportAt = report, now
		s.clock = clockReading{report.NTP, report.Timestamp}
	}
}

func (p *Peer) onExtendedReport(now time.Duration, packet wire.RTCP) {
	if ntp, ok := packet.ReferenceTime(); ok {
		p.reports.referenceSSRC, p.reports.referenceNTP, p.reports.referenceAt = packet.Sender(), ntp, now
	}
}

func (p *Peer) sendReports(now time.Duration) {
	r := &p.reports
	limit := p.up.limit(now)
	if limit < r.limit*limitStep {
		r.hurry()
	}
	interval := reportInterval
	if r.urgent > 0 || limit > r.limit*limitLeap {
		interval = limitInterval
	}
	if r.sentAt != 0 && now-r.sentAt < interval {
		return
	}
	r.sentAt, r.limit, r.urgent = now, limit, max(0, r.urgent-1)

	blocks := make([]wire.Reception, 0, track.MaxStreams)
	for _, s := range p.up.streams {
		if s.packets.End() != 0 {
			blocks = append(blocks, s.report(now))
			r.echoed = r.echoed || s.reception.senderReportAt != 0
		}
	}
	packet := p.beginCompound(blocks)
	if len(p.up.videos) > 0 {
		packet = p.up.appendLimit(packet, limit)
	}
	p.sendRTCP(now, p.appendSenderReports(now, packet))
}

// beginCompound returns, in scratch space, the report and the name that a compound starts with.
func (p *Peer) beginCompound(blocks []wire.Reception) []byte {
	return wire.AppendName(wire.AppendReceiverReport(p.room.core.rtcp, wire.RelaySSRC, blocks), wire.RelaySSRC, wire.RelayName)
}

// makeRoom sends a compound that cannot take so many more bytes, and begins another.
func (p *Peer) makeRoom(now time.Duration, packet []byte, size int) []byte {
	if len(packet)+size <= wire.MaxPacket {
		return packet
	}
	p.sendRTCP(now, packet)
	return p.beginCompound(nil)
}

// beginRequests returns what must come before feedback. That is nothing once a
// compound has gone to a peer that takes reduced-size RTCP (RFC 5506).
func (p *Peer) beginRequests() []byte {
	if p.config.CompoundRTCP || p.reports.sentAt == 0 {
		return p.beginCompound(nil)
	}
	return p.room.core.rtcp
}

// appendSenderReports passes on each publisher's pairing of clock and timestamp,
// moved forward to now so that the subscriber can also learn the clock's offset.
func (p *Peer) appendSenderReports(now time.Duration, packet []byte) []byte {
	r := &p.reports
	for _, sub := range p.down.subscriptions {
		s := sub.stream
		if s.reception.senderReportAt == 0 || sub.sentPackets == 0 {
			continue
		}
		packet = p.makeRoom(now, packet, senderReportSize)
		report, held := s.reception.senderReport, max(0, now-s.reception.senderReportAt)
		report.NTP += wire.NTP(held)
		report.Timestamp += wire.Ticks(held, s.codec.ClockRate)
		report.Packets, report.Octets = sub.sentPackets, sub.sentOctets
		packet = wire.AppendName(wire.AppendSenderReport(packet, report), s.ssrc, s.up.name)
		// Chromium takes an echo only from an SSRC that it receives.
		if s.video && r.referenceAt != 0 {
			packet = wire.AppendReferenceEcho(packet, s.ssrc, r.referenceSSRC, wire.NewEcho(r.referenceNTP, max(0, now-r.referenceAt)))
		}
	}
	return packet
}

func (s *stream) report(now time.Duration) wire.Reception {
	r := &s.reception
	block := wire.Reception{
		SSRC: s.ssrc, HighestSeq: uint32(s.packets.End() - 1 - history.FirstCycle), TotalLost: r.lost, Jitter: s.announcedJitter(now),
		FractionLost: wire.FractionLost(int64(r.lost-r.lostThen), int64(r.expected-r.expectedThen)),
	}
	r.expectedThen, r.lostThen = r.expected, r.lost
	if r.senderReportAt != 0 {
		block.Echo = wire.NewEcho(r.senderReport.NTP, max(0, now-r.senderReportAt)+s.up.hiddenRTT())
	}
	return block
}

// hiddenRTT is added to the delay that a report states, so that a lossy publisher reads a round trip of
// toldRTT. A browser resends a packet once in a round trip, which from afar leaves too few tries.
func (u *uplink) hiddenRTT() time.Duration {
	// The downlink's figure leaves out outages, which many may share. Their resends would be the next storm.
	loss := min(u.link.Up.Share(), u.link.Down.Expected())
	if u.link.RTT() > farRTT {
		loss *= farLossGain
	}
	if !repair.Bursty(loss) || u.estimator.Estimate() < roomyUplink {
		return 0
	}
	if slices.ContainsFunc(u.videos, (*stream).showsScreen) { // Its limit is low, and the copies would come out of its pages.
		return 0
	}
	return max(0, u.link.RTT()-toldRTT)
}

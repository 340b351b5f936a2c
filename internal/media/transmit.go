package media

import (
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/feedback"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/repair"
)

// maxPadding is the most that one RTP packet can hold.
const maxPadding = 255

var paddingPayload = [maxPadding]byte{maxPadding - 1: maxPadding}

// sendFirst sends a packet's first copy, which earns tokens.
func (d *downlink) sendFirst(now time.Duration, sub *subscription, seq int64) {
	p, transportSeq := sub.stream.packets.At(seq), d.path.NextNumber()
	header, payload, flags := d.compose(now, sub, p, transportSeq)
	size := d.sealedSize(header, payload)
	d.bucket.Earn(size)
	d.mediaBytes += uint64(size)
	d.core.count(counter.PacketsForwarded)
	sub.index.onSent(seq)
	sub.sentPackets++
	sub.sentOctets += uint32(len(payload))
	if d.numbers(sub) {
		d.enter(now, feedback.Send{Stream: sub.onPath, Seq: uint16(seq), Kind: feedback.First, Copy: uint8(repair.FirstCopy), Flags: flags}, size)
	}
	offered := sub.wasOffered(wire.PayloadType(header))
	if offered && now-d.peer.sendingSince <= LongestHold && !sub.stale(now, p) {
		d.transmit(now, sub.cause(), header, payload, sub.index.of(seq), 0)
	} else { // To the subscriber, it is lost on the way.
		d.core.count(counter.DroppedQueued)
		d.peer.Unsent(size)
	}
	d.gather.left(p.Size())
	if sub.repair.OnSentFirst(now, seq, transportSeq); !offered {
		sub.repair.Spoil(seq, seq+1)
	}
}

// resend sends a further copy if the bucket can pay for it and keep its reserve.
// Video goes as RTX. Audio repeats its first send exactly, because other bytes
// under the same SRTP index would give away the key.
func (d *downlink) resend(now time.Duration, sub *subscription, seq int64, reserve int, why Counter) {
	s := sub.stream
	p := s.packets.At(seq)
	if !s.packets.Holds(p) { // The age limit has just been raised.
		return
	}
	transportSeq, index := sub.repair.TransportSeq(seq), sub.index.of(seq)
	if s.video {
		transportSeq, index = d.path.NextNumber(), sub.index.rtx
	}
	header, payload, flags := d.compose(now, sub, p, transportSeq)
	size := d.sealedSize(header, payload)
	if s.video {
		size += 2 // RTX carries the original number
	}
	if !d.bucket.Spend(size, reserve) {
		return
	}
	if s.video {
		sub.index.rtx++
		wire.Readdress(header, s.codecOf(wire.PayloadType(header)).RTXPayloadType, uint16(index), s.offeredRTX)
		wrapped := binary.BigEndian.AppendUint16(d.core.payload, uint16(seq))
		wrapped = append(wrapped, payload...)
		payload = wrapped
		d.enter(now, feedback.Send{Stream: sub.onPath, Seq: uint16(seq), Kind: feedback.Resend, Copy: uint8(sub.repair.NextCopy(seq)), Flags: flags}, size)
	} else if d.numbers(sub) {
		d.path.Repeat(transportSeq)
		d.estimator.OnRepeated(now, size+wire.IPOverhead)
	}
	d.totals.Resends++
	d.totals.ResentBytes += uint64(size)
	d.core.count(why)
	d.transmit(now, counter.SentResend, header, payload, index, d.peer.room.budget.Expiry(p.AgedFrom()))
	d.gather.left(p.Size() + 2)
	sub.repair.OnSent(now, seq)
}

// sendPadding sends a packet of nothing on a video subscription's RTX stream.
func (d *downlink) sendPadding(now time.Duration, sub *subscription) {
	header := wire.AppendRTPHeader(d.core.header, wire.RTP{
		PayloadType: sub.stream.codec.RTXPayloadType, Seq: uint16(sub.index.rtx),
		SSRC: sub.stream.offeredRTX, PaddingSize: maxPadding,
	})
	header = wire.AppendTransportSeq(header, d.path.NextNumber())
	d.enter(now, feedback.Send{Kind: feedback.Padding}, d.sealedSize(header, paddingPayload[:]))
	d.core.count(counter.ProbePackets)
	d.peer.sendingSince = now
	d.transmit(now, counter.SentProbe, header, paddingPayload[:], sub.index.rtx, 0)
	sub.index.rtx++
}

// numbers says whether a stream's packets carry transport-wide numbers.
func (d *downlink) numbers(sub *subscription) bool {
	return sub.stream.video || !d.peer.config.UnreportedAudio
}

// compose returns a packet as this subscriber gets it. The header is in scratch space.
func (d *downlink) compose(now time.Duration, sub *subscription, p *history.Packet, transportSeq uint16) (header, payload []byte, flags feedback.Flags) {
	bytes := sub.stream.packets.Bytes(p)
	if now-p.Born() > TickInterval { // It came in an earlier turn.
		prefetch.Slice(bytes)
	}
	d.peer.sendingSince = sub.stream.up.advancedAt
	header = d.core.header[:p.HeaderSize()]
	copy(header, bytes)
	if sub.playout != 0 {
		header = wire.AppendPlayoutDelay(header, sub.playout)
	}
	if count := d.ask(now, sub.stream); count > 0 {
		header, flags = wire.AppendReportRequest(header, wire.ReportRequest{Seq: transportSeq, Count: count}), feedback.Asks
		d.core.count(counter.ReportsAsked)
	} else if d.numbers(sub) {
		header = wire.AppendTransportSeq(header, transportSeq)
	}
	return header, bytes[p.HeaderSize():], flags
}

// ask returns how many numbers a packet asks to have reported. Audio never asks, since its repeats must be the same bytes.
func (d *downlink) ask(now time.Duration, s *stream) uint16 {
	if !d.peer.config.ReportsOnRequest || !s.video || s.usesRequestID || d.repair.Congested || !d.peer.up.hasRoomForReports() {
		return 0
	}
	return d.path.Ask(now)
}

// enter gives a send the next transport-wide number. Its time is when it leaves,
// so that the relay's own queue never looks like the network's.
func (d *downlink) enter(now time.Duration, s feedback.Send, udpBytes int) {
	s.At, s.Size = now, uint16(udpBytes+wire.IPOverhead)
	if d.rush.Rushed() {
		s.Flags |= feedback.Rushed
	}
	if d.ordersAt(now).probing {
		s.Flags |= feedback.Probe
	}
	d.path.Enter(s)
}

func (d *downlink) transmit(now time.Duration, cause Counter, header, payload []byte, index uint64, expires time.Duration) {
	d.charge(now, cause, d.sealedSize(header, payload))
	d.peer.config.Output.SendRTP(header, payload, index, expires)
}

// charge takes a packet of any kind that leaves now.
func (d *downlink) charge(now time.Duration, cause Counter, udpBytes int) {
	bytes := udpBytes + wire.IPOverhead
	d.sentAt = now
	d.pacer.Charge(bytes)
	d.rush.Add(bytes)
	d.sent[cause-counter.SentCamera] += uint64(bytes)
	d.core.Counters[cause] += uint64(bytes)
}

// cause is what its first sends are counted as.
func (sub *subscription) cause() Counter {
	switch s := sub.stream; {
	case !s.video:
		return counter.SentAudio
	case s.isScreen():
		return counter.SentScreen
	case !s.small:
		return counter.SentCamera
	case sub.coversOnly():
		return counter.SentCover
	}
	return counter.SentThumbnail
}

// udpSize is a packet's with AES-GCM.
func udpSize(header, payload []byte) int { return len(header) + len(payload) + wire.TagSize }

// sealedSize is what the budget counts.
func (d *downlink) sealedSize(header, payload []byte) int {
	return udpSize(header, payload) - int(d.tagSaving)
}

// UseCM says that the peer's packets are sealed with AES-CM. Call it before any is sent.
func (p *Peer) UseCM() { p.down.tagSaving = wire.TagSize - wire.CMTagSize }

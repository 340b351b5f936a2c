package media

import (
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

// maxPadding is the most that one RTP packet can hold.
const maxPadding = 255

var paddingPayload = [maxPadding]byte{maxPadding - 1: maxPadding}

// forward sends a subscription's next packet.
func (d *downlink) forward(now time.Duration, sub *subscription) {
	seq := sub.deliveries.end
	sub.deliveries.push(delivery{})
	d.sendFirst(now, sub, seq, sub.deliveries.at(seq))
}

// sendFirst sends a packet's first copy, which earns tokens.
func (d *downlink) sendFirst(now time.Duration, sub *subscription, seq int64, record *delivery) {
	p := sub.stream.packets.at(seq)
	record.transportSeq = uint16(d.ledger.sends.end)
	header, payload := d.compose(sub, p, record.transportSeq)
	size := udpSize(header, payload)
	d.bucket.earn(size)
	d.totals.MediaBytes += uint64(size)
	d.core.count(PacketsForwarded)
	sub.lastSent = max(sub.lastSent, seq)
	sub.sentPackets++
	sub.sentOctets += uint32(len(payload))
	if d.numbers(sub) {
		d.enter(now, send{sub: sub, seq: uint16(seq), kind: firstSend, copy: firstCopy}, size)
	}
	d.transmit(now, header, payload, uint64(seq-sub.indexBase), 0)
	sub.onSent(now, seq, record, p.born)
}

// resend sends a further copy if the bucket can pay for it and keep its reserve.
// Video goes as RTX. Audio repeats its first send exactly, because other bytes
// under the same SRTP index would give away the key.
func (d *downlink) resend(now time.Duration, sub *subscription, seq int64, reserve int, why Counter) {
	s, record := sub.stream, sub.deliveries.at(seq)
	p := s.packets.at(seq)
	if s.bytes(p) == nil { // The age limit has just been raised.
		return
	}
	transportSeq, index := record.transportSeq, uint64(seq-sub.indexBase)
	if s.video {
		transportSeq, index = uint16(d.ledger.sends.end), sub.rtxIndex
	}
	header, payload := d.compose(sub, p, transportSeq)
	size := udpSize(header, payload)
	if s.video {
		size += 2 // RTX carries the original number
	}
	if !d.bucket.spend(size, sub.keptFrom(seq, reserve)) {
		return
	}
	if s.video {
		sub.rtxIndex++
		wire.Readdress(header, wire.PayloadTypeRTX, uint16(index), s.up.peer.config.OfferedRTX)
		wrapped := binary.BigEndian.AppendUint16(d.core.payload, uint16(seq))
		wrapped = append(wrapped, payload...)
		payload = wrapped
		d.enter(now, send{sub: sub, seq: uint16(seq), kind: wrappedResend, copy: record.nextCopy()}, size)
	} else if n := wire.Extend(d.ledger.sends.end-1, transportSeq); d.numbers(sub) && d.ledger.sends.has(n) {
		d.ledger.sends.at(n).kind = repeated
	}
	d.totals.Resends++
	d.totals.ResentBytes += uint64(size)
	d.core.count(why)
	d.transmit(now, header, payload, index, p.born+d.peer.room.budget.MaxAge)
	sub.onSent(now, seq, record, p.born)
}

func (sub *subscription) onSent(now time.Duration, seq int64, record *delivery, born time.Duration) {
	record.onSent(now)
	due, _ := sub.insure(now, record, born)
	sub.needRepair(due, seq)
}

// sendPadding sends a packet of nothing on a video subscription's RTX stream.
func (d *downlink) sendPadding(now time.Duration, sub *subscription) {
	header := wire.AppendRTPHeader(d.core.header, wire.RTP{
		PayloadType: wire.PayloadTypeRTX, Seq: uint16(sub.rtxIndex),
		SSRC: sub.stream.up.peer.config.OfferedRTX, PaddingSize: maxPadding,
	})
	header = wire.AppendTransportSeq(header, uint16(d.ledger.sends.end))
	d.enter(now, send{kind: padding}, udpSize(header, paddingPayload[:]))
	d.core.count(ProbePackets)
	d.transmit(now, header, paddingPayload[:], sub.rtxIndex, 0)
	sub.rtxIndex++
}

// numbers says whether a stream's packets carry transport-wide numbers.
func (d *downlink) numbers(sub *subscription) bool {
	return sub.stream.video || !d.peer.config.UnreportedAudio
}

// compose returns a packet as this subscriber gets it. The header is in scratch space.
func (d *downlink) compose(sub *subscription, p *packet, transportSeq uint16) (header, payload []byte) {
	bytes := sub.stream.bytes(p)
	header = d.core.header[:p.headerSize]
	copy(header, bytes)
	if d.numbers(sub) {
		header = wire.AppendTransportSeq(header, transportSeq)
	}
	return header, bytes[p.headerSize:]
}

// enter gives a send the next transport-wide number.
func (d *downlink) enter(now time.Duration, s send, udpBytes int) {
	if s.at = now; d.core.Without&SocketStamps != 0 {
		s.at -= d.waited
	}
	s.size, s.rushed, s.probe = uint16(udpBytes+wire.IPOverhead), d.pacer.rushed(), d.prober.sending(now)
	d.ledger.sends.push(s)
}

func (d *downlink) transmit(now time.Duration, header, payload []byte, index uint64, expires time.Duration) {
	d.sentAt = now
	d.pacer.charge(udpSize(header, payload) + wire.IPOverhead)
	d.peer.config.Output.SendRTP(header, payload, index, expires)
}

// udpSize is what the budget counts.
func udpSize(header, payload []byte) int { return len(header) + len(payload) + wire.TagSize }

package endpoint

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// MaxPayload leaves room for the header, the extensions and the RTX wrapper.
	MaxPayload     = wire.MaxPacket - wire.FixedHeaderSize - extensionsSize - rtxWrapperSize
	extensionsSize = 12
	rtxWrapperSize = 2

	// Chromium keeps a packet for a second, or three round trips if that is longer. Among
	// the newest historyPackets, it keeps one for historyGrace times as long.
	historyPackets, historyGrace = 600, 3
	historyTime                  = time.Second
	historyRoundTrips            = 3

	// silenceEvery is how often a pause in speech is sent, as in browsers, so that the stream is not taken for off.
	silenceEvery = 400 * time.Millisecond

	// tailProbeEvery is longer than a moving picture's frames are apart.
	tailProbeEvery = 400 * time.Millisecond

	// resendMargin is added to the round trip that must pass between two resends.
	resendMargin = 5 * time.Millisecond
)

func (e *Endpoint) store(now time.Duration, o *outgoing, timestamp uint32, payload []byte) *sentPacket {
	if o == nil || len(payload) == 0 || len(payload) > MaxPayload+o.headroom() {
		e.stats.Malformed++
		return nil
	}
	p := o.store(now, e.historyTime(o, o.oldest), timestamp, payload)
	if p == nil {
		e.stats.QueueOverflows++
	}
	return p
}

// headroom is that of the RTX wrapper, which sound does not use. RED's shortest header fits in it.
func (o *outgoing) headroom() int {
	if o.video() {
		return 0
	}
	return rtxWrapperSize
}

// historyTime is how long a packet is kept.
func (e *Endpoint) historyTime(o *outgoing, n int64) time.Duration {
	keep := max(historyTime, historyRoundTrips*e.stats.RTT)
	if o.unsent-n < historyPackets {
		return historyGrace * keep
	}
	return keep
}

// WriteVideo queues one VP8 packet of at most MaxPayload bytes, for Tick to send.
func (e *Endpoint) WriteVideo(now time.Duration, stream Stream, timestamp uint32, marker bool, payload []byte) {
	if p := e.store(now, e.outgoingOf(stream), timestamp, payload); p != nil {
		p.marker = marker
		e.pacer.queuedBytes += len(payload)
	}
}

// WriteAudio is WriteSound for the microphone.
func (e *Endpoint) WriteAudio(now time.Duration, timestamp uint32, level uint8, payload []byte) {
	e.WriteSound(now, track.Microphone, timestamp, level, payload)
}

// WriteSound sends one Opus packet at once. Its level is in -dBov, 127 for silence.
// Of the empty packets that an encoder with DTX gives in a pause, most are left out.
func (e *Endpoint) WriteSound(now time.Duration, source track.Source, timestamp uint32, level uint8, payload []byte) {
	o := e.outgoingOf(Stream{Track: source})
	if o == nil {
		e.stats.Malformed++
		return
	}
	silence := codec.OpusIsSilence(payload)
	repeat := silence && now < o.silentUntil
	if repeat && !o.copier.repeatsPause(timestamp) {
		return
	}
	if o.copier.red && len(payload) > 0 {
		payload = o.copier.wrap(timestamp, payload)
	}
	if p := e.store(now, o, timestamp, payload); p != nil {
		p.level, p.marker = level, o.silentUntil != 0 && !silence // the start of a talkspurt (RFC 3551)
		p.red = o.copier.red
		switch {
		case !silence:
			o.silentUntil = 0
		case o.silentUntil == 0:
			o.silentUntil, o.copier.pausedAt = now+silenceEvery, timestamp
		case !repeat:
			o.silentUntil = now + silenceEvery
		}
		e.sendNext(now, o)
	}
}

// SentAfter reports whether a stream has sent a packet after the one with a number.
func (e *Endpoint) SentAfter(stream Stream, seq uint16) bool {
	o := e.outgoingOf(stream)
	return o != nil && o.packets > 0 && int16(uint16(o.unsent-1)-seq) > 0
}

func (e *Endpoint) sendNext(now time.Duration, o *outgoing) (size int) {
	n := o.unsent
	p := o.packet(n)
	o.unsent++
	p.sentAt = now
	o.packets++
	o.octets += uint32(len(p.payload))
	e.sendPlain(o, n)
	return len(p.payload)
}

// sendPlain gives the same bytes each time, since they go under the same SRTP index.
func (e *Endpoint) sendPlain(o *outgoing, n int64) {
	p := o.packet(n)
	e.config.Output.SendRTP(append(e.header(o, n, p.sentAt), p.payload...), uint64(n))
}

func (e *Endpoint) header(o *outgoing, n int64, sendTime time.Duration) []byte {
	p, payloadType := o.packet(n), o.codec.PayloadType
	if p.red {
		payloadType = o.codec.REDPayloadType
	}
	header := wire.AppendRTPHeader(e.scratch[:0], wire.RTP{
		Marker: p.marker, PayloadType: payloadType, Seq: uint16(n), Timestamp: p.timestamp, SSRC: o.SSRC,
	})
	if o.video() || e.config.StampsSound {
		header = wire.AppendAbsSendTime(header, sendTime)
	}
	if !o.video() {
		header = wire.AppendAudioLevel(header, p.level)
	}
	return header
}

func (e *Endpoint) onNACK(now time.Duration, nack wire.RTCP) {
	o := e.outgoingUnder(nack.MediaSSRC())
	if o == nil {
		e.stats.UnknownSSRC++
		return
	}
	for seq := range nack.NACKed {
		n := wire.Extend(o.unsent, seq)
		if n < o.oldest || n >= o.unsent || now-o.packet(n).sentAt > e.historyTime(o, n) {
			e.stats.NACKedTooOld++
			continue
		}
		switch p := o.packet(n); {
		case p.queued || p.resentAt != 0 && now-p.resentAt < cmp.Or(e.sendRTT, e.stats.RTT)+resendMargin:
			e.stats.NACKedTooSoon++
		case !o.video():
			p.resentAt = now
			e.stats.PacketsResent++
			e.sendPlain(o, n)
		default:
			e.queueResend(o, n)
		}
	}
}

// probeTail resends the last packet of a video that has stopped, until the relay reports it. No later packet would show its loss.
func (e *Endpoint) probeTail(now time.Duration, o *outgoing) {
	last := o.unsent - 1
	if !e.config.ProbesTail || !o.video() || last < o.oldest || o.unsent < o.next || o.confirmed == o.unsent {
		return
	}
	if p := o.packet(last); !p.queued && now-max(p.sentAt, p.resentAt) >= tailProbeEvery {
		e.queueResend(o, last)
	}
}

func (e *Endpoint) queueResend(o *outgoing, n int64) {
	o.packet(n).queued = true
	e.pacer.resends = append(e.pacer.resends, resend{o, n})
}

func (e *Endpoint) resendVideo(now time.Duration, o *outgoing, n int64) (size int) {
	if n < o.oldest {
		e.stats.NACKedTooOld++
		return 0
	}
	p := o.packet(n)
	p.queued, p.resentAt = false, now
	e.stats.PacketsResent++
	if o.RTX == 0 {
		e.sendPlain(o, n)
	} else {
		header := e.header(o, n, now)
		wire.Readdress(header, o.codec.RTXPayloadType, uint16(o.rtxIndex), o.RTX)
		e.config.Output.SendRTP(append(binary.BigEndian.AppendUint16(header, uint16(n)), p.payload...), uint64(o.rtxIndex))
		o.rtxIndex++
	}
	return len(p.payload)
}

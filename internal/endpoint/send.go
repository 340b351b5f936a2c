package endpoint

import (
	"encoding/binary"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// MaxPayload leaves room for the header, the extensions and the RTX wrapper.
	MaxPayload = wire.MaxPacket - wire.FixedHeaderSize - 12 - 2

	// Chromium keeps a packet for a second, or three round trips if that is longer.
	historyTime       = time.Second
	historyRoundTrips = 3
	leastHistory      = 16
	mostHistory       = 8192

	// resendMargin is added to the round trip that must pass between two resends.
	resendMargin = 5 * time.Millisecond

	pacingFactor = 2.5
	// pacerSlack is how much unused time the pacer may make up for, so that a
	// caller who ticks late does not slow it.
	pacerSlack = 2 * time.Millisecond
	// drainTime bounds the pacer's queue, as in Chromium: it speeds up to meet this.
	drainTime = 2 * time.Second
)

// outgoing is one published stream. Packets from unsent up to next wait for the pacer.
type outgoing struct {
	ssrc        uint32
	payloadType uint8
	clockRate   int64

	history              []sentPacket // its length is a power of two
	oldest, unsent, next int64

	packets, octets uint32
	lastTimestamp   uint32
	lastWritten     time.Duration
	reportDue       time.Duration
}

type sentPacket struct {
	payload        []byte
	sentAt         time.Duration // or, until then, when it was queued
	resentAt       time.Duration
	timestamp      uint32
	level          uint8
	marker, queued bool
}

type pacer struct {
	freeAt      time.Duration
	busy        bool
	queuedBytes int
	resends     []int64
	rtxIndex    int64
}

func (o *outgoing) init(ssrc uint32, payloadType uint8, clockRate, first int64) {
	*o = outgoing{ssrc: ssrc, payloadType: payloadType, clockRate: clockRate, oldest: first, unsent: first, next: first}
}

func (o *outgoing) packet(n int64) *sentPacket { return &o.history[n&int64(len(o.history)-1)] }

// store adds a packet to the history, or returns nil if that is full of unsent ones.
func (o *outgoing) store(now, keep time.Duration, timestamp uint32, payload []byte) *sentPacket {
	if int(o.next-o.oldest) == len(o.history) {
		anySent := o.oldest < o.unsent
		switch {
		case anySent && (now-o.packet(o.oldest).sentAt > keep || len(o.history) == mostHistory):
			o.oldest++
		case len(o.history) == mostHistory:
			return nil
		default:
			o.grow()
		}
	}
	p := o.packet(o.next)
	o.next++
	if cap(p.payload) < len(payload) {
		// Video payloads differ in size, so take the largest at once.
		size := len(payload)
		if o.payloadType == wire.PayloadTypeVP8 {
			size = MaxPayload
		}
		p.payload = make([]byte, 0, size)
	}
	*p = sentPacket{payload: append(p.payload[:0], payload...), timestamp: timestamp, sentAt: now}
	o.lastTimestamp, o.lastWritten = timestamp, now
	return p
}

func (o *outgoing) grow() {
	old := *o
	o.history = make([]sentPacket, max(leastHistory, 2*len(old.history)))
	for n := o.oldest; n < o.next; n++ {
		*o.packet(n) = *old.packet(n)
	}
}

func (e *Endpoint) store(now time.Duration, o *outgoing, timestamp uint32, payload []byte) *sentPacket {
	if o.ssrc == 0 || len(payload) > MaxPayload {
		e.stats.Malformed++
		return nil
	}
	p := o.store(now, e.historyTime(), timestamp, payload)
	if p == nil {
		e.stats.QueueOverflows++
	}
	return p
}

func (e *Endpoint) historyTime() time.Duration {
	return max(historyTime, historyRoundTrips*e.stats.RTT)
}

// WriteVideo queues one VP8 packet of at most MaxPayload bytes, for Tick to send.
func (e *Endpoint) WriteVideo(now time.Duration, timestamp uint32, marker bool, payload []byte) {
	if p := e.store(now, &e.video, timestamp, payload); p != nil {
		p.marker = marker
		e.pacer.queuedBytes += len(payload)
	}
}

// WriteAudio sends one Opus packet at once. Its level is in -dBov, 127 for silence.
func (e *Endpoint) WriteAudio(now time.Duration, timestamp uint32, level uint8, payload []byte) {
	if p := e.store(now, &e.audio, timestamp, payload); p != nil {
		p.level = level
		e.sendNext(now, &e.audio)
	}
}

// pace sends video, resends first, and returns when it may send more.
func (e *Endpoint) pace(now time.Duration) time.Duration {
	p := &e.pacer
	for len(p.resends) > 0 || e.video.unsent < e.video.next {
		if now < p.freeAt {
			return p.freeAt
		}
		if !p.busy {
			p.freeAt, p.busy = max(p.freeAt, now-pacerSlack), true
		}
		var size int
		if len(p.resends) > 0 {
			size = e.resendVideo(now, p.resends[0])
			p.resends = p.resends[:copy(p.resends, p.resends[1:])]
		} else {
			size = e.sendNext(now, &e.video)
			p.queuedBytes -= size
		}
		bytesPerSecond := max(pacingFactor*e.rate.allowed/8, e.drainRate(now))
		// Chromium makes up for at most this much of a stall.
		const burstLimit = 40 * time.Millisecond
		p.freeAt = max(p.freeAt, now-burstLimit) + time.Duration(float64(size)/bytesPerSecond*float64(time.Second))
	}
	p.busy = false
	return never
}

// drainRate empties the queue before its average packet has waited drainTime.
func (e *Endpoint) drainRate(now time.Duration) (bytesPerSecond float64) {
	o := &e.video
	if o.unsent == o.next {
		return 0
	}
	waited := now - (o.packet(o.unsent).sentAt+o.lastWritten)/2
	return float64(e.pacer.queuedBytes) / max(drainTime-waited, time.Millisecond).Seconds()
}

func (e *Endpoint) sendNext(now time.Duration, o *outgoing) (size int) {
	n := o.unsent
	p := o.packet(n)
	o.unsent++
	p.sentAt = now
	o.packets++
	o.octets += uint32(len(p.payload))
	e.stats.PacketsSent++
	e.sendPlain(o, n)
	return len(p.payload)
}

// sendPlain gives the same bytes each time, since they go under the same SRTP index.
func (e *Endpoint) sendPlain(o *outgoing, n int64) {
	p := o.packet(n)
	e.config.Output.SendRTP(append(e.header(o, n, p.sentAt), p.payload...), uint64(n))
}

func (e *Endpoint) header(o *outgoing, n int64, sendTime time.Duration) []byte {
	p := o.packet(n)
	header := wire.AppendAbsSendTime(wire.AppendRTPHeader(e.scratch[:0], wire.RTP{
		Marker: p.marker, PayloadType: o.payloadType, Seq: uint16(n), Timestamp: p.timestamp, SSRC: o.ssrc,
	}), sendTime)
	if o == &e.audio {
		header = wire.AppendAudioLevel(header, p.level)
	}
	return header
}

func (e *Endpoint) onNACK(now time.Duration, nack wire.RTCP) {
	o := &e.video
	if nack.MediaSSRC() == e.audio.ssrc {
		o = &e.audio
	} else if nack.MediaSSRC() != o.ssrc {
		e.stats.UnknownSSRC++
		return
	}
	for seq := range nack.NACKed {
		n := wire.Extend(o.unsent, seq)
		if n < o.oldest || n >= o.unsent || now-o.packet(n).sentAt > e.historyTime() {
			e.stats.NACKedTooOld++
			continue
		}
		switch p := o.packet(n); {
		case p.queued || p.resentAt != 0 && now-p.resentAt < e.stats.RTT+resendMargin:
			e.stats.NACKedTooSoon++
		case o == &e.audio:
			p.resentAt = now
			e.stats.PacketsResent++
			e.sendPlain(o, n)
		default:
			p.queued = true
			e.pacer.resends = append(e.pacer.resends, n)
		}
	}
}

func (e *Endpoint) resendVideo(now time.Duration, n int64) (size int) {
	if n < e.video.oldest {
		e.stats.NACKedTooOld++
		return 0
	}
	p := e.video.packet(n)
	p.queued, p.resentAt = false, now
	e.stats.PacketsResent++
	if rtx := e.config.Tracks.VideoRTX; rtx == 0 {
		e.sendPlain(&e.video, n)
	} else {
		header := e.header(&e.video, n, now)
		wire.Readdress(header, wire.PayloadTypeRTX, uint16(e.pacer.rtxIndex), rtx)
		e.config.Output.SendRTP(append(binary.BigEndian.AppendUint16(header, uint16(n)), p.payload...), uint64(e.pacer.rtxIndex))
		e.pacer.rtxIndex++
	}
	return len(p.payload)
}

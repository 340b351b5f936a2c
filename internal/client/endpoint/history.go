package endpoint

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// A history grows between these many packets.
const leastHistory, mostHistory = 16, 8192

// outgoing is one published stream. Packets from unsent up to next wait for the pacer.
type outgoing struct {
	copier *copier // nil for a video
	track.Encoding
	stream   Stream
	codec    *codec.Codec
	rtxIndex int64

	history              []sentPacket // its length is a power of two
	oldest, unsent, next int64

	packets, octets uint32
	lastTimestamp   uint32
	lastWritten     time.Duration
	reported        instant // by the last sender report
	reportDue       time.Duration
	confirmed       int64 // the number after the highest that the relay has reported

	silentUntil time.Duration // in a pause in speech, when its next packet may go
}

// instant ties a stream's timestamps to the Endpoint's clock.
type instant struct {
	timestamp uint32
	at        time.Duration
}

// timestampAt goes by the last write.
func (o *outgoing) timestampAt(at time.Duration) uint32 {
	return o.lastTimestamp + wire.Ticks(at-o.lastWritten, o.codec.ClockRate)
}

type sentPacket struct {
	payload             []byte
	sentAt              time.Duration // or, until then, when it was queued
	resentAt            time.Duration
	timestamp           uint32
	level               uint8
	marker, queued, red bool
}

func (o *outgoing) video() bool { return o.stream.Track.Video() }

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
		if o.video() {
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

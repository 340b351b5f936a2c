package standin

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/endpoint"
)

// Sink takes a person's media. An endpoint.Endpoint is one.
type Sink interface {
	WriteVideo(now time.Duration, timestamp uint32, marker bool, payload []byte)
	WriteAudio(now time.Duration, timestamp uint32, level uint8, payload []byte)
}

// Person publishes a camera and a microphone, and watches everyone else in the
// room. A Person outlives its connections, and is their endpoint.Encoder.
type Person struct {
	room    *Room
	index   int
	tutor   bool
	rand    *rand.Rand
	present Span

	sink        Sink
	connections uint32
	camera      camera
	microphone  microphone

	views  []*view // by publisher; nil at the person's own index
	faults []time.Duration

	recordsDelivery bool
	delivered       []int32 // bytes in each deliveryStep
}

// Join marks the start of the person's attempt to get in. Media is made from
// now on, and is lost while there is no connection.
func (p *Person) Join(now time.Duration) {
	p.present.From = now
	p.camera.due = now + time.Duration(p.rand.Int64N(int64(p.camera.interval)))
	p.microphone.due = now + time.Duration(p.rand.Int64N(int64(p.microphone.interval)))
}

// Connect sends the person's media to a new connection, starting at a keyframe.
// Their decoders start afresh too.
func (p *Person) Connect(sink Sink) {
	p.sink = sink
	p.connections++
	p.camera.restart()
}

// Leave ends the person's lesson, by choice or by removal. Repeating it does nothing.
func (p *Person) Leave(now time.Duration) {
	p.present.To = min(p.present.To, now)
	p.sink = nil
}

// Tick makes the media that is due, and returns when more will be.
func (p *Person) Tick(now time.Duration) time.Duration {
	if !p.present.contains(now) {
		return Never
	}
	for p.microphone.due <= now {
		p.sendAudio(now)
	}
	for p.camera.due <= now {
		p.sendFrame(now)
	}
	return min(p.camera.due, p.microphone.due)
}

// RequestKeyframe makes the next frame a keyframe, unless one was just asked for.
func (p *Person) RequestKeyframe(now time.Duration) {
	if c := &p.camera; now >= c.deafUntil {
		c.keyframeWanted, c.deafUntil = true, now+keyframeGap
	}
	if p.room.measured.contains(now) && !p.camera.off.contains(now) {
		p.room.tally.KeyframeRequests++
	}
}

// SetTarget changes the video rate, in bits a second.
func (p *Person) SetTarget(bps int) { p.camera.setRate(bps) }

// Receive takes a packet of any other person in the room.
func (p *Person) Receive(now time.Duration, packet *endpoint.Packet) {
	s, ok := readStamp(packet.Payload)
	if !ok || int(s.source) >= len(p.views) || p.views[s.source] == nil || now >= p.present.To {
		return
	}
	p.noteDelivery(now, len(packet.Payload))
	if v := p.views[s.source]; packet.Video {
		v.receiveVideo(now, s, packet)
	} else {
		v.receiveAudio(now, s, packet)
	}
}

// VideoPaused notes the relay's word that a stream does not fit this person's
// link, or fits again. Its frames are still late, but it need not resume after a fault.
func (p *Person) VideoPaused(now time.Duration, from *Person, paused bool) {
	v := p.views[from.index]
	open := len(v.pauses) > 0 && v.pauses[len(v.pauses)-1].To == Never
	switch {
	case paused && !open:
		v.pauses = append(v.pauses, Span{now, Never})
	case !paused && open:
		v.pauses[len(v.pauses)-1].To = now
	}
}

// settle scores, for everyone who watches p, the media that p sent long enough ago.
func (p *Person) settle(now time.Duration) {
	for log := &p.camera.log; log.hasSettled(now); log.settled++ {
		for _, viewer := range p.room.people {
			if v := viewer.views[p.index]; v != nil {
				v.scoreFrame(log.settled)
			}
		}
	}
	for log := &p.microphone.log; log.hasSettled(now); log.settled++ {
		for _, viewer := range p.room.people {
			if v := viewer.views[p.index]; v != nil {
				v.scoreAudio(log.settled)
			}
		}
	}
}

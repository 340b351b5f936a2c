package standin

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/track"
)

// Sink takes a person's media. An endpoint.Endpoint is one.
type Sink interface {
	WriteVideo(now time.Duration, stream endpoint.Stream, timestamp uint32, marker bool, payload []byte)
	WriteAudio(now time.Duration, timestamp uint32, level uint8, payload []byte)
}

// Person publishes a camera, a microphone and perhaps a screen, and watches everyone
// else in the room. A Person outlives its connections, and is their endpoint.Encoder.
type Person struct {
	room         *Room
	index        int
	tutor        bool
	speakerTiles bool
	rand         *rand.Rand
	present      Span

	sink        Sink
	connections uint32
	camera      camera
	microphone  microphone
	screen      *screen // or nil
	demand      demand
	payload     [maxPayload]byte

	views  []*view // by publisher; nil at the person's own index
	faults []time.Duration

	recordsDelivery bool
	delivered       []int32 // bytes in each deliveryStep
}

// Layout lists what the person publishes.
func (p *Person) Layout() track.Layout {
	sources := []track.Source{track.Microphone}
	for range p.camera.encoders {
		sources = append(sources, track.Camera)
	}
	if p.screen != nil {
		sources = append(sources, track.Screen)
	}
	return track.NewLayout(sources...)
}

// CameraBps is the full rate of the person's camera, over all its encodings.
func (p *Person) CameraBps() int { return p.camera.media.VideoBps }

// Size is how large the person shows a track of another's.
func (p *Person) Size(from *Person, id track.Source) track.Size {
	if !p.speakerTiles || id != track.Camera {
		return track.Large
	}
	seesScreen := slices.ContainsFunc(p.room.people, func(other *Person) bool { return other != p && other.screen != nil })
	if from.tutor && !seesScreen {
		return track.Large
	}
	return track.Small
}

// View is the size that the person asks the relay for: as Size, but a Browser has a large camera covered while its path is lossy.
func (p *Person) View(from *Person, id track.Source) track.Size {
	size := p.Size(from, id)
	if size == track.Large && id == track.Camera && p.views[from.index].from.Loss > 0 {
		return track.Covered
	}
	return size
}

// Join marks the start of the person's attempt to get in. Media is made from
// now on, and is lost while there is no connection.
func (p *Person) Join(now time.Duration) {
	p.present.From = now
	p.camera.due = now + time.Duration(p.rand.Int64N(int64(p.camera.interval)))
	p.microphone.due = now + time.Duration(p.rand.Int64N(int64(p.microphone.interval)))
	if s := p.screen; s != nil {
		s.due, s.nextTurn = now+time.Duration(p.rand.Int64N(int64(screenInterval))), p.rand.IntN(framesPerPage)
	}
}

// Connect sends the person's media to a new connection, starting at a keyframe.
// Their decoders start afresh too.
func (p *Person) Connect(sink Sink) {
	p.sink = sink
	p.connections++
	p.demand.moved()
	p.camera.restart()
	if s := p.screen; s != nil {
		s.restart()
		s.fresh = !s.canvas
	}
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
	for p.camera.due+p.camera.encoding <= now {
		p.sendFrame(now)
	}
	due := min(p.camera.due+p.camera.encoding, p.microphone.due)
	if s := p.screen; s != nil {
		if s.fresh {
			s.due, s.fresh = now, false
		}
		for s.due <= now {
			p.sendScreen(now)
		}
		if p.camera.media.Browser {
			p.repeatScreen(now)
		}
		due = min(due, s.due)
	}
	return due
}

// RequestKeyframe makes a stream's next frame a keyframe, unless one was just asked for.
func (p *Person) RequestKeyframe(now time.Duration, stream endpoint.Stream) {
	var e *encoding
	on := true
	if stream.Track == track.Screen {
		e = &p.screen.encoding
	} else {
		e, on = &p.camera.encoders[stream.Encoding].encoding, !p.camera.off.contains(now)
	}
	p.demand.requested = p.demand.requested.With(stream.Track, stream.Encoding)
	if now >= e.deafUntil {
		e.keyframeWanted, e.deafUntil = true, now+keyframeGap
	}
	if on && stream.Encoding == 0 && p.room.measured.contains(now) {
		p.room.tally.KeyframeRequests++
	}
}

// SetTarget changes the camera's rate, in bits a second. A screen's frames have fixed sizes.
func (p *Person) SetTarget(video track.Source, bps int) {
	if video == track.Camera {
		p.camera.setRate(bps)
	}
}

// Receive takes a packet of any other person in the room.
func (p *Person) Receive(now time.Duration, packet *endpoint.Packet) {
	s, ok := readStamp(packet.Payload)
	if !ok || int(s.source) >= len(p.views) || p.views[s.source] == nil || now >= p.present.To {
		return
	}
	p.noteDelivery(now, len(packet.Payload))
	if v := p.views[s.source]; packet.Stream.Track == track.Camera {
		v.receiveVideo(now, s, packet)
	} else if packet.Stream.Track == track.Microphone {
		v.receiveAudio(now, s, packet)
	} else if v.slides != nil {
		v.slides.receive(now, s.frame, p.connections)
	}
}

// VideoPaused notes the relay's word that a stream does not fit this person's
// link, or fits again. Its frames are still late, but it need not resume after a fault.
func (p *Person) VideoPaused(now time.Duration, from *Person, video track.Source, paused bool) {
	v := p.views[from.index]
	if video == track.Screen && v.slides != nil {
		v.slides.pauses.set(now, paused)
	} else {
		v.pauses.set(now, paused)
	}
}

// settle scores, for everyone who watches p, the media that p sent long enough ago.
func (p *Person) settle(now time.Duration) {
	for log := &p.camera.encoders[0].log; log.hasSettled(now); {
		// The small encoding goes ahead, since a frame of it may stand in for an earlier one.
		for _, e := range p.camera.encoders[1:] {
			for e.log.holds(e.log.settled) && e.log.frame(e.log.settled).at <= log.frame(log.settled).at+sameMoment {
				p.score(&e.log, (*view).decodeSmall)
			}
		}
		p.score(log, (*view).scoreFrame)
	}
	for p.microphone.log.hasSettled(now) {
		p.score(&p.microphone.log, (*view).scoreAudio)
	}
	for p.screen != nil && p.screen.log.hasSettled(now) {
		p.score(&p.screen.log, func(v *view, n uint32) { v.slides.score(n) })
	}
}

// score has every viewer judge a log's oldest frame.
func (p *Person) score(log *frameLog, judge func(*view, uint32)) {
	for _, viewer := range p.room.people {
		if v := viewer.views[p.index]; v != nil {
			judge(v, log.settled)
		}
	}
	log.settled++
}

// Package standin plays the people in a lesson: it makes synthetic VP8 and Opus
// media, and scores what each person could see and hear of the others'.
//
// It is pure. Times are arguments, above zero, and on one clock for the whole
// room. All calls for one Room and its people must come from one thread at a time.
package standin

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/endpoint"
)

const (
	// Never is later than any time.
	Never = time.Duration(math.MaxInt64 / 2)

	// Deadline is how soon after its send a frame must be decodable. A run goes
	// on for this long after the measured time, so that its last frames are judged.
	Deadline = 500 * time.Millisecond

	// tightDeadline is the limit for audio, and for late_frames_250.
	tightDeadline = 250 * time.Millisecond
)

// Span is the time from From up to To.
type Span struct{ From, To time.Duration }

func (s Span) contains(t time.Duration) bool { return s.From <= t && t < s.To }

func (s Span) overlap(o Span) time.Duration { return max(0, min(s.To, o.To)-max(s.From, o.From)) }

// Room is the people of one lesson and their score.
type Room struct {
	// OnFrame, if set, hears of each measured frame a few seconds after its send.
	OnFrame func(viewer *Person, sent time.Duration, late bool)

	measured Span
	people   []*Person
	tally    Tally
}

// Measure sets the time whose frames count. Call it before that time starts.
func (r *Room) Measure(measured Span) { r.measured = measured }

// Config describes one person.
type Config struct {
	Media Media
	Tutor bool
	Seed  uint64
	// RecordDelivery keeps what RateFloor needs, which grows with the run.
	RecordDelivery bool
}

// Add makes a person, who does nothing until Join. Add everyone before anyone joins.
func (r *Room) Add(config Config) *Person {
	p := &Person{
		room: r, index: len(r.people), tutor: config.Tutor, present: Span{Never, Never},
		rand: rand.New(rand.NewPCG(config.Seed, 0)), recordsDelivery: config.RecordDelivery,
	}
	p.camera.init(config.Media)
	p.microphone.init(config.Media)
	for _, other := range r.people {
		other.views = append(other.views, newView(other, p))
		p.views = append(p.views, newView(p, other))
	}
	p.views = append(p.views, nil)
	r.people = append(r.people, p)
	return p
}

// Finish ends the lesson and returns its score. Call it once.
func (r *Room) Finish(now time.Duration) *Tally {
	for _, p := range r.people {
		p.Leave(now)
	}
	for _, p := range r.people {
		p.settle(Never)
	}
	for _, p := range r.people {
		if p.present.From != Never {
			r.tally.addPerson(p)
		}
	}
	return &r.tally
}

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

// Disconnect loses the person's media until the next Connect.
func (p *Person) Disconnect() { p.sink = nil }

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
	if p.room.measured.contains(now) {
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

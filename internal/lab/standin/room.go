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

// within is the part of s that lies in o. It ends before it begins if there is none.
func (s Span) within(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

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
	// What is off for the whole lesson.
	CameraOff, MicrophoneOff bool
	// InTurn speaks in turn with the others who do, and sends no silence. Otherwise the person never pauses.
	InTurn bool
	// Screen adds slides beside the camera or, with Canvas, a picture that is drawn once.
	Screen, Canvas bool
	// SpeakerTiles shows only a screen large, or else the tutor.
	SpeakerTiles bool
	// RecordDelivery keeps what RateFloor needs, which grows with the run.
	RecordDelivery bool
}

// Add makes a person, who does nothing until Join. Add everyone before anyone joins.
func (r *Room) Add(config Config) *Person {
	p := &Person{
		room: r, index: len(r.people), tutor: config.Tutor, present: Span{Never, Never},
		rand: rand.New(rand.NewPCG(config.Seed, 0)), recordsDelivery: config.RecordDelivery, speakerTiles: config.SpeakerTiles,
	}
	p.camera.init(config.Media, config.Screen)
	p.microphone.init(config.Media)
	p.microphone.inTurn = config.InTurn
	if config.Screen {
		p.screen = newScreen(config.Canvas)
	}
	if config.CameraOff {
		p.camera.off.add(Span{0, Never})
	}
	if config.MicrophoneOff {
		p.microphone.off.add(Span{0, Never})
		p.microphone.quiet.add(Span{0, Never})
	}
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

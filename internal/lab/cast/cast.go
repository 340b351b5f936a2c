// Package cast turns a scenario's rooms into stand-ins, and what they saw into a
// report. It is the part that bench and sim have in common.
package cast

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/lab/check"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/track"
)

// quirks are how each behaviour departs from Chromium. A liar's are in its signalling.
var quirks = map[scenario.Behaviour]endpoint.Quirks{
	scenario.Slow:         {NACKDelay: 600 * time.Millisecond},
	scenario.Greedy:       {NACKEverything: 10},
	scenario.Mute:         {NoFeedback: true},
	scenario.KeyframeSpam: {KeyframeEvery: 50 * time.Millisecond},
}

// Lesson is a room of a scenario with its stand-ins. It is for one goroutine at a time.
type Lesson struct {
	scenario.Lesson
	Room     standin.Room
	Standins []*standin.Person // in step with People
	seeds    *rand.Rand

	reportsTracks bool
}

// NewLesson makes a room's stand-ins. None of them has joined.
func NewLesson(s *scenario.Scenario, plan scenario.Lesson) *Lesson {
	// The links draw from the low streams of the same seed.
	const lessonStreams = 1 << 48
	l := &Lesson{Lesson: plan, seeds: rand.New(rand.NewPCG(s.Seed, lessonStreams+uint64(plan.Index))), reportsTracks: s.ReportsTracks()}
	m := plan.Rooms.Media
	media := standin.Media{
		VideoBps: m.VideoBps, AudioBps: m.AudioBps, FPS: float64(m.FPS), AudioPackets: m.AudioPackets,
		FrameSpread: m.FrameSpread, KeyframeFactor: m.KeyframeFactor, LeastKeyframe: m.LeastKeyframe, Lags: m.EncoderLags,
		SmallBps: m.SmallBps, Browser: m.Client == scenario.SDK, NoWorker: m.NoWorker,
	}
	for _, p := range plan.People {
		l.Standins = append(l.Standins, l.Room.Add(standin.Config{
			Media: media, Tutor: p.Tutor, Seed: l.Seed(), RecordDelivery: p.Via != "",
			CameraOff: p.CameraOff, MicrophoneOff: p.MicrophoneOff, InTurn: p.InTurn,
			Screen: p.Screen != "", Canvas: p.Screen == scenario.Canvas, SpeakerTiles: p.Tiles == scenario.Speaker,
		}))
	}
	return l
}

// Seed draws a new number, which follows from the scenario's seed.
func (l *Lesson) Seed() uint64 { return l.seeds.Uint64() }

// Endpoint configures a new connection of the person in a seat, but for its
// Tracks and Output.
func (l *Lesson) Endpoint(seat int) endpoint.Config {
	media := l.Rooms.Media
	config := endpoint.Config{
		Encoder: l.Standins[seat], CameraBps: l.Standins[seat].CameraBps(), Adapts: media.Adapts, Browser: media.Client == scenario.SDK,
		Quirks: quirks[l.People[seat].Behaviour], Seed: l.Seed(),
	}
	config.ReportsOnRequest = config.Browser && !media.NoWorker
	if l.People[seat].Screen != "" {
		config.ScreenBps = scenario.ScreenBps
	}
	if media.FirstSeq != scenario.RandomSeq {
		config.FirstSeq = new(uint16(media.FirstSeq))
	}
	return config
}

// Announce tells the checker what a member publishes on one connection.
func Announce(member *check.Member, tracks []track.Track) {
	for _, t := range tracks {
		for _, e := range t.Encodings {
			member.Publishes(e.SSRC, e.RTX)
		}
	}
}

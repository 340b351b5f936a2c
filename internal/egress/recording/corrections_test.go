package recording

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/track"
)

func TestALikelyLeapIsCorrectedOnceIfItsStreamEndsUndecided(t *testing.T) {
	const leap = 140 * time.Millisecond
	frame := func(s *script, ms int64, sure, likely time.Duration) {
		s.steps = append(s.steps, step{ms, func() {
			s.add(&client.Frame{
				Member: "ann", Stream: client.Stream{Track: track.Camera}, Codec: track.VP8, Data: []byte{1}, Follows: true,
				Captured: at(ms), EarlySince: at(500), EarlyBy: sure, ProbablyEarlyBy: likely,
			})
		}})
	}
	move := func(s *script) { s.connected(2200, false); s.connected(2300, true) }
	for name, test := range map[string]struct {
		then func(*script)
		want string
	}{
		"the recorder dies":     {func(*script) {}, "[{{500 1500} 140}]"},
		"it was a queue":        {func(s *script) { frame(s, 3000, 0, 0) }, "[]"},
		"it was a leap":         {func(s *script) { frame(s, 3000, leap, 0) }, "[{{500 3000} 140}]"},
		"the relay dies":        {func(s *script) { move(s); frame(s, 3000, 0, 0) }, "[{{500 1500} 140}]"},
		"the stream comes back": {func(s *script) { move(s); frame(s, 3000, leap, 0) }, "[{{500 1500} 140} {{1500 3000} 140}]"},
	} {
		a := newArchive(t)
		s := newScript(t, a, 0, sending("ann", track.Camera))
		s.video("ann", 0, 1400, false)
		frame(s, 1500, 0, leap)
		test.then(s)
		s.sound("ann", 4000, 4500, false)
		s.run(4500)
		var got []Correction
		for _, each := range recordings(a)[0].Tracks {
			got = append(got, each.Corrections...)
		}
		if fmt.Sprint(got) != test.want {
			t.Errorf("%s: got %v, want %s", name, got, test.want)
		}
	}
}

func TestTheNextRecorderSettlesADeadOnesGuess(t *testing.T) {
	for name, test := range map[string]struct {
		behindMS int64 // the timestamps, at the next recorder
		want     string
	}{
		"it was a queue":       {5, "[]"},
		"it was a longer leap": {190, "[{{500 1500} 190}]"},
		"it is another stream": {7000, "[{{500 1500} 140}]"},
	} {
		a := newArchive(t)
		play := func(from, until, behindMS int64, likely time.Duration) *script {
			s := newScript(t, a, from, sending("ann", track.Camera))
			for ms := from; ms <= until; ms += 100 {
				s.steps = append(s.steps, step{ms, func() {
					s.add(&client.Frame{
						Member: "ann", Stream: client.Stream{Track: track.Camera}, Codec: track.VP8, Data: keyframe, Keyframe: true, Follows: ms > from,
						Captured: at(ms), Timestamp: uint32(90 * (10_000 + ms - behindMS)), EarlySince: at(500), ProbablyEarlyBy: likely,
					})
				}})
			}
			return s
		}
		play(0, 1500, 0, 140*time.Millisecond).run(2500)
		play(5000, 7000, test.behindMS, 0).finish(7100)
		if got := fmt.Sprint(recordings(a)[0].Tracks[0].Corrections); got != test.want {
			t.Errorf("%s: got %v, want %s", name, got, test.want)
		}
	}
}

package scenarios_test

import (
	"math"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// mostPackets is about two seconds of a core. A larger scenario is played with
// fewer lessons of each kind, under the same bounds.
const mostPackets = 800_000

// playedWhole have bounds on events so rare that fewer lessons would say nothing.
var playedWhole = []string{"lossy"}

// knownMisses are the bounds that the relay does not meet, each with the most that it may miss by.
// docs/repair.md gives the causes, under its limits.
var knownMisses = map[string]struct {
	field string
	most  float64
}{
	"rfc8867-download": {"late_frames", 0.17},
}

func TestEveryScenarioThatNeedsNoClusterMeetsItsBounds(t *testing.T) {
	for _, name := range scenario.Builtins() {
		s, err := scenario.Load(name)
		if err != nil {
			t.Fatal(err)
		}
		if slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Kind.OnRelay() }) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if share := mostPackets / packets(s); share < 1 && !slices.Contains(playedWhole, name) {
				thin(s, share)
			}
			known, hasMiss := knownMisses[name]
			at := slices.IndexFunc(s.Expect, func(e report.Expectation) bool { return e.Field == known.field })
			var bound float64
			if hasMiss {
				bound, s.Expect[at].Max = *s.Expect[at].Max, &known.most
			}
			result, err := sim.Run(s, sim.Options{})
			if err != nil {
				t.Fatal(err)
			}
			r := result.Report
			if r.Verdict != report.Pass {
				_ = r.Print(t.Output())
				t.Fail()
			} else if hasMiss && r.Expectations[at].Value <= bound {
				t.Error("it meets its own bound now: take it off knownMisses")
			}
		})
	}
}

// packets is about how many the relays forward.
func packets(s *scenario.Scenario) (sum float64) {
	for _, lesson := range s.Lessons() {
		lasts, m := s.Warmup+s.Duration, lesson.Rooms.Media
		if lesson.Rooms.Stay > 0 {
			lasts = lesson.Rooms.Stay
		}
		perSecond := float64(m.VideoBps)/8/scenario.MaxPacket + float64(m.FPS+m.AudioPackets)
		sum += float64(lesson.VideoStreams()) * perSecond * lasts.Seconds()
	}
	return sum
}

// thin keeps a share of each kind of lesson, and of each shared link. Multiples follow by themselves.
func thin(s *scenario.Scenario, share float64) {
	for i := range s.Rooms {
		s.Rooms[i].Count = int(math.Ceil(float64(s.Rooms[i].Count) * share))
	}
	for name, link := range s.Shared {
		link.Down.Bps, link.Up.Bps = link.Down.Bps*share, link.Up.Bps*share
		s.Shared[name] = link
	}
	for _, e := range s.Expect {
		if e.Field == "video_streams" && e.Min != nil { // the one bound that is a count of lessons
			*e.Min *= share
		}
	}
}

package scenarios_test

import (
	"math"
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
)

// mostPackets is about two seconds of a core. A larger scenario is played with
// fewer lessons of each kind, under the same bounds.
const mostPackets = 800_000

// playedWhole have bounds on events so rare that fewer lessons would say nothing.
var playedWhole = []string{"lossy", "swing", "swing-av1"}

// ceiling is the open bug for which a bound is missed, and the most that its figure may be meanwhile.
type ceiling struct {
	bug  string
	most float64
}

// ceilings are by scenario and bound. Each bound is still checked, as expected to fail.
var ceilings = map[string]map[string]ceiling{
	"real-lessons": {"lecture.page_p99_ms": {"slow-first-page", 6500}},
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
			play(t, s)
		})
	}
}

// play requires the promises, and each bound or else its ceiling.
func play(t *testing.T, s *scenario.Scenario) {
	t.Helper()
	missed := map[int]float64{} // their own bounds, by index
	for i, e := range s.Expect {
		if ceiling, known := ceilings[s.Name][e.Scope+"."+e.Field]; known {
			missed[i], s.Expect[i].Max = *e.Max, &ceiling.most
		}
	}
	result, err := sim.Run(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	r, stillMissed := result.Report, 0
	if r.Verdict != report.Pass {
		_ = r.Print(t.Output())
		t.Fail()
	}
	for i, bound := range missed {
		o := r.Expectations[i]
		name := o.Scope + "." + o.Field
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, ceilings[s.Name][name].bug, func(t testing.TB) {
				if o.Value > bound {
					stillMissed++
					t.Errorf("it is %.4g, against %v", o.Value, bound)
				}
			})
		})
	}
	if len(missed) != len(ceilings[s.Name]) || stillMissed != len(missed) {
		t.Error("it no longer misses the bounds that have ceilings: take those away")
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

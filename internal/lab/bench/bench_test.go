package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/harness/harnesstest"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/lab/timed"
)

func TestMain(m *testing.M) { harnesstest.Main(m) }

// Thin media and one shard keep a run to a small part of a core.
const (
	thinMedia = "media: {video: 60kbps, fps: 15, audio: 16kbps}\n"
	oneShard  = "--shards=1"
)

// stalledMS is the silence after which clients and relays suspect each other.
const stalledMS = 250

func play(t testing.TB, s *scenario.Scenario, options Options) *Result {
	t.Helper()
	options.Cluster = harness.Config{Binary: harnesstest.Binary(t), Zones: options.Cluster.Zones, Args: append(options.Cluster.Args, oneShard)}
	result, err := Run(t.Context(), s, options)
	if errors.Is(err, context.DeadlineExceeded) {
		timed.Missed(t, "the scenario could not be played: %v", err)
		t.SkipNow()
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			_ = result.Report.Print(t.Output())
		}
	})
	return result
}

// wantRightAnswers asserts what holds however slow the machine is, and then that everyone got in, and came back within the promised 3 s.
func wantRightAnswers(t testing.TB, result *Result) {
	t.Helper()
	wantPromisesKept(t, result)
	wantPlayedInTime(t, result)
}

func wantPromisesKept(t testing.TB, result *Result) {
	t.Helper()
	r := result.Report
	for _, promise := range []report.Promise{r.Promises.Identical, r.Promises.Budget, r.Promises.Durable} {
		if promise.Violations > 0 {
			t.Errorf("violations: %q", promise.Examples)
		}
	}
	// A busy machine may preempt a relay inside one system call, which one with no deadline filter must then count. That is only its own word, and so no pass.
	const oneBatch = 64
	age := r.Promises.Age
	if float64(age.Violations) > min(result.Part.Cost.InGap, oneBatch) {
		t.Errorf("violations: %q", age.Examples)
	} else if age.Violations > 0 {
		timed.Missed(t, "a relay lost its processor as it sent %q", age.Examples)
	}
	if len(result.Part.Crashes) > 0 {
		t.Error(result.Part.Crashes)
	}
	wantCleanResumes(t, result)
}

// wantCleanResumes asserts the part of the promise to resume that no stall excuses: a keyframe comes first, and nothing stale.
func wantCleanResumes(t testing.TB, result *Result) {
	t.Helper()
	if resume := result.Report.Promises.Resume; resume.Violations > lateResumes(result, math.MaxInt64) {
		t.Errorf("of %d violations, not all are late resumes: %q", resume.Violations, resume.Examples)
	}
}

// lateResumes counts those that took over the promised time, and less than longest.
func lateResumes(result *Result, longest time.Duration) (late uint64) {
	for _, group := range result.Part.Score.Rooms {
		for _, took := range group.Resumes {
			if took > standin.ResumeLimit && took < longest {
				late++
			}
		}
	}
	return late
}

func wantPlayedInTime(t testing.TB, result *Result) {
	t.Helper()
	r := result.Report
	if len(result.Part.Troubles) > 0 || r.Total.FailedJoins > 0 || r.Promises.Identical.Checked == 0 {
		if r.Harness.LagP99MS <= stalledMS {
			t.Fatal("the scenario was not played as written")
		}
		timed.Missed(t, "the scenario was not played as written, and the load generator fell %.0f ms behind", r.Harness.LagP99MS)
		t.SkipNow()
	}
	for _, violation := range r.Promises.Resume.Examples {
		if strings.Contains(violation, "never resumed") && r.Harness.LagP99MS <= stalledMS {
			t.Error(violation)
		} else {
			timed.Missed(t, "%s", violation)
		}
	}
}

type faultCase struct {
	event       string
	moves, cold bool
	links       string // in place of those that are sized by the thin media
}

var faultCases = []faultCase{
	{event: "kill: busiest, restart_after: 1s, disk: empty", moves: true},
	{event: "kill: store-leader, restart_after: 1s, disk: old"},
	{event: "kill: standby, restart_after: 1s, disk: kept"},
	{event: "kill: busiest", moves: true, cold: true},
	{event: "kill: busiest", moves: true, cold: true, links: "links: {clean: {down: 3Mbps}, wifi2: {down: 3Mbps}}"},
	{event: "pause: busiest, for: 6s", moves: true},
	{event: "starve: busiest, cpu: 0.05, for: 3s"},
	{event: "drain: busiest", moves: true},
	{event: "cut_off: busiest, from: all", moves: true},
	{event: "cut_off: busiest, from: cluster, for: 6s", moves: true},
	{event: "cut_off: busiest, from: clients, direction: in", moves: true},
	{event: "cut_off: busiest, from: clients, direction: out", moves: true},
	{event: "cut_off: busiest, from: standby, for: 3s"},
}

// The runs mostly wait, so they are played side by side. One whose load generator then falls behind is played alone afterwards.
func TestEveryFaultKeepsThePromises(t *testing.T) {
	timed.Test(t)
	slots := make(chan struct{}, min(6, runtime.GOMAXPROCS(0)))
	crowded := make([]bool, len(faultCases))
	var runs sync.WaitGroup
	for i, c := range faultCases {
		runs.Go(func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			t.Run(c.event, func(t *testing.T) {
				result := c.play(t)
				if crowded[i] = result.Report.Harness.LagP99MS > stalledMS; !crowded[i] {
					c.wantEffects(t, result)
				}
			})
		})
	}
	runs.Wait()
	for i, c := range faultCases {
		if crowded[i] {
			t.Run(c.event+", alone", func(t *testing.T) { c.wantEffects(t, c.play(t)) })
		}
	}
}

func (c faultCase) scenario(t *testing.T) *scenario.Scenario {
	return parse(t, thinMedia+c.links+fmt.Sprintf(`
name: fault
relays: 3
warmup: 1s
duration: 9s
rooms:
  - {name: trios, count: 3, people: [{count: 2, link: clean}, {count: 1, link: wifi2, behaviour: greedy}]}
events:
  - {at: 0s, set_budget: trios, to: {ratio: 0.1, burst_bytes: 4000}}
  - {at: 0s, remove_member: trios, share: 0.1}
  - {at: 200ms, %s}
`, c.event))
}

func (c faultCase) play(t *testing.T) *Result {
	result := play(t, c.scenario(t), Options{Cold: c.cold})
	wantPromisesKept(t, result)
	return result
}

func (c faultCase) wantEffects(t *testing.T, result *Result) {
	r := result.Report
	if c.cold {
		expectLateColdResumes(t, result)
	}
	if c.cold && c.links == "" {
		expectSmallLinksToBeFull(t, result)
	}
	wantPlayedInTime(t, result)
	if c.moves && (r.Relay.RoomsMoved == 0 || r.Promises.Resume.Checked == 0) {
		t.Error("no room left the failed relay")
	}
	if unmoved := r.Relay.UnmovedMS; (r.Relay.RoomsMoved > 0) != (unmoved < 1000*r.DurationS) {
		t.Errorf("%d rooms moved, and none in the last %v ms", r.Relay.RoomsMoved, unmoved)
	}
	if r.Promises.Durable.Checked == 0 || r.Promises.Budget.Checked == 0 {
		t.Error("a promise went unchecked")
	}
}

func TestThePromisesHoldOnTURN(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	const faults = `
name: turn
relays: 3
duration: 9s
events:
  - {at: 0s, set_budget: trios, to: {ratio: 0.1, burst_bytes: 4000}}
  - {at: 0s, remove_member: trios, share: 0.1}
  - {at: 200ms, kill: busiest}
`
	t.Run("single connections", func(t *testing.T) {
		t.Parallel()
		wantPromisesOnTURN(t, parse(t, thinMedia+faults+`
warmup: 1s
rooms: [{name: trios, count: 3, people: [{count: 2, link: clean}, {count: 1, link: wifi2}]}]
`))
	})
	t.Run("bonds", func(t *testing.T) {
		t.Parallel()
		result := wantPromisesOnTURN(t, parse(t, thinMedia+faults+`
warmup: 10s
links: {stalling: {loss: 0.03, delay: 20ms, stall: {every: 1500ms, for: 130ms}}}
rooms: [{name: trios, count: 3, people: [{link: clean}, {count: 2, link: stalling}]}]
`))
		if !slices.ContainsFunc(result.Part.Notes, func(note string) bool { return strings.Contains(note, "bonds of TURN connections") }) {
			t.Error("no bond grew")
		}
		if result.Report.Promises.Age.Checked == 0 {
			t.Error("nothing was resent")
		}
	})
}

func wantPromisesOnTURN(t testing.TB, s *scenario.Scenario) *Result {
	result := play(t, s, Options{TURN: true})
	if i := slices.IndexFunc(result.Part.Notes, func(note string) bool { return strings.HasPrefix(note, noWitness) }); i >= 0 {
		t.Skip(result.Part.Notes[i])
	}
	wantRightAnswers(t, result)
	if p := result.Report.Promises; p.Resume.Checked == 0 || p.Durable.Checked == 0 || p.Budget.Checked == 0 {
		t.Error("a promise went unchecked")
	}
	return result
}

func TestPeopleComeGoMoveAndConnectTwice(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	result := play(t, parse(t, thinMedia+`
name: churn
warmup: 1s
duration: 8s
rooms:
  - {name: twice, count: 2, people: [{count: 2, link: clean}]}
  - {name: moving, count: 2, people: [{count: 2, link: clean}]}
  - {name: brief, count: 2, start: 0s, stay: 6s, people: [{count: 2, link: clean}]}
  - {name: quiet, people: [{microphone: false}, {camera: false}]}
events:
  - {at: 0s, mute: quiet}
  - {at: 0s, second_connection: twice, share: 0.5}
  - {at: 0s, rebind: moving}
`), Options{Plot: true})
	wantRightAnswers(t, result)
	for name, calls := range result.Report.Rooms {
		if calls.VideoKbps == 0 {
			t.Errorf("nobody in %s saw any video", name)
		}
	}
	if quiet := result.Part.Score.Rooms["quiet"]; len(quiet.Viewers) != 1 || quiet.Audio.All > 50 {
		t.Errorf("%d saw a camera, and %d audio packets were sent after the mute", len(quiet.Viewers), quiet.Audio.All)
	}
	if err := result.Timeline.WriteHTML(filepath.Join(t.TempDir(), "plots.html"), result.Report); err != nil {
		t.Error(err)
	}
}

func TestSeveralThreadsPlayEveryLessonInTurns(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	result := play(t, parse(t, thinMedia+`
name: turns
warmup: 1s
duration: 3s
rooms: [{name: pairs, count: 12, people: [{count: 2, link: clean}]}]
`), Options{Threads: 2})
	wantRightAnswers(t, result)
	const twoCleanLinksMS = 20
	if r := result.Report; r.Relay.VideoStreams == 0 || r.Total.FrameDelayP50MS < twoCleanLinksMS {
		t.Errorf("%d streams, delayed by %v ms", r.Relay.VideoStreams, r.Total.FrameDelayP50MS)
	}
}

func TestLessonsPastTheCapacityAreRefusedWholeAndCountInNothingElse(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	result := play(t, parse(t, thinMedia+`
name: full
warmup: 0s
duration: 13s
rooms:
  - {name: running, count: 2, people: [{count: 2, link: clean}]}
  - {name: surplus, count: 3, start: 0s, people: [{count: 3, link: clean}]}
`), Options{Cluster: harness.Config{Args: []string{"--capacity=8"}}})
	wantRightAnswers(t, result)
	r := result.Report
	if r.Rooms["surplus"] != (report.Calls{RefusedJoins: 9}) || r.Total.RefusedJoins != 9 || r.Relay.VideoStreams != 4 || r.Verdict == report.Pass {
		t.Errorf("surplus: %+v", r.Rooms["surplus"])
	}
}

func TestAnIdleRelayCountsTowardImbalanceAndASplitLessonFails(t *testing.T) {
	s := parse(t, "duration: 1s\nrooms: [{name: pair, people: [{count: 2}]}]")
	part := &Part{Cost: Cost{Streams: []float64{40, 20, 0}}}
	if r := part.judge(s); r.Relay.Imbalance != 2 || r.Verdict != report.Pass {
		t.Errorf("imbalance %v, %s", r.Relay.Imbalance, r.Verdict)
	}
	if part.Split = 1; part.judge(s).Verdict != report.Fail {
		t.Error("a lesson that was refused in part did not fail the run")
	}
}

func TestTheMergedPartsOfARunningClusterCoverEveryRoomOnce(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	cluster := harnesstest.Start(t, 1, oneShard)
	s := parse(t, thinMedia+"name: parts\nwarmup: 1s\nduration: 3s\nrooms: [{name: pairs, count: 5, people: [{count: 2, link: clean}]}]")
	var paths []string
	var checked uint64
	for part := range 2 {
		result := play(t, s, Options{Attach: &Attach{
			URLs: cluster.URLs(), APIKey: cluster.Keys.APIKeys[0], Part: part, Parts: 2, Transit: time.Millisecond,
		}})
		checked += result.Report.Promises.Identical.Checked
		paths = append(paths, filepath.Join(t.TempDir(), "part.json"))
		if err := result.Part.Save(paths[part]); err != nil {
			t.Fatal(err)
		}
	}
	merged, err := Merge(s, paths)
	if err != nil {
		t.Fatal(err)
	}
	wantRightAnswers(t, merged)
	if r := merged.Report; r.Relay.VideoStreams != 10 || r.Promises.Identical.Checked != checked {
		t.Errorf("merged %d streams and %d packets, want 10 and %d", r.Relay.VideoStreams, r.Promises.Identical.Checked, checked)
	}
	for _, wrong := range [][]string{paths[:1], {paths[0], paths[0]}} {
		if _, err := Merge(s, wrong); err == nil {
			t.Errorf("merged %q", wrong)
		}
	}
	if page, err := cluster.Nodes[0].API().Rooms(t.Context(), "", 10); err != nil || len(page.Rooms) > 0 {
		t.Errorf("rooms left behind: %v, %v", page.Rooms, err)
	}
}

func TestASavedPartGivesTheReportOfItsRun(t *testing.T) {
	timed.Test(t)
	t.Parallel()
	s := parse(t, thinMedia+`
name: saved
warmup: 0s
duration: 2s
shared: {campus: {down: 1Mbps}}
rooms: [{name: pair, people: [{count: 2, via: campus}]}]
events: [{at: 0s, competing_flow: campus}]
`)
	played, path := play(t, s, Options{}), filepath.Join(t.TempDir(), "part.json")
	if err := played.Part.Save(path); err != nil {
		t.Fatal(err)
	}
	merged, err := Merge(s, []string{path})
	if err != nil {
		t.Fatal(err)
	}
	if len(merged.Report.Shared) != 1 || !reflect.DeepEqual(merged.Report, played.Report) {
		t.Errorf("the merged report is %+v", merged.Report)
	}
}

package sim_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/sim"
	"github.com/brightbay/brightrelay/internal/media"
)

const mixed = `
name: mixed <b>
duration: 2s
warmup: 1s
media: {video: 200kbps}
shared: {campus: {down: 1.5x, up: 2x}}
rooms:
  - {name: behind, count: 34, join_over: 200ms, people: [{link: clean}, {link: wifi8, via: campus}]}
  - {name: apart, count: 3, people: [{link: wifi2}, {count: 2, link: mobile15}]}
events: [{at: 500ms, outage: campus, for: 300ms}]
`

func parse(t testing.TB, file string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(file))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func run(t testing.TB, s *scenario.Scenario, options sim.Options) *sim.Result {
	t.Helper()
	result, err := sim.Run(s, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func mustPass(t *testing.T, r *report.Report) {
	t.Helper()
	if r.Verdict != report.Pass {
		_ = r.Print(t.Output())
		t.Fail()
	}
}

func TestResultFollowsFromTheSeedAlone(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := parse(t, mixed)
	first := run(t, s, sim.Options{})
	runtime.GOMAXPROCS(4)
	again := run(t, s, sim.Options{Plot: true})
	if !reflect.DeepEqual(first.Report, again.Report) || !reflect.DeepEqual(first.Counters, again.Counters) {
		t.Errorf("%+v\nthen\n%+v", first.Report, again.Report)
	}
	s.Seed++
	if other := run(t, s, sim.Options{}); other.Report.Total == first.Report.Total {
		t.Error("another seed gave the same figures")
	}
}

func TestHashNoticesAnExpiryThatMovesByANanosecond(t *testing.T) {
	s := parse(t, "{duration: 1s, rooms: [{name: pair, people: [{link: clean}, {link: mobile15}]}]}")
	usual := run(t, s, sim.Options{}).Counters["pair"]
	moved := run(t, s, sim.Options{OnRoom: func(r *media.Room) {
		budget := media.DefaultBudget
		budget.MaxAge++
		r.SetBudget(budget)
	}}).Counters["pair"]
	if hash := len(usual) - 1; usual[hash] == moved[hash] || !slices.Equal(usual[:hash], moved[:hash]) {
		t.Errorf("the hash alone should differ:\n%v\n%v", usual, moved)
	}
}

func TestCleanLinksDeliverEverythingAfterTheirDelay(t *testing.T) {
	var cores atomic.Int32
	r := run(t, parse(t, `
duration: 10s
shared: {campus: {down: 4x, up: 4x}}
rooms:
  - {name: direct, count: 2, people: [{count: 3, link: clean}]}
  - {name: behind, count: 4, people: [{count: 2, link: clean, via: campus}]}
  - {name: brief, start: 2s, stay: 5s, people: [{count: 2, link: clean}]}
expect:
  total.late_frames: {max: 0}
  total.late_audio: {max: 0}
  total.frozen: {max: 0}
  total.resent_ratio: {max: 0}
  total.video_kbps: {min: 1450, max: 1550}
  total.frame_delay_p50_ms: {min: 30, max: 60}   # 20 on the way, and 13 for a frame's bytes at each hop
  brief.join_p99_ms: {min: 120, max: 500}
  campus.peak_load: {min: 0.25, max: 0.4}
  campus.rate_floor: {min: 0.93, max: 1}
  relay.video_streams: {min: 22, max: 22}
  relay.rss_mb: {min: 1}                         # only bench can judge this
`), sim.Options{OnCore: func(*media.Core) { cores.Add(1) }})
	mustPass(t, r.Report)
	if cores.Load() != 7 || r.Report.Promises.Identical.Checked == 0 || len(r.Report.Notes) != 1 {
		t.Errorf("%d cores, %+v", cores.Load(), r.Report)
	}
}

func TestEventsOnRoomsTakeEffect(t *testing.T) {
	var sentToRemoved atomic.Int32
	r := run(t, parse(t, `
duration: 10s
rooms:
  - {name: removed, people: [{count: 2, link: clean}]}
  - {name: rebound, people: [{count: 2, link: clean}]}
  - {name: doubled, people: [{count: 2, link: clean}]}
  - {name: starved, people: [{count: 2, link: wifi8}]}
events:
  - {at: 0s, set_budget: starved, to: {ratio: 0.01, burst_bytes: 3000}}
  - {at: 2s, remove_member: removed}
  - {at: 2s, rebind: rebound}
  - {at: 2s, second_connection: doubled, share: 0.5}
expect:
  removed.late_frames: {max: 0}
  rebound.late_frames: {min: 0.01, max: 0.15}    # the next ICE check is half a second away
  doubled.late_frames: {min: 0.001, max: 0.1}
  starved.resent_ratio: {max: 0.02}
`), sim.Options{Tap: func(p sim.Packet) bool {
		if p.Person < 2 && p.At > 2*time.Second+media.TickInterval {
			sentToRemoved.Add(1)
		}
		return true
	}})
	mustPass(t, r.Report)
	if sentToRemoved.Load() > 0 {
		t.Errorf("%d packets to or from removed members", sentToRemoved.Load())
	}
}

func TestChangedByteBreaksThePromise(t *testing.T) {
	r := run(t, parse(t, "duration: 1s\nrooms: [{name: pair, people: [{count: 2}]}]"), sim.Options{Tap: func(p sim.Packet) bool {
		if p.Up && !p.RTCP && p.At > 0 {
			// The relay gets another version first, which the checker never sees arrive.
			forged := append([]byte(nil), p.Data...)
			forged[len(forged)/2]++
			p.Peer.ReceiveRTP(p.Now, forged)
		}
		return true
	}})
	if r.Report.Promises.Identical.Violations == 0 || r.Report.Verdict != report.Fail {
		t.Errorf("%+v", r.Report)
	}
}

func TestRelayFaultsAreRefused(t *testing.T) {
	s, err := scenario.Load("failover")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := sim.RunSeeds(s, 2, sim.Options{}); err == nil || !strings.Contains(err.Error(), "events[2].kill") {
		t.Errorf("got %v", err)
	}
}

func TestPoolFailsIfOneSeedDoes(t *testing.T) {
	s := parse(t, "duration: 3s\nseed: 5\nrooms: [{name: pair, people: [{count: 2}]}]")
	var rates []float64
	for i := range uint64(2) {
		seeded := *s
		seeded.Seed += i
		rates = append(rates, run(t, &seeded, sim.Options{}).Report.Total.VideoKbps)
	}
	// The bound lies between the lower seed and the mean of both.
	low, high := min(rates[0], rates[1]), max(rates[0], rates[1])
	s.Expect = []report.Expectation{{Scope: "pair", Field: "video_kbps", Min: new(low + (high-low)/4)}}
	pool, err := sim.RunSeeds(s, 2, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	if err := pool.PrintSeeds(&table); err != nil {
		t.Fatal(err)
	}
	if !pool.Report.Expectations[0].Met || pool.Report.Verdict != report.Fail || pool.Seeds[1].Total.VideoKbps != rates[1] || !strings.Contains(table.String(), "1/2") {
		t.Errorf("rates %v, pool %+v\n%s", rates, pool.Report, &table)
	}
}

func TestPageHasEveryPlotAndLoadsNothing(t *testing.T) {
	r := run(t, parse(t, mixed), sim.Options{Plot: true})
	path := filepath.Join(t.TempDir(), "run.html")
	if err := r.Timeline.WriteHTML(path, r.Report); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	page := string(content)
	for _, want := range []string{"Shared link campus", "behind on wifi8 via campus", "Mean of 34", ">estimate<", ">resent<", ">in the bucket<", ">in the pacer<", `polyline class="late"`, "mixed &lt;b&gt;"} {
		if !strings.Contains(page, want) {
			t.Errorf("no %q", want)
		}
	}
	for _, unwanted := range []string{"http", "src=", "NaN", "Inf", "ZgotmplZ"} {
		if strings.Contains(page, unwanted) {
			t.Errorf("has %q", unwanted)
		}
	}
}

func BenchmarkScenario(b *testing.B) {
	for _, name := range []string{"lossy", "storm"} {
		b.Run(name, func(b *testing.B) {
			s, err := scenario.Load(name)
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				run(b, s, sim.Options{})
			}
		})
	}
}

func TestWhatIsOffSendsNothingAndCountsInNoFigure(t *testing.T) {
	var fromOff, duringMute, afterMute atomic.Int32
	r := run(t, parse(t, `
duration: 10s
rooms:
  - {name: off, people: [{link: clean}, {count: 2, camera: false, microphone: false}]}
  - {name: muting, people: [{count: 3, link: clean}]}
events: [{at: 2s, mute: muting, for: 4s}]
expect:
  total.late_frames: {max: 0}
  total.late_audio: {max: 0}
  total.frozen: {max: 0}
  total.video_kbps: {min: 1450}
  total.join_p99_ms: {max: 500}
  relay.video_streams: {min: 8, max: 8}
`), sim.Options{Tap: func(p sim.Packet) bool {
		const lastOff, lastTutor = 2, 3
		switch {
		case !p.Up || p.RTCP || p.Person == 0 || p.Person == lastTutor:
		case p.Person <= lastOff:
			fromOff.Add(1)
		case p.At > 6*time.Second:
			afterMute.Add(1)
		case p.At > 2100*time.Millisecond:
			duringMute.Add(1)
		}
		return true
	}})
	mustPass(t, r.Report)
	if fromOff.Load() != 0 || duringMute.Load() != 0 || afterMute.Load() < 1000 {
		t.Errorf("%d packets from those who are off, %d in the mute, %d after it", fromOff.Load(), duringMute.Load(), afterMute.Load())
	}
}

func TestCameraThatStaysDarkAfterAMuteIsLateAndFrozen(t *testing.T) {
	total := run(t, parse(t, `
duration: 10s
rooms: [{name: pair, people: [{camera: false}, {link: clean}]}]
events: [{at: 2s, mute: pair, for: 6s}]
`), sim.Options{Tap: func(p sim.Packet) bool { return p.At < 3*time.Second }}).Report.Total
	if math.Abs(total.LateFrames-0.5) > 0.02 || math.Abs(total.Frozen-0.5) > 0.02 {
		t.Errorf("%+v", total)
	}
}

func TestBoundOnAFigureWithNothingToCountIsMissed(t *testing.T) {
	s := parse(t, `
duration: 1s
shared: {campus: {down: 2x}}
rooms: [{name: dark, people: [{count: 2, via: campus, camera: false, microphone: false}]}]
expect: {campus.recovery_ms: {max: 1000}, campus.up_queue_drops: {max: 0}}
`)
	for _, field := range report.Fields(report.Calls{}) {
		if !strings.HasSuffix(field, "_joins") { // Counts of people have everyone to count.
			s.Expect = append(s.Expect, report.Expectation{Scope: report.ScopeTotal, Field: field, Max: new(1e9)})
		}
	}
	for _, outcome := range run(t, s, sim.Options{}).Report.Expectations {
		if outcome.Met || !outcome.Uncounted {
			t.Errorf("%+v", outcome)
		}
	}
}

func TestViewersOnGoodLinksRestInARoomThatCannot(t *testing.T) {
	s := parse(t, `
duration: 5s
rooms: [{name: class, count: 2, people: [{count: 3, link: clean}, {link: mobile15}]}]
`)
	usual, filling := run(t, s, sim.Options{}), run(t, s, sim.Options{Filling: true})
	mustPass(t, filling.Report)
	if *usual.Counters["class"] == *filling.Counters["class"] {
		t.Error("nobody rested")
	}
	if later := filling.Report.Rooms["class"].FrameDelayP50MS - usual.Report.Rooms["class"].FrameDelayP50MS; later > 4 {
		t.Errorf("frames came %v ms later", later)
	}
}

func TestOnlyRoomsOnGoodLinksRest(t *testing.T) {
	s := parse(t, `
duration: 5s
rooms:
  - {name: good, count: 2, people: [{count: 2, link: clean}]}
  - {name: lossy, count: 2, people: [{link: clean}, {link: mobile15}]}
`)
	usual, filling := run(t, s, sim.Options{}), run(t, s, sim.Options{Filling: true})
	mustPass(t, filling.Report)
	if *usual.Counters["lossy"] != *filling.Counters["lossy"] {
		t.Error("a room with a lossy link was served differently")
	}
	good := filling.Report.Rooms["good"]
	if later := good.FrameDelayP50MS - usual.Report.Rooms["good"].FrameDelayP50MS; later < 1 || later > 6 || good.LateFrames > 0 {
		t.Errorf("on good links, frames came %v ms later, and %v of them late", later, good.LateFrames)
	}
}

func TestTheCountersAndThePageSayWhyAnEstimateWasCut(t *testing.T) {
	r := run(t, parse(t, `
duration: 4s
media: {adapts: true}
rooms: [{name: pair, people: [{link: clean}, {link: clean}]}]
events: [{at: 1s, set_link: clean, to: {up: 1200kbps}}]`), sim.Options{Plot: true})
	var counters strings.Builder
	path := filepath.Join(t.TempDir(), "page.html")
	if err := errors.Join(r.PrintCounters(&counters), r.Timeline.WriteHTML(path, r.Report)); err != nil {
		t.Fatal(err)
	}
	if text := counters.String(); !strings.Contains(text, "uplink cut: queue") || strings.Contains(text, "downlink cut") {
		t.Errorf("only the uplink has shrunk:\n%s", text)
	}
	if page, err := os.ReadFile(path); err != nil || !regexp.MustCompile(`cut at 1\.\d s: queue`).Match(page) {
		t.Errorf("the page does not name the cut (%v)", err)
	}
}

// Package sim plays a scenario in virtual time, with the relay's own media core
// and the stand-ins, links and checker that bench uses. The result follows from
// the scenario and its seed alone, however many processors share the work.
//
// Nothing is encrypted, but packets have SRTP's sizes, and receivers guess its
// rollover count as real ones do. There is no cluster, and so no relay fault.
package sim

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/plot"
	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/media"
)

// runStart is the virtual time at which a run begins. Zero means "none", and as on
// a relay's clock it must lie long ago, or the core takes it for a recent event.
const runStart = time.Minute

// Options are the choices that a scenario does not make.
type Options struct {
	// OnCore sees each Core before it is used. Every lesson has its own, and
	// calls come from several goroutines.
	OnCore func(*media.Core)
	// OnRoom is the same for each Room.
	OnRoom func(*media.Room)
	// Tap sees each packet before any link does, and loses it by returning false.
	// Calls for different lessons come from different goroutines.
	Tap func(Packet) bool
	// Takeover, unless zero, is when every room moves to a warm standby, from the start of the measured time.
	Takeover time.Duration
	// Filling lets rooms rest, as a shard does that is filling.
	Filling bool
	// Plot records Result.Timeline.
	Plot bool
}

// Packet is a plain packet on its way between a person and the relay.
type Packet struct {
	At       time.Duration // from the start of the measured time, so negative before it
	Now      time.Duration // the same moment on the relay's clock
	Person   int           // a scenario.Person's Index
	Up, RTCP bool
	Data     []byte      // valid only during the call
	Peer     *media.Peer // the relay's end of the connection
}

// Result is the outcome of a run.
type Result struct {
	Report   *report.Report // judged
	Counters map[string]*Counters
	Timeline *plot.Timeline

	score *cast.Score
}

// run is what all the lessons of one run have in common.
type run struct {
	*scenario.Scenario
	options  Options
	network  *link.Network
	timeline *plot.Timeline
	measured standin.Span
	end      time.Duration
	chosen   map[int][]int // by Event.Index, in rising order

	scores   []*cast.Score // by lesson
	counters []Counters
}

// Run plays a scenario. It fails only for one with an event that needs a cluster.
func Run(s *scenario.Scenario, options Options) (*Result, error) {
	r := &run{Scenario: s, options: options, network: link.NewNetwork(s), chosen: map[int][]int{}}
	for _, e := range s.Events {
		if e.Kind.OnRelay() {
			return nil, fmt.Errorf("events[%d].%s: sim has no cluster to fail; play this scenario with bench", e.Index, e.Kind)
		}
		if e.Share > 0 {
			r.chosen[e.Index] = s.Chosen(e)
		}
	}
	plans := s.Lessons()
	joined := runStart
	for _, plan := range plans {
		for _, p := range plan.People {
			if !plan.Rooms.Late && p.Start == 0 {
				joined = max(joined, runStart+plan.JoinAt+p.After+joinRoundTrips*r.roundTrip(p))
			}
		}
	}
	r.measured = standin.Span{From: joined + s.Warmup, To: joined + s.Warmup + s.Duration}
	r.end = r.measured.To + standin.Deadline
	r.network.Begin(r.measured.From)
	if options.Plot {
		r.timeline = plot.New(s, r.network)
	}
	r.play(plans)
	return r.result(plans), nil
}

func (r *run) roundTrip(p scenario.Person) time.Duration {
	return 2*r.Links[p.Link].Delay + r.Links[p.Link].Jitter
}

// play runs each lesson alone from start to end, which keeps it in the
// processor's cache, but for those that meet on a shared link.
func (r *run) play(plans []scenario.Lesson) {
	r.scores, r.counters = make([]*cast.Score, len(plans)), make([]Counters, len(plans))
	var alone, together []scenario.Lesson
	for _, plan := range plans {
		if sharesLink(plan) {
			together = append(together, plan)
		} else {
			alone = append(alone, plan)
		}
	}
	inParallel(len(alone), runtime.GOMAXPROCS(0), func(i int) {
		l := newLesson(r, alone[i])
		for step := runStart; step < r.end; step += media.TickInterval {
			l.step(step)
		}
		l.finish()
	})
	if len(together) > 0 {
		r.playInLockstep(together)
	}
}

// inParallel calls do for 0 to n-1, on at most the given number of goroutines.
func inParallel(n, workers int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var wg sync.WaitGroup
	for range min(n, workers) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
}

func (r *run) result(plans []scenario.Lesson) *Result {
	result := &Result{
		Report:   &report.Report{Scenario: r.Name, Seed: r.Seed, Mode: "sim", DurationS: r.Duration.Seconds()},
		Counters: map[string]*Counters{}, Timeline: r.timeline, score: &cast.Score{},
	}
	for i, plan := range plans {
		result.score.Merge(r.scores[i])
		result.count(plan.Rooms.Name, &r.counters[i])
		result.Report.Relay.VideoStreams += plan.VideoStreams()
	}
	result.score.Fill(result.Report)
	result.score.FillLinks(result.Report, r.network, r.measured.From)
	result.judge(r.Scenario)
	return result
}

// judge leaves out the bounds on what only real processes have, and says so.
func (r *Result) judge(s *scenario.Scenario) {
	cast.MarkUnplayed(r.Report, s)
	var judged []report.Expectation
	for _, e := range s.Expect {
		cost := e.Scope == report.ScopeRelay && slices.Contains([]string{"cores", "streams_per_core", "rss_mb", "imbalance", "change_p99_ms", "rooms_moved", "unmoved_ms"}, e.Field)
		if cost || strings.HasPrefix(e.Field, "resume_") || e.Scope == report.ScopeHarness {
			r.Report.Notes = append(r.Report.Notes, fmt.Sprintf("%s.%s is not judged: only bench measures it.", e.Scope, e.Field))
		} else {
			judged = append(judged, e)
		}
	}
	r.Report.Judge(judged)
}

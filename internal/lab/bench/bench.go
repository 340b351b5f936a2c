// Package bench plays a scenario against real relay processes, over real sockets,
// and judges it from the clients' side.
//
// Each person is a client.Client behind an emulated link. A room and its people
// belong to one worker, whose thread polls on a timer, so nothing on the packet
// path is locked but a shared link. Every packet passes a tap at the relay's end
// of the link, which decrypts it for the promise checker.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/plot"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/standin"
	"github.com/brightbay/brightrelay/internal/lab/witness"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// joinPatience is how long the warm-up waits for the last person. Whoever is
	// later than that has frames counted as late.
	joinPatience = 15 * time.Second
	// joinAllowance takes its place when the start is fixed beforehand.
	joinAllowance = 5 * time.Second
	// settlePatience is how long a change may stay pending after the measured time.
	settlePatience = 10 * time.Second
)

// Options says where and how a scenario is played.
type Options struct {
	// Cluster describes the nodes to start, but for their number.
	Cluster harness.Config
	// Attach, if set, names a running cluster to use instead.
	Attach *Attach

	Threads  int       // that play the people; zero picks a number by the load
	Progress io.Writer // may be nil
	Plot     bool
	// ProfileDir, if set, gets a CPU and a heap profile of each relay.
	ProfileDir string
	// Cold keeps no standby sessions, so that every failover takes the cold path.
	Cold bool
	// TURN takes all media through the nodes' TURN services.
	TURN bool
}

// run is one playing of a scenario.
type run struct {
	scenario *scenario.Scenario
	options  Options
	network  *link.Network
	relays   *relays
	timeline *plot.Timeline // nil unless it is asked for
	witness  *witness.Log   // nil unless it watches its own cluster's TURN

	workers []*worker
	lessons []*lesson
	people  map[int]*person // by scenario.Person.Index

	measuredFrom atomic.Int64 // a time.Duration; zero until it is known
	joined       atomic.Int64 // people who have had media at least once, or were turned away
	packets      atomic.Int64 // from the relays
	bonds        atomic.Int64 // that they asked for

	background sync.WaitGroup // the events, and what watches the relays
	changes    sync.WaitGroup // API calls that await their acknowledgement
	log        runLog
}

// Run plays a scenario. An error means that it could not be played at all.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Result, error) {
	if err := options.Attach.check(s); err != nil {
		return nil, err
	}
	r := &run{scenario: s, options: options, network: link.NewNetwork(s), people: map[int]*person{}}
	r.options.Progress = cmp.Or(options.Progress, io.Discard)
	if options.Plot {
		r.timeline = plot.New(s, r.network)
	}
	var err error
	if r.relays, err = r.startRelays(ctx); err != nil {
		return nil, err
	}
	defer r.relays.close()
	defer r.stopWorkers()
	watching, stop := context.WithCancel(ctx)
	defer stop()
	r.watchGateways(watching)
	if err := r.cast(); err != nil {
		return nil, err
	}
	defer r.deleteRooms(ctx)
	if err := r.createRooms(ctx); err != nil {
		return nil, err
	}
	return r.play(ctx)
}

func (r *run) play(ctx context.Context) (*Result, error) {
	playing, stop := context.WithCancel(ctx)
	defer r.background.Wait()
	defer stop()
	r.background.Go(func() { r.showProgress(playing) })
	stopProfile := sync.OnceFunc(r.profileSelf())
	defer stopProfile()

	began := client.Now()
	start, err := r.warmUp(playing)
	if err != nil {
		return nil, err
	}
	end := start + r.scenario.Duration
	r.background.Go(func() { r.admit(playing, start, true) })
	r.admitLatecomers(playing, start)
	r.background.Go(func() { r.playEvents(playing, start) })
	r.background.Go(func() { r.watchRecords(playing) })
	if r.timeline != nil {
		r.background.Go(func() { r.samplePlots(playing, start) })
	}
	cost, err := r.measureRelays(playing, start, end)
	if err != nil {
		return nil, err
	}
	if !sleepUntil(playing, end+standin.Deadline) {
		return nil, playing.Err()
	}
	stopProfile()
	r.eachWorker((*worker).finish)

	settling, cancel := context.WithTimeout(playing, settlePatience)
	defer cancel()
	r.awaitChanges(settling)
	r.auditRecords(playing)
	r.retimeBudgets(playing)
	r.hearAppeals(playing, began)
	if bonds := r.bonds.Load(); bonds > 0 {
		r.log.note("The relays asked for %d bonds of TURN connections.", bonds)
	}
	stop()
	r.background.Wait()
	return r.result(start, cost), ctx.Err()
}

// warmUp lets in the rooms that have no `start`, and returns when the measured time begins.
func (r *run) warmUp(ctx context.Context) (start time.Duration, err error) {
	if attach := r.options.Attach; attach != nil && !attach.StartAt.IsZero() {
		start = client.Now() + time.Until(attach.StartAt)
		err = r.joinInStep(ctx, start)
	} else {
		err = r.joinNow(ctx)
		start = client.Now() + r.scenario.Warmup
	}
	if err != nil {
		return 0, err
	}
	r.network.Begin(start)
	r.eachWorker(func(w *worker) { w.measure(standin.Span{From: start, To: start + r.scenario.Duration}) })
	r.measuredFrom.Store(int64(start))
	return start, nil
}

func (r *run) joinNow(ctx context.Context) error {
	r.admit(ctx, client.Now(), false)
	early := 0
	for _, l := range r.lessons {
		for _, p := range l.People {
			if !l.Rooms.Late && p.Start == 0 {
				early++
			}
		}
	}
	const every = 10 * time.Millisecond
	giveUp := client.Now() + joinPatience
	for ctx.Err() == nil && int(r.joined.Load()) < early && client.Now() < giveUp {
		time.Sleep(every)
	}
	return ctx.Err()
}

// joinInStep counts back from the start, so that every machine's people join at the same time.
func (r *run) joinInStep(ctx context.Context, start time.Duration) error {
	var longest time.Duration
	for _, rooms := range r.scenario.Rooms {
		if !rooms.Late {
			longest = max(longest, rooms.JoinOver+rooms.ArriveOver)
		}
	}
	origin := start - r.scenario.Warmup - joinAllowance - longest
	if late := client.Now() - origin; late > 0 {
		return fmt.Errorf("the start time is %v too early for the joins and the warm-up", late.Round(time.Millisecond))
	}
	r.admit(ctx, origin, false)
	return ctx.Err()
}

// admit starts the people of the early or the late lessons, each at their time.
func (r *run) admit(ctx context.Context, origin time.Duration, late bool) {
	var people []*person
	for _, l := range r.lessons {
		for _, p := range l.people {
			if l.Rooms.Late == late && l.People[p.seat].Start == 0 {
				people = append(people, p)
			}
		}
	}
	due := func(p *person) time.Duration { return p.lesson.JoinAt + p.lesson.People[p.seat].After }
	slices.SortStableFunc(people, func(a, b *person) int { return cmp.Compare(due(a), due(b)) })
	for _, p := range people {
		if late && due(p) >= r.scenario.Duration || !sleepUntil(ctx, origin+due(p)) {
			return
		}
		p.arrive()
	}
}

// admitLatecomers starts those who join a lesson that is under way.
func (r *run) admitLatecomers(ctx context.Context, start time.Duration) {
	for _, l := range r.lessons {
		for _, p := range l.people {
			if after := l.People[p.seat].Start; after > 0 {
				r.background.Go(func() {
					if sleepUntil(ctx, start+after) {
						p.arrive()
					}
				})
			}
		}
	}
}

// sleepUntil reports whether the time came before ctx ended.
func sleepUntil(ctx context.Context, t time.Duration) bool {
	return wait.Sleep(ctx, t-client.Now())
}

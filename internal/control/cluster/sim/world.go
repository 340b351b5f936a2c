// Package sim runs a cluster's decisions in virtual time, from a seed. Each relay has the real plan.Planner, the real lessons and
// its own clocks, and each client the real failover.Machine. The network, the store and the packet path are models.
//
// Nothing here may depend on the order of a map, or the same seed would not give the same trace.
package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// ms is also the resolution of virtual time.
const ms = time.Millisecond

// world is one run.
type world struct {
	now    time.Duration
	random *rand.Rand
	events map[time.Duration]*[]event
	spare  []*[]event // emptied lists of events

	nodes   []*node
	byName  map[string]*node
	store   *storeModel
	lessons []*class
	byID    map[string]*class
	peers   map[string]*peer // by session
	serial  uint32           // of sessions and SSRCs
	// loss is the share of datagrams that are lost between nodes.
	loss float64

	checks
	tracing bool
	trace   []string
}

// newWorld starts a cluster, and returns once all of it has joined.
func newWorld(seed uint64, relays, zones, capacity int) *world {
	return newWorldOf(seed, relays, capacity, func(i int) place { return place{zone: fmt.Sprint("zone", i%zones)} })
}

func newWorldOf(seed uint64, relays, capacity int, placeOf func(relay int) place) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, uint64(relays))), events: map[time.Duration]*[]event{},
		byName: map[string]*node{}, byID: map[string]*class{}, peers: map[string]*peer{}, checks: newChecks(),
	}
	for i := range relays {
		n := w.newNode(fmt.Sprintf("n%d-%d", i, seed), placeOf(i), capacity)
		w.nodes, w.byName[n.name] = append(w.nodes, n), n
	}
	w.store = newStore(w)
	for _, n := range w.nodes {
		w.after(w.between(0, 250*ms), n.start)
	}
	w.run(600 * ms)
	return w
}

// event belongs to a process, or else to the world.
type event struct {
	p  *process
	do func()
}

func (w *world) after(delay time.Duration, do func()) { w.schedule(delay, event{nil, do}) }

func (w *world) schedule(delay time.Duration, e event) {
	at := (w.now + max(delay, ms) + ms/2).Truncate(ms)
	list := w.events[at]
	if list == nil {
		if last := len(w.spare) - 1; last >= 0 {
			list, w.spare = w.spare[last], w.spare[:last]
		} else {
			list = new([]event)
		}
		w.events[at] = list
	}
	*list = append(*list, e)
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += ms
		due := w.events[w.now]
		if due == nil {
			continue
		}
		for _, e := range *due {
			switch {
			case e.p != nil && e.p.ended():
			case e.p != nil && e.p.paused:
				e.p.held = append(e.p.held, e.do)
			default:
				e.do()
			}
		}
		delete(w.events, w.now)
		clear(*due)
		*due, w.spare = (*due)[:0], append(w.spare, due)
	}
}

// runUntil reports whether done came true within the limit.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); w.run(50 * ms) {
		if w.now >= end {
			return false
		}
	}
	return true
}

func (w *world) log(format string, args ...any) {
	if w.tracing {
		w.trace = append(w.trace, w.now.String()+" "+fmt.Sprintf(format, args...))
	}
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

func (w *world) chance(p float64) bool { return p > 0 && w.random.Float64() < p }

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

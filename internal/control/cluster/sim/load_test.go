package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// evenEnough bounds the busiest relay's load over the mean.
	evenEnough = 1.3
	// quietFor is long enough to be sure that nothing more will move.
	quietFor = 5 * time.Second
)

// expectEven waits for the moves to end, and checks where they have left the rooms.
func (w *world) expectEven(within time.Duration) {
	w.reassignedAt = w.now
	if !w.runUntil(within+quietFor, func() bool { return w.now-w.reassignedAt > quietFor }) {
		w.violate("restless", "rooms still move")
	}
	firsts := map[string]int{}
	for _, r := range w.store.rooms {
		firsts[r.Standby] += streamsOf(r)
	}
	load, standbys := w.unevenness(w.load), w.unevenness(firsts)
	if w.log("load %.2f, first standbys %.2f", load, standbys); load > evenEnough || standbys > evenEnough {
		w.violate("uneven", "the busiest has %.2f of the mean load, and %.2f of the first standbys'", load, standbys)
	}
}

// expectNoCircling bounds how often any lesson was moved to even the load.
func (w *world) expectNoCircling(most int) {
	for _, l := range w.lessons {
		if l.evenings > most {
			w.violate("circling", "%s was moved %d times to even the load", l.id, l.evenings)
		}
	}
}

func TestLoadEvensOutAfterARelayReturns(t *testing.T) {
	simulate(t, []size{{3, 10}, {5, 6}, {40, 1}}, func(w *world) {
		for _, n := range w.nodes {
			n.capacity = 600 // or else a first standby's fair share among 40 is less than one lesson
		}
		w.fill(0.5, time.Second)
		w.run(3 * time.Second)
		w.weather()
		end := w.inflict(crash, pick(w, w.nodes))
		w.run(3 * time.Second)
		end()
		w.expectEven(15*time.Second + 60*w.store.sync)
		w.expectNoCircling(2)
	})
}

func TestARollingRestartLeavesTheRelaysEven(t *testing.T) {
	simulate(t, []size{{3, 4}, {5, 2}}, func(w *world) {
		w.fill(0.6, 2*time.Second)
		w.run(5 * time.Second)
		for _, n := range w.nodes {
			n.faults++
			w.log("FAULT %s stops", n.name)
			n.process.stop()
			if !w.runUntil(15*time.Second, func() bool { return n.process == nil }) {
				w.violate("drain", "%s still has %d sessions, and rooms %v", n.name, n.process.sessions, n.process.planner.Rooms(func(*room.Room) bool { return true }))
				return
			}
			w.run(w.between(100*ms, time.Second))
			n.start()
			n.faults--
			w.run(15 * time.Second)
		}
		w.expectEven(10 * time.Second)
		w.expectNoCircling(len(w.nodes) + 1)
		if w.moves[plan.Overloaded] > 0 || w.worstResume() > 300*ms {
			w.violate("harmed", "moves %v, and a gap of %v", w.moves, w.worstResume())
		}
	})
}

func TestARushFillsNoRelayPastItsLimitAndLeavesSlackForADeath(t *testing.T) {
	simulate(t, []size{{3, 10}, {5, 6}, {40, 1}}, func(w *world) {
		w.store.sync = pick(w, []time.Duration{2 * ms, 30 * ms})
		w.fill(1.3, w.between(200*ms, 2*time.Second))
		limit := w.nodes[0].process.planner.Report(w.nodes[0].process.now()).Limit
		fullest := func() *node {
			return slices.MaxFunc(w.nodes, func(a, b *node) int { return w.load[a.name] - w.load[b.name] })
		}
		if w.runUntil(9*time.Second, func() bool { return w.load[fullest().name] > limit }) {
			w.violate("overfilled", "%s has %d streams, and its limit is %d", fullest().name, w.load[fullest().name], limit)
		}
		admitted := 0
		for _, n := range w.nodes {
			admitted += w.load[n.name]
		}
		if admitted < len(w.nodes)*limit*9/10 {
			w.violate("underfilled", "%d streams were admitted of %d", admitted, len(w.nodes)*limit)
		}
		w.inflict(crash, pick(w, w.nodes))
		w.run(3 * time.Second)
		if n := fullest(); w.load[n.name] > n.capacity*102/100 { // lessons do not split, and the largest is 9% here
			w.violate("slack", "%s has %d streams, and can carry %d", n.name, w.load[n.name], n.capacity)
		}
		w.expectAllPlaying()
	})
}

func TestARushOfLessonsNeedsFewChangesOfStandby(t *testing.T) {
	simulate(t, []size{{8, 2}}, func(w *world) {
		for _, n := range w.nodes {
			n.capacity = 600
		}
		w.fill(0.5, 3*time.Second)
		if w.run(7 * time.Second); w.lineups > len(w.lessons)/10 {
			w.violate("restless", "%d changes of standby in %d lessons", w.lineups, len(w.lessons))
		}
		w.expectAllPlaying()
	})
}

func TestHundredsOfRelays(t *testing.T) {
	simulate(t, []size{{400, 1}}, func(w *world) {
		w.fill(0.1, 500*ms)
		w.run(2500 * ms)
		stop := w.churn(5 * ms)
		for range 2 {
			end := w.inflict(pick(w, sudden), pick(w, w.nodes))
			w.run(1500 * ms)
			end()
		}
		stop()
		w.expectAllPlaying()
		// It pings 16 relays before it and 16 after it, in its own zone and in others, and a dozen more in turn.
		if perSecond := float64(w.pings) / 400 / w.now.Seconds(); perSecond > 800 {
			w.violate("pings", "each relay sends %.0f a second", perSecond)
		}
	})
}

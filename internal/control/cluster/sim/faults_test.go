package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// weather draws what a cluster must put up with all the time.
func (w *world) weather() {
	w.loss = pick(w, []float64{0, 0, 0.002, 0.01})
	w.store.sync = pick(w, []time.Duration{2 * ms, 2 * ms, 30 * ms, failingDisk})
	lag := pick(w, []time.Duration{0, 20 * ms, 300 * ms})
	for _, n := range w.nodes {
		n.watchLag = lag
	}
	w.log("loss %v, disks %v, watches %v", w.loss, w.store.sync, lag)
}

// underLoad starts lessons, and keeps them changing until stop is called.
func (w *world) underLoad(share float64) (stop func()) {
	w.fill(share, time.Second)
	w.run(4 * time.Second)
	w.weather()
	return w.churn(300 * ms / time.Duration(min(len(w.nodes), 100)))
}

// expectAllPlaying checks that nobody is left without media.
func (w *world) expectAllPlaying() {
	var waiting *client
	if !w.runUntil(15*time.Second, func() bool {
		return !slices.ContainsFunc(w.lessons, func(l *class) bool {
			return slices.ContainsFunc(l.clients, func(c *client) bool { waiting = c; return !c.gone && !c.playing })
		})
	}) {
		w.violate("stranded", "%s of %s has no media", waiting.key(), waiting.class.id)
	}
}

func singleFaults(w *world, count int) {
	stop := w.underLoad(0.4)
	for range count {
		end := w.inflict(pick(w, allFaults), pick(w, w.nodes))
		w.run(pick(w, []time.Duration{w.between(50*ms, time.Second), w.between(time.Second, 6*time.Second)}))
		end()
		w.run(w.between(3*time.Second, 5*time.Second) + 6*w.store.sync)
	}
	stop()
	w.expectAllPlaying()
}

func TestSingleFaultsInTurn(t *testing.T) {
	simulate(t, []size{{3, 20}, {5, 8}, {40, 1}}, func(w *world) { singleFaults(w, min(5, 80/len(w.nodes))) })
}

func TestTheSameSeedGivesTheSameTrace(t *testing.T) {
	t.Parallel()
	traceOf := func(seed uint64) []string {
		w := worldOf(seed, 5)
		w.tracing = true
		singleFaults(w, 3)
		return w.trace
	}
	for seed := range uint64(*times) {
		if first := traceOf(seed); !slices.Equal(first, traceOf(seed)) || len(first) < 1000 {
			t.Errorf("seed %d gives two traces, or one of only %d lines", seed, len(first))
		}
	}
}

// sudden are the faults that take the media away.
var sudden = []fault{crash, pause, cutOff, cutFromClients}

func TestAFaultJustAfterATakeover(t *testing.T) {
	simulate(t, []size{{5, 10}}, func(w *world) {
		stop := w.underLoad(0.4)
		// One of the two embeds no member, so the store keeps its quorum.
		victims := []*node{pick(w, w.nodes[storeMembers:]), pick(w, w.nodes[:storeMembers])}
		endFirst := w.inflict(pick(w, sudden), victims[0])
		w.run(w.between(time.Second, 3*time.Second))
		endSecond := w.inflict(pick(w, sudden), victims[1])
		w.run(5 * time.Second)
		endFirst()
		endSecond()
		stop()
		w.expectAllPlaying()
	})
}

func TestAFaultJustAfterManyHaveJoined(t *testing.T) {
	simulate(t, []size{{3, 10}, {5, 5}}, func(w *world) {
		w.weather()
		w.fill(0.5, 500*ms)
		w.run(w.between(500*ms, 2*time.Second))
		end := w.inflict(pick(w, sudden), pick(w, w.nodes))
		w.run(5 * time.Second)
		end()
		w.expectAllPlaying()
	})
}

// Nobody is promised to resume through these, but no acknowledged change may be broken, and all must heal.
func TestFaultsThatOverlap(t *testing.T) {
	simulate(t, []size{{3, 5}, {5, 5}}, func(w *world) {
		stop := w.underLoad(0.3)
		w.promised = false
		for range 3 {
			order := w.random.Perm(len(w.nodes))
			for _, i := range order[:2] {
				w.after(w.between(0, 2*time.Second), func() {
					w.after(w.between(100*ms, 4*time.Second), w.inflict(pick(w, allFaults), w.nodes[i]))
				})
			}
			w.run(7 * time.Second)
		}
		stop()
		w.expectAllPlaying()
	})
}

func TestOnlyTheStoresSideOfAPartitionTakesRooms(t *testing.T) {
	simulate(t, []size{{5, 3}}, func(w *world) {
		stop := w.underLoad(0.3)
		apart := []*node{pick(w, w.nodes[:storeMembers+1]), w.nodes[len(w.nodes)-1]}
		ends := []func(){w.inflict(setApart, apart[0]), w.inflict(setApart, apart[1])}
		w.run(30 * time.Second)
		w.promised = false // a verdict from behind the partition may reach the store before a pong does
		ends[0]()
		ends[1]()
		w.run(3 * time.Second)
		stop()
		w.expectAllPlaying()
	})
}

// To the two standbys, this looks just like the death of the owner and of the store's leader.
func TestStandbysBehindAPartitionBreakNoChange(t *testing.T) {
	simulate(t, []size{{3, 4}}, func(w *world) {
		w.store.external = true
		stop := w.underLoad(0.3)
		w.promised = false
		ends := []func(){w.inflict(setApart, w.nodes[1]), w.inflict(setApart, w.nodes[2])}
		w.run(w.between(5*time.Second, 15*time.Second))
		ends[0]()
		ends[1]()
		w.run(3 * time.Second)
		stop()
		w.expectAllPlaying()
	})
}

func TestLessonsOutlastTheStore(t *testing.T) {
	simulate(t, []size{{3, 3}, {5, 2}}, func(w *world) {
		stop := w.underLoad(0.4)
		w.store.down = true
		w.run(w.between(time.Second, 5*time.Second))
		w.run(25 * time.Second)
		var playing []*client
		for _, l := range w.lessons {
			playing = append(playing, slices.DeleteFunc(slices.Clone(l.clients), func(c *client) bool { return !c.playing })...)
		}
		stop()
		w.promised = false // no room fails over until the quorum is back
		end := w.inflict(pick(w, sudden), pick(w, w.nodes))
		w.run(5 * time.Second)
		w.store.down = false
		waits := func(c *client) bool { return !c.playing && !c.offline }
		if !slices.ContainsFunc(playing, waits) || !w.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(playing, waits) }) {
			w.violate("resume", "want those who lost their relay to wait for the quorum, and then for %v at most", resumeWithin)
		}
		end()
		w.run(3 * time.Second)
		w.expectAllPlaying()
	})
}

func TestAChangeWaitsForACutOffRelayForAsLongAsClientsStayWithIt(t *testing.T) {
	simulate(t, []size{{3, 5}, {5, 2}}, func(w *world) {
		w.underLoad(0.4)()
		victim, pending := pick(w, w.nodes), map[*class]bool{}
		for _, l := range w.lessons {
			if w.store.rooms[l.id].Owner == victim.name && !slices.ContainsFunc(l.clients, func(c *client) bool { return !c.playing || c.gone }) {
				l.clients[0].confinedTo, l.clients[1].confinedTo, pending[l] = victim, victim, true
			}
		}
		heal, lessons := w.inflict(cutFromCluster, victim), len(pending)
		var change func(l *class)
		change = func(l *class) {
			if pending[l] {
				w.change(l, func() { delete(pending, l) })
				w.after(5*time.Second, func() { change(l) }) // in case it was refused
			}
		}
		w.run(time.Second) // for what the relay had been sent before the cut
		for _, l := range w.lessons {
			change(l)
		}
		if w.run(30 * time.Second); len(pending) < lessons || lessons == 0 {
			w.violate("pending", "only %d of %d changes wait for the relay", len(pending), lessons)
		}
		if heal(); !w.runUntil(10*time.Second, func() bool { return len(pending) == 0 }) {
			w.violate("pending", "%d of %d changes still wait after the cut", len(pending), lessons)
		}
	})
}

func TestAChangeAfterACrashEndsOnceItsClientsHaveMovedOrTheRelayIsForgotten(t *testing.T) {
	simulate(t, []size{{3, 5}, {5, 2}}, func(w *world) {
		w.fill(0.4, time.Second)
		w.run(4 * time.Second)
		victim, pending, vanished := pick(w, w.nodes), map[*class]bool{}, []string{}
		for i, l := range w.lessons {
			if w.store.rooms[l.id].Owner == victim.name {
				if pending[l] = true; i%2 == 0 {
					l.clients[0].vanish()
					vanished = append(vanished, l.id)
				}
			}
		}
		lessons := len(pending)
		w.inflict(crash, victim)
		w.run(time.Second)
		for _, l := range w.lessons {
			if pending[l] {
				w.change(l, func() { delete(pending, l) })
			}
		}
		if w.run(4 * time.Second); len(pending) != len(vanished) || len(vanished) == 0 || len(vanished) == lessons {
			w.violate("pending", "%d of %d changes wait 5 s after the crash, and %d rooms have a client that vanished", len(pending), lessons, len(vanished))
		}
		p := w.apiNode()
		forget := func(r *room.Room) error { plan.Forget(r, victim.name, p.wall()); return nil }
		w.store.update(p, vanished, writeWithin, edit{change: forget}, p.applyResults)
		if !w.runUntil(time.Second, func() bool { return len(pending) == 0 }) {
			w.violate("pending", "%d changes wait for a relay that is forgotten", len(pending))
		}
	})
}

func TestLessonsResumeInTimeWhenTheLeaderOfAStoreOnFailingDisksIsPaused(t *testing.T) {
	knownbug.Expect(t, "slow-disks", func(t testing.TB) {
		for seed := range uint64(12) { // about half of them show it
			w := worldOf(1+seed, 3)
			w.fill(0.1, time.Second)
			w.run(4 * time.Second)
			w.store.sync = 600 * ms
			w.inflict(pause, w.store.leader)
			if w.run(6 * time.Second); len(w.violations) > 0 {
				t.Error(w.violations[0])
				return
			}
		}
	})
}

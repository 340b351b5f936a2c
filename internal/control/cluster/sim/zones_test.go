package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

// simulateZones runs a scenario on 12 relays in three zones, each of which has a member of the store.
func simulateZones(t *testing.T, seeds int, scenario func(w *world)) {
	simulateZonesOf(t, 12, 600, seeds, scenario)
}

func simulateZonesOf(t *testing.T, relays, capacity, seeds int, scenario func(w *world)) {
	skipUnderRace(t)
	t.Parallel()
	for i := range uint64(seeds * *times) {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			w := newWorld(*firstSeed+i, relays, 3, capacity)
			w.tracing, w.warmResume = *traceTo != "", zoneResumeWithin
			scenario(w)
			report(t, w)
		})
	}
}

func (w *world) zoneOf(n *node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other.zone != n.zone })
}

// inflictOnAll is inflict for several nodes at once.
func (w *world) inflictOnAll(f fault, nodes []*node) (end func()) {
	var ends []func()
	for _, n := range nodes {
		ends = append(ends, w.inflict(f, n))
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func TestAFullClusterCarriesTheLossOfAZone(t *testing.T) { simulateZones(t, 3, loseAZoneWhenFull) }

func loseAZoneWhenFull(w *world) {
	w.fill(1, 2*time.Second)
	w.run(12 * time.Second)
	w.inflictOnAll(pick(w, []fault{crash, pause, cutOff}), w.zoneOf(w.store.leader))
	w.run(3 * time.Second)
	total := 0
	for _, n := range w.nodes {
		// Lessons do not split, and the largest is 9% here.
		if total += w.load[n.name]; w.load[n.name] > n.capacity*109/100 {
			w.violate("slack", "%s has %d streams, and can carry %d", n.name, w.load[n.name], n.capacity)
		}
	}
	if left := len(w.nodes) * 2 / 3; total < left*600*9/10 || total > left*600 {
		w.violate("slack", "%d streams are carried by %d relays of 600", total, left)
	}
	w.expectAllPlaying()
}

func TestNoJoinFailsWhenAZoneIsLostInARushThatFits(t *testing.T) {
	simulateZones(t, 3, func(w *world) {
		w.fill(0.53, 4*time.Second) // the most that leaves one of eight survivors space for any class, and slack for another death
		w.run(2 * time.Second)
		w.inflictOnAll(crash, w.zoneOf(w.store.leader))
		w.run(5 * time.Second)
		w.expectAllPlaying()
		w.expectNobodyRefused()
	})
}

func (w *world) expectNobodyRefused() {
	for _, l := range w.lessons {
		if slices.ContainsFunc(l.clients, func(c *client) bool { return c.refused }) {
			w.violate("refused", "%s was refused, though all lessons fit", l.id)
		}
	}
}

func TestABlipBetweenZonesMovesNoRoom(t *testing.T) {
	simulateZones(t, 4, func(w *world) {
		w.fill(0.5, time.Second)
		w.run(8 * time.Second)
		for _, lasts := range []time.Duration{300 * ms, 500 * ms, time.Second, 2 * time.Second} {
			heal := w.inflictOnAll(setApart, w.zoneOf(pick(w, w.nodes)))
			w.run(lasts)
			heal()
			if w.run(8 * time.Second); len(w.moves) > 0 {
				w.violate("blip", "%v moved rooms: %v", lasts, w.moves)
			}
		}
	})
}

func TestALossyZoneTakesNoNewLessonsUntilItIsMended(t *testing.T) {
	simulateZones(t, 3, func(w *world) {
		w.promised = false // so much loss passes for a death now and then
		zone := w.zoneOf(pick(w, w.nodes))
		startedThere := func(loss float64, after time.Duration) (rooms int) {
			for _, n := range zone {
				n.loss = loss
			}
			w.run(after)
			earlier, drained := len(w.lessons), w.moves[plan.Draining]
			w.fill(0.15, 3*time.Second)
			w.run(6 * time.Second)
			for _, l := range w.lessons[earlier:] {
				if slices.Contains(zone, w.byName[w.store.rooms[l.id].Owner]) {
					rooms++
				}
			}
			return rooms + w.moves[plan.Draining] - drained
		}
		w.run(3 * time.Second)
		if lossy, mended := startedThere(0.3, 3*time.Second), startedThere(0, 20*time.Second); lossy > 0 || mended == 0 {
			w.violate("lossy", "%d lessons began in the lossy zone, and %d once it was mended", lossy, mended)
		}
		w.expectAllPlaying()
	})
}

func TestALossyZonesLessonsMoveOnceIfTheOthersAreBetterOff(t *testing.T) {
	simulateZones(t, 2, func(w *world) {
		w.promised = false
		w.fill(0.3, time.Second)
		w.run(6 * time.Second)
		zone := w.zoneOf(pick(w, w.nodes))
		for _, n := range zone {
			n.loss = 0.2
		}
		w.run(15 * time.Second)
		if slices.ContainsFunc(zone, func(n *node) bool { return w.load[n.name] > 0 }) {
			w.violate("lossy", "lessons stay in the lossy zone: %v", w.load)
		}
		for _, n := range w.nodes {
			n.loss = 0.2
		}
		w.run(3 * time.Second)
		drained := w.moves[plan.Draining]
		if w.run(10 * time.Second); w.moves[plan.Draining] > drained || drained > len(w.lessons)/2 {
			w.violate("lossy", "%d of %d lessons were drained, and %d more once all zones were lossy", drained, len(w.lessons), w.moves[plan.Draining]-drained)
		}
	})
}

func TestAllWhoFitGetInWhenTheStoreReturns(t *testing.T) {
	simulateZones(t, 6, func(w *world) {
		w.run(2 * time.Second)
		w.store.down, w.store.sync = true, pick(w, []time.Duration{2 * ms, 30 * ms})
		for range 12 * 400 / 2 * 97 / 100 {
			w.newLesson(2, 2*time.Second)
		}
		w.run(w.between(5*time.Second, 8*time.Second))
		w.store.down = false
		w.expectAllPlaying()
		w.expectNobodyRefused()
		for _, l := range w.lessons {
			if epoch := w.store.rooms[l.id].Epoch; epoch > 16 {
				w.violate("circling", "%s began at epoch %d", l.id, epoch)
			}
		}
	})
}

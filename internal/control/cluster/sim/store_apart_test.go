package sim

import (
	"slices"
	"testing"
	"time"
)

// onStoreHosts counts the running lessons that the store's members own, and those that they stand by for.
func (w *world) onStoreHosts() (owned, standing int) {
	for _, l := range w.lessons {
		for _, n := range w.store.members {
			if r := w.store.rooms[l.id]; len(r.Clients) > 0 && r.Owner == n.name {
				owned++
			} else if len(r.Clients) > 0 && slices.Contains(r.Standbys(), n.name) {
				standing++
			}
		}
	}
	return owned, standing
}

func (w *world) expectStoreApart(when string) {
	if owned, standing := w.onStoreHosts(); owned+standing > 0 {
		w.violate("apart", "%s, the store's members own %d lessons, and stand by for %d", when, owned, standing)
	}
}

func TestALargeClusterKeepsLessonsOffTheStoresMachines(t *testing.T) {
	simulate(t, []size{{18, 1}, {40, 1}}, func(w *world) {
		w.fill(0.15, 2*time.Second)
		w.run(4 * time.Second)
		w.expectStoreApart("after a rush")
		w.run(32 * time.Second) // until evening out may begin
		w.run(6 * time.Second)
		w.expectStoreApart("once the load is even")
		w.expectAllPlaying()
	})
}

func TestTheStoreStaysApartWhenAZoneIsLost(t *testing.T) {
	simulateZonesOf(t, 18, 300, 1, func(w *world) {
		w.fill(0.25, 2*time.Second)
		w.run(6 * time.Second)
		w.inflictOnAll(crash, w.zoneOf(w.store.leader))
		w.fill(0.1, 2*time.Second)
		w.run(16 * time.Second) // repairs have begun
		w.expectStoreApart("without a zone")
		w.expectAllPlaying()
		w.expectNobodyRefused()
	})
}

func TestTheStoresMachinesTakeWhatFitsNowhereElseAndKeepTheSlack(t *testing.T) {
	simulateZonesOf(t, 18, 600, 1, loseAZoneWhenFull) // the others admit only five sixths
}

func TestASmallClusterUsesEveryMachine(t *testing.T) {
	simulate(t, []size{{17, 1}}, func(w *world) {
		w.fill(0.3, 2*time.Second)
		w.run(4 * time.Second)
		if owned, standing := w.onStoreHosts(); owned < len(w.lessons)/12 || standing == 0 {
			w.violate("apart", "the store's members own %d of %d lessons, and stand by for %d", owned, len(w.lessons), standing)
		}
	})
}

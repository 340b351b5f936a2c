package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// bounds are the most work for each person or room.
type bounds struct{ dials, connections, reads, writes, bytes, mirrors float64 }

func (w *world) expectWork(each string, count int, most bounds) {
	per := func(total int) float64 { return float64(total) / float64(count) }
	got := bounds{per(w.work.dials), per(w.work.connections), per(w.work.reads), per(w.work.writes), per(w.work.bytes), per(w.work.mirrors)}
	if got.dials > most.dials || got.connections > most.connections || got.reads > most.reads ||
		got.writes > most.writes || got.bytes > most.bytes || got.mirrors > most.mirrors {
		w.violate("work", "for each %s: %+.2v, and the bounds are %+v", each, got, most)
	}
}

func (w *world) people() (people int) {
	for _, l := range w.lessons {
		people += len(l.clients)
	}
	return people
}

func (w *world) expectThreeZones() {
	shared := 0
	for _, l := range w.lessons {
		var zones []string
		for _, name := range append(w.store.rooms[l.id].Standbys(), w.store.rooms[l.id].Owner) {
			if n := w.byName[name]; n.running() && !slices.Contains(zones, n.zone) {
				zones = append(zones, n.zone)
			}
		}
		if len(zones) < 3 {
			shared++
		}
	}
	if shared > 0 {
		w.violate("zones", "%d of %d rooms are in fewer than three", shared, len(w.lessons))
	}
}

// expectSuccessions allows one write for each pair of a lost relay and its heir, and one for 50 rooms besides.
func (w *world) expectSuccessions() {
	pairs := map[room.Succession]bool{}
	for _, r := range w.store.rooms {
		if r.Predecessor != "" {
			pairs[room.Succession{Owner: r.Predecessor, Heir: r.Owner}] = true
		}
	}
	if w.work.writes > len(pairs)+len(w.lessons)/50 {
		w.violate("work", "%d writes for %d rooms, and %d pairs of relays", w.work.writes, len(w.lessons), len(pairs))
	}
}

func TestTheWorkOfAJoin(t *testing.T) {
	simulateZones(t, 2, func(w *world) {
		w.run(2 * time.Second)
		w.fill(0.15, 2*time.Second)
		w.run(5 * time.Second)
		w.expectAllPlaying()
		w.expectWork("person", w.people(), bounds{dials: 2.5, connections: 3.3, reads: 2.3, writes: 1.7, mirrors: 8.5})
	})
}

func TestAZonesLossMakesNoNewConnectionFor10SecondsAndItsReturnRestoresTheSpread(t *testing.T) {
	simulateZones(t, 2, func(w *world) {
		w.fill(0.1, time.Second)
		w.run(8 * time.Second)
		w.expectThreeZones()
		w.work = work{weighs: true}
		restart := w.inflictOnAll(crash, w.zoneOf(w.store.leader))
		w.run(3 * time.Second)
		w.expectSuccessions()
		w.run(7 * time.Second)
		t.Logf("%+v", w.work)
		w.expectWork("room", len(w.lessons), bounds{dials: 1.1, connections: 0, reads: 0.9, writes: 0.3, bytes: 50, mirrors: 0.9})
		w.expectAllPlaying()
		w.run(6 * time.Second)
		for _, l := range w.lessons {
			if standbys := w.store.rooms[l.id].Standbys(); len(standbys) < 2 || !w.byName[standbys[0]].running() || !w.byName[standbys[1]].running() {
				w.violate("repair", "%s still has %v", l.id, standbys)
			}
		}
		restart()
		w.run(12 * time.Second)
		w.expectThreeZones()
	})
}

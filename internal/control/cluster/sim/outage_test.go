package sim

import (
	"slices"
	"testing"
	"time"
)

// settledLesson returns one on four relays, and its owner.
func settledLesson(seed uint64, members int) (*world, *class, *node) {
	w := worldOf(seed, 4)
	l := w.newLesson(members, time.Second)
	w.run(5 * time.Second)
	w.promised, w.store.external = false, true
	return w, l, w.byName[w.store.rooms[l.id].Owner]
}

func TestAMemberWhoseLinkDropsWhileTheStoreIsDownComesBack(t *testing.T) {
	for seed, outage := range []time.Duration{6 * time.Second, 2 * time.Minute} {
		w, l, _ := settledLesson(uint64(seed), 2)
		w.store.down, l.clients[0].offline = true, true
		w.run(outage)
		l.clients[0].offline = false
		if w.run(5 * time.Second); !l.clients[0].playing {
			t.Errorf("they have no media 5 s after an outage of %v", outage)
		}
	}
}

func TestAMemberWhoReloadsWhileTheStoreIsDownComesBackAndIsListedLater(t *testing.T) {
	w, l, owner := settledLesson(1, 2)
	w.store.down = true
	w.run(2 * time.Second)
	for range 3 {
		next := l.clients[0].reload(owner.name)
		if w.run(2 * time.Second); !next.playing {
			t.Fatalf("%s has no media 2 s after the reload", next.key())
		}
	}
	w.store.down = false
	w.run(8 * time.Second)
	if listed := slices.Sorted(slices.Values(w.store.rooms[l.id].Clients)); !slices.Equal(listed, []string{l.clients[0].key(), l.clients[1].key()}) {
		t.Errorf("the record lists %v", listed)
	}
}

func TestAnOutageThatAllOfARoomSharesMovesNothing(t *testing.T) {
	simulate(t, []size{{4, 2}}, func(w *world) {
		w.fillWithPairs(6)
		for _, l := range w.lessons {
			lasts := w.between(5*time.Second, 13*time.Second)
			for _, c := range l.clients {
				c.offline = true
				w.after(lasts, func() { c.offline = false })
			}
		}
		if moves := w.movesIn(22 * time.Second); moves > 0 {
			w.violate("needless", "%d rooms moved", moves)
		}
		w.expectAllPlaying()
	})
}

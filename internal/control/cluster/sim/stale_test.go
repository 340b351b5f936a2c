package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/lab/mutation"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestEachSafeguardOfOwnershipIsHeldByAScenario(t *testing.T) {
	mutation.Check(t, "testdata/safeguards.yaml")
}

// stage is a lesson in which faults follow each other at exact moments, which random ones would hardly ever meet.
type stage struct {
	*world
	*class
	owner, first, second *node
}

func (s stage) record() room.Room { return s.store.rooms[s.id] }

// until runs for at most 8 s, and reports whether the moment came.
func (s stage) until(moment func() bool) bool {
	for end := s.now + 8*time.Second; s.now < end && !moment(); {
		s.run(ms / 10)
	}
	return moment()
}

func (s stage) awaitOwner(n *node) {
	if !s.until(func() bool { return n.process.hosts[s.id].record.Owner == n.name }) {
		s.violate("resume", "%s does not take %s", n.name, s.id)
	}
}

func (s stage) confine(n *node) {
	for _, c := range s.clients {
		c.confinedTo, c.offline = n, false
	}
}

func (s stage) reloadAt(n *node) {
	for _, c := range s.clients {
		c.reload(n.name)
	}
	s.confine(n)
	s.run(2 * time.Second)
}

func (s stage) loseStore() {
	s.store.down = true
	s.run(2 * time.Second)
}

// tryChange makes one once the room's clients have had time to say that they have moved.
func (s stage) tryChange() {
	s.run(6 * time.Second)
	s.change(s.class, func() {})
	s.run(time.Second)
}

func (s stage) mustChange() {
	if s.tryChange(); s.acknowledged == 0 {
		s.violate("pending", "%s takes no change after its move", s.id)
	}
}

// offerAsStandby lets a relay that has missed a move seem healthy, until the room names it. No record gets there.
func (s stage) offerAsStandby(n *node, wake func()) {
	n.watchLag, n.shutAway = time.Hour, true
	wake()
	s.until(func() bool { return s.record().Serves(n.name) })
	s.inflict(cutFromCluster, n)
}

var staleOwners = map[string]func(stage){
	"clients-stay": func(s stage) {
		s.confine(s.owner)
		s.inflict(cutFromCluster, s.owner)
		s.change(s.class, func() {})
		s.tryChange()
	},
	"one-client-moves": func(s stage) {
		s.confine(s.owner)
		s.clients[0].confinedTo = nil
		s.inflict(cutFromCluster, s.owner)
		s.tryChange()
	},
	"gets-a-late-record": func(s stage) {
		late := s.record()
		s.mustChange()
		s.owner.process.applyStored(late) // as a peer's call that was held up brings it
	},
	"clients-return": func(s stage) {
		s.inflict(cutFromCluster, s.owner)
		s.mustChange()
		s.confine(s.owner)
	},
	"reloads-after-the-move": func(s stage) {
		s.loseStore()
		s.inflict(cutFromCluster, s.owner)
		s.store.down = false
		s.mustChange()
		s.reloadAt(s.owner)
	},
	"reloads-before-the-move": func(s stage) {
		s.loseStore()
		s.reloadAt(s.owner)
		s.inflict(cutFromCluster, s.owner)
		s.store.down = false
		s.tryChange()
	},
	"reloads-in-an-earlier-outage": func(s stage) {
		s.loseStore()
		s.reloadAt(s.owner)
		s.store.down = false
		s.run(8 * time.Second)
		s.inflict(cutFromCluster, s.owner)
		s.tryChange()
	},
	"stands-by-with-kept-connections": func(s stage) {
		s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !s.record().Serves(n.name) })].kill() // so the room has no other choice
		s.run(5 * time.Second)
		s.owner.watchLag = time.Hour
		wake := s.inflict(pause, s.owner)
		s.awaitOwner(s.first)
		s.offerAsStandby(s.owner, wake)
		s.mustChange()
		s.owner.shutAway = false
	},
	"stands-by-after-an-unseen-epoch": func(s stage) {
		s.confine(s.owner)
		s.owner.kill()
		s.awaitOwner(s.first)
		s.first.watchLag = time.Hour
		wake := s.inflict(pause, s.first)
		s.awaitOwner(s.second)
		s.offerAsStandby(s.first, wake)
		s.confine(nil)
		s.mustChange()
		s.first.shutAway = false
	},
	"takes-over-unlisted-clients": func(s stage) {
		s.owner.cutFrom = s.first // so it keeps their connections
		for _, c := range s.clients[1:] {
			c.offline = true
			s.owner.process.with(s.id, func(l *lesson.Lesson) { l.Failed(c.used.peer.session, errPathLost) })
		}
		s.until(func() bool { return slices.Equal(s.record().Clients, []string{s.clients[0].key()}) })
		s.owner.kill()
		s.awaitOwner(s.first)
		s.inflict(cutFromCluster, s.first)
		s.confine(s.first)
		s.clients[0].confinedTo = nil
		s.mustChange()
	},
}

// In each scenario a relay has a record that is out of date. A change must wait for it, or it must carry nothing.
func TestAStaleOwner(t *testing.T) {
	for name, play := range staleOwners {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4 * *times) {
				w, l, owner := settledLesson(*firstSeed+seed, 3)
				w.tracing = *traceTo != ""
				record := w.store.rooms[l.id]
				play(stage{w, l, owner, w.byName[record.Standby], w.byName[record.SecondStandby]})
				w.run(10 * time.Second)
				report(t, w)
			}
		})
	}
}

func TestARoomTakesChangesThoughItsOwnerDiedWithTheOnlyCopyOfALeave(t *testing.T) {
	w, l, owner := settledLesson(1, 3)
	s := stage{world: w, class: l, owner: owner}
	s.loseStore()
	s.clients[0].leave()
	s.run(time.Second)
	owner.kill()
	s.store.down = false
	s.tryChange()
	s.run(10 * time.Second)
	if former := s.record().Former; len(former) > 0 && !slices.Equal(former[0].Clients, []string{s.clients[0].key()}) {
		t.Fatalf("the room waits for others too: %+v", former)
	}
	knownbug.Expect(t, "leave-lost-with-isolated-owner", func(t testing.TB) {
		if s.acknowledged == 0 {
			t.Errorf("the change waits for %+v", s.record().Former)
		}
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestLessonsResumeInTimeWhenTheLeaderDiesAmongStarvedRelays(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	var waited time.Duration
	for seed := uint64(1); seed <= 60 && waited <= resumeWithin; seed++ { // it depends on where the stalls fall
		w := newWorld(seed, 6, 3, 600)
		w.fillWithPairs(10)
		w.promised = false
		w.haltAll()
		w.run(4 * time.Second)
		leader, began := w.store.leader, w.now
		w.inflict(crash, leader)
		w.runUntil(20*time.Second, func() bool { return w.load[leader.name] == 0 })
		waited = w.now - began
	}
	knownbug.Over(t, "rush-keeps-the-store-down", "the last lesson's wait", waited, resumeWithin, 5*time.Second)
}

// Heartbeats go round these queues. The other networks have no room for the relay's lessons.
func TestAShortPauseAmongFullNetworksMovesNoRoom(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	w := newWorld(1, 5, 1, 600)
	w.fillWithPairs(20)
	w.promised = false
	for _, n := range w.nodes {
		n.depth, n.packetLimit = 400*ms, 0.9*float64(n.process.people*personPackets)
	}
	w.run(5 * time.Second)
	w.after(600*ms, w.inflict(pause, w.nodes[3]))
	w.run(2 * time.Second)
	knownbug.Over(t, "short-pause-among-full-networks", "the count of rooms that were taken as dead", w.moves[plan.Dead], 0, 25)
}

// Nothing shows before such a network is full, and nothing can be shed afterwards.
func TestARushIntoNetworksThatFillOnTheWayInLeavesNoQueue(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	w := newWorld(1, 6, 1, 600)
	w.limitInward(1.3)
	for range len(w.lessons) * 7 / 10 {
		w.after(w.between(0, 10*time.Second), func() { w.newLesson(2, 300*ms) })
	}
	w.run(25 * time.Second)
	if w.moves[plan.Deaf]+w.moves[plan.Draining] > 0 {
		t.Errorf("sound relays were emptied: %v", w.moves)
	}
	knownbug.Over(t, "rush-fills-the-way-in", "the longest queue", w.longestQueue(), longQueue, 5*time.Second)
}

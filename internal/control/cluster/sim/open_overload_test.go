package sim

import (
	"testing"
	"time"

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

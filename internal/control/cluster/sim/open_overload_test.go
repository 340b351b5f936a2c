package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestLessonsResumeInTimeWhenTheLeaderDiesAmongStarvedRelays(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	w := newWorld(1, 6, 3, 600)
	w.fillWithPairs(10)
	w.promised = false
	w.haltAll()
	w.run(4 * time.Second)
	leader, began := w.store.leader, w.now
	w.inflict(crash, leader)
	w.runUntil(20*time.Second, func() bool { return w.load[leader.name] == 0 })
	knownbug.Tolerate(t, "rush-keeps-the-store-down", func(t testing.TB) { // it depends on where the stalls fall
		if w.now-began > resumeWithin {
			t.Errorf("its last lesson moved after %v", w.now-began)
		}
	})
}

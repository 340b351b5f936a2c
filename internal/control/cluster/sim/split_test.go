package sim

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestACutBetweenItsMembersLeavesALessonOnOneRelay(t *testing.T) {
	knownbug.Expect(t, "cut-region-splits-a-lesson", func(t testing.TB) {
		w := worldOf(1, 3)
		w.run(3 * time.Second)
		l := w.newLesson(2, time.Second)
		w.run(5 * time.Second)
		r := w.store.rooms[l.id]
		near, far := l.clients[0], l.clients[1]
		near.confinedTo, far.confinedTo = w.byName[r.Owner], w.byName[r.Standby]
		w.inflict(setApart, near.confinedTo)
		if w.run(30 * time.Second); near.used != nil && far.used != nil && near.used.relay != far.used.relay {
			t.Errorf("one member is on %s, and the other on %s", near.used.relay, far.used.relay)
		}
	})
}

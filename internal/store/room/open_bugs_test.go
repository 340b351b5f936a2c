package room

import (
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

func TestAQuickReturnToASnapshotBillsNobodyUnderAnOldID(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(10)
	snapshot := c.room.Clone()
	c.write((*Room).Close)
	c.pass(5)
	sent := c.room.Outbox.Events
	c.room, c.clients = snapshot, nil
	c.move()
	c.join("bob/1")
	c.pass(10)
	c.leave("bob/1")
	c.pass(20)
	knownbug.Expect(t, "snapshot-reuses-bill-id", func(t testing.TB) {
		if now := c.room.Outbox.Events; now[len(now)-1].Name == sent[len(sent)-1].Name {
			t.Error("Bob's bill passes for a repeat:", c.events())
		}
	})
}

func TestAShortStopThatPassesForALongOneLeavesOneBill(t *testing.T) {
	c := newClass()
	c.join("ann/1")
	c.pass(10)
	c.clients = nil
	c.move()
	c.room.EndStoppedLesson(c.room.Clone(), Presence{}, []string{"ann/2"}, c.now)
	c.join("ann/2")
	knownbug.Expect(t, "snapshot-reuses-bill-id", func(t testing.TB) {
		if strings.Contains(c.events(), "ended") {
			t.Error(c.events())
		}
	})
}

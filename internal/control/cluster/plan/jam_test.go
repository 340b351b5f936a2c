package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAJammedRelayKeepsAndGetsNoNewLessonWhileAnotherHasSpace(t *testing.T) {
	f := newFixture(3)
	expect := func(when, want string, sendsOn bool, r room.Room) {
		t.Helper()
		r.ID = when
		if r, err := f.admit(r); err != nil || r.Owner != want || f.SendsOn(f.now) != sendsOn {
			t.Errorf("%s: got %v on %q, and it sends dials on: %v", when, err, r.Owner, f.SendsOn(f.now))
		}
	}
	f.report("n1", func(r *detect.Report) { r.Jammed = true })
	f.report("n2", func(r *detect.Report) { r.Reserved = 2000 })
	expect("with time to spare", "n0", false, room.Room{})
	f.health.Jammed = true
	f.run(time.Second)
	expect("behind a crowd", "n2", true, room.Room{})
	sent := room.Room{ID: "sent here before", Owner: "n0", Epoch: 1}
	f.write(sent)
	f.run(ReportLag)
	expect(sent.ID, "n2", true, sent)
	f.report("n2", func(r *detect.Report) { r.Jammed = true })
	expect("when all are jammed", "n0", false, room.Room{})
	f.health.Capacity = 0
	if f.run(time.Second); !f.SendsOn(f.now) {
		t.Error("with no space, it keeps newcomers at its door, where their wait has no bound")
	}
}

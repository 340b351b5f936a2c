package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// begin has the first member of a new lesson join here, and returns its owner.
func (f *fixture) begin(members int) (string, error) {
	r := room.Room{ID: fmt.Sprint("begun", f.revision), Members: make([]room.Member, members)}
	err := f.Admit(f.now, noon, &r, []string{"client"}, false)
	f.write(r)
	return r.Owner, err
}

func TestARelayTakesOnlyTheLessonsThatItHasConnectionsFor(t *testing.T) {
	// Of 64 connections, half are for standing by, and a quarter of the rest for a death.
	for members, want := range map[int]int{2: 12, 8: 3} {
		f := newFixture(4)
		for name := range f.reports {
			f.report(name, func(r *detect.Report) { r.Seats, r.SeatLimit = 100, 101 })
		}
		f.health.MaxConnections = 64
		f.run(time.Second)
		for range want {
			if owner, err := f.begin(members); owner != "n0" {
				t.Fatalf("a lesson of %d went to %q: %v", members, owner, err)
			}
		}
		if _, err := f.begin(members); !errors.Is(err, ErrNotNow) {
			t.Errorf("one more of %d got %v", members, err)
		}
		f.report("n2", func(r *detect.Report) { r.Reserved, r.SeatLimit = 2000, 1000 })
		if owner, err := f.begin(members); owner != "n2" {
			t.Errorf("beside a far busier relay with seats, one of %d went to %q: %v", members, owner, err)
		}
	}
}

func TestADrainStopsAtTheTakersConnectionsAndADeathDoesNot(t *testing.T) {
	f := newFixture(4)
	f.health.MaxConnections, f.health.People = 64, 32
	f.standBy(10)
	f.report("n1", func(r *detect.Report) { r.Draining = true })
	drained := f.takeFor(5*time.Second, nil)
	delete(f.reports, "n1")
	if atDeath := f.takeFor(time.Second, nil); drained != 0 || atDeath != 10 {
		t.Errorf("it took %d rooms in the drain, and %d at the death", drained, atDeath)
	}
}

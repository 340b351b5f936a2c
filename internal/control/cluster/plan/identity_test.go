package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// again returns a later room under the same ID, whose epochs have started again.
func again(r room.Room) room.Room {
	r = r.Clone()
	r.Identity += " again"
	return r
}

func TestChoresForADeletedRoomLeaveTheNextOfItsIDAlone(t *testing.T) {
	f, earlier := newFixture(3), running("r", 2, "n1", "n0")
	earlier.Promote("n0", 2)
	f.write(earlier)
	chores := f.Upkeep(f.now, noon, map[string]room.Presence{"r": {}}, false)
	hasLeft := room.Presence{LeftBelow: map[string]uint64{"client0": 2, "client1": 2}}

	lostByThis := again(running("r", 2, "n0", "n1"))
	lostByThis.Promote("n1", 2)
	for name, next := range map[string]room.Room{"this relay has lost it": lostByThis, "it has taken it": again(earlier)} {
		if f.Tend(noon, &next, chores, hasLeft) || len(next.Former) != 1 {
			t.Errorf("%s: former owners = %v", name, next.Former)
		}
	}
	if !f.Tend(noon, &earlier, chores, hasLeft) || len(earlier.Former) != 0 {
		t.Errorf("in the room that they were for: former owners = %v", earlier.Former)
	}
}

func TestADecisionAboutADeletedRoomDoesNotMoveTheNextOfItsID(t *testing.T) {
	f, earlier := newFixture(3), running("r", 2, "n1", "n0")
	f.write(earlier)
	f.run(time.Second)
	f.Complained(f.now, "r")
	f.BeginWrites(f.now, f.decide(map[string]room.Presence{"r": {Epoch: 1, Complaining: []string{"ann", "bob"}}}))

	next := again(earlier)
	f.Take(f.now, &next)
	if ReleaseOrphan(&next, earlier); next.Owner != "n1" {
		t.Errorf("it went to %q", next.Owner)
	}
	if f.Take(f.now, &earlier); earlier.Owner != "n0" {
		t.Errorf("the room that was complained of is on %q", earlier.Owner)
	}
}

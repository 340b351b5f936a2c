package plan

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// canWait has the owners that give their rooms away, and could keep them.
var canWait = map[string]func(*detect.Report){
	"drained": draining,
	"starved": overloaded,
	"unfit":   func(r *detect.Report) { r.Draining, r.Unfit = true, oddKeys },
}

// standingBy returns a relay that has long stood by for a pair, and their clients.
func standingBy(owner func(*detect.Report)) (*fixture, []string) {
	f := newFixture(3)
	f.standBy(1)
	f.run(time.Minute)
	f.report("n1", owner)
	return f, f.room("0").Clients
}

func (f *fixture) takesWithin(d time.Duration, present room.Presence) bool {
	return f.takeFor(d, map[string]room.Presence{"0": present}) > 0
}

func TestAMoveThatCanWaitLeavesOutNoClientThatHasTriedInVain(t *testing.T) {
	for name, owner := range canWait {
		f, pair := standingBy(owner)
		switch {
		case f.takesWithin(2*shunFor, room.Presence{Clients: pair, Unreached: pair}):
			t.Errorf("%s: it took a room whose clients do not reach it", name)
		case f.takesWithin(time.Minute, room.Presence{Clients: pair[:1], Ready: pair[:1]}):
			t.Errorf("%s: it took the room between two tries of a client", name)
		case !f.takesWithin(time.Second, room.Presence{Clients: pair, Ready: pair}):
			t.Errorf("%s: it did not take the room once they had come", name)
		}
	}
}

func TestAClientThatHasLeftHoldsUpNoMove(t *testing.T) {
	f, pair := standingBy(draining)
	f.takesWithin(time.Second, room.Presence{Clients: pair, Ready: pair[:1], Unreached: pair[1:]})
	r := f.room("0")
	r.Clients = pair[:1]
	if f.write(r); !f.takesWithin(time.Second, room.Presence{Clients: pair[:1], Ready: pair[:1]}) {
		t.Error("the room has stayed")
	}
}

func TestARelayThatClientsHaveLatelyMissedTakesARoomOnlyOnProof(t *testing.T) {
	for name, owner := range canWait {
		f, pair := standingBy(owner)
		f.Answer(f.now, 0, Ping{Unreached: true})
		switch {
		case f.takesWithin(10*time.Second, room.Presence{}):
			t.Errorf("%s: it took a room with no client here", name)
		case f.takesWithin(10*time.Second, room.Presence{Clients: pair, Ready: pair, Unproven: true}) || len(f.ToProve()) == 0:
			t.Errorf("%s: it trusted idle connections, or did not probe them", name)
		case !f.takesWithin(time.Second, room.Presence{Clients: pair, Ready: pair}):
			t.Errorf("%s: it did not take the room once they had answered", name)
		}
	}
}

func TestAStoppingOwnersRoomGoesToAnUnreachedRelayOnlyAtLast(t *testing.T) {
	f, pair := standingBy(func(r *detect.Report) { r.Draining, r.Stopping = true, true })
	present := room.Presence{Clients: pair, Unreached: pair}
	if f.takesWithin(spaceFoundWithin-time.Second, present) || !f.takesWithin(2*time.Second, present) {
		t.Errorf("the room is %+v", f.room("0"))
	}
}

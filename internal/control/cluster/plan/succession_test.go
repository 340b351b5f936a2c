package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// inherit gives the planner a room as a succession makes it of a new record.
func (f *fixture) inherit(record room.Room) {
	f.write(record)
	f.Put(f.now, f.room(record.ID).Succeeded())
	f.revision++
}

func TestASuccessionIsOnlyForAnOwnerThatIsToLoseEveryRoom(t *testing.T) {
	f := newFixture(5)
	f.standBy(3)
	f.write(running("second", 2, "n1", "n3", "n0"))
	f.inherit(running("inherited", 2, "n4", "n1", "n0"))
	delete(f.reports, "n1")
	delete(f.reports, "n3")
	f.run(time.Second)
	list := f.decide(nil)

	whole, rest := f.Successions(f.now, f.BeginWrites(f.now, list[:1]))
	if len(whole) != 0 || len(rest) != 1 {
		t.Fatalf("one room of three gives %+v and %+v", whole, rest)
	}
	whole, rest = f.Successions(f.now, f.BeginWrites(f.now, list))
	if len(whole) != 1 || whole[0].Succession != (room.Succession{Owner: "n1", Heir: "n0"}) || !slices.Equal(whole[0].Others, []string{"n2"}) {
		t.Fatalf("successions = %+v", whole)
	}
	if len(rest) != 2 || rest[0].ID != "inherited" || rest[1].ID != "second" {
		t.Errorf("these get writes of their own: %+v", rest)
	}
	f.Put(f.now, f.room("1").Succeeded())
	if left := f.EndSuccession(whole[0], true); len(left) != 1 || left[0].ID != "2" || left[0].Revision != 0 {
		t.Errorf("the watch has not brought room 2, and these are to be read: %+v", left)
	}
}

func TestInheritedRoomsAreMendedAtThePaceOfRepairsInOneWriteEach(t *testing.T) {
	const rooms = 40
	f := newFixture(5)
	delete(f.reports, "n1")
	switched := map[string]room.Presence{}
	for i := range rooms {
		f.inherit(running(fmt.Sprint(i), 2, "n1", "n0", "n2"))
		r := f.room(fmt.Sprint(i))
		switched[r.ID] = room.Presence{Epoch: r.Epoch, Clients: r.Clients, Ready: r.Clients, LeftBelow: map[string]uint64{r.Clients[0]: r.Epoch, r.Clients[1]: r.Epoch}}
	}
	f.run(2 * time.Second)
	for round := range rooms + 2 {
		if got, want := len(f.upkeepWith(switched, true).Write), min(1, max(0, rooms-round)); got != want {
			t.Fatalf("round %d has %d writes, want %d", round, got, want)
		}
	}
	for id := range switched {
		if r := f.room(id); r.Predecessor != "" || len(r.Former) > 0 || len(r.Standbys()) != room.MaxStandbys {
			t.Errorf("it is left as %+v", r)
		}
	}
}

func TestAClientThatLeavesAnInheritedRoomIsStoredAtOnce(t *testing.T) {
	f, left := newFixture(5), map[string]room.Presence{}
	for i := range 10 {
		f.inherit(running(fmt.Sprint(i), 2, "n1", "n0", "n2"))
		left[fmt.Sprint(i)] = room.Presence{Epoch: 2}
	}
	if writes := len(f.upkeepWith(left, true).Write); writes != len(left) {
		t.Errorf("it wrote %d", writes)
	}
}

func TestWhileJoinsWaitForAStoreThatIsFarBehindOnlyRoomsWithNoStandbyAreRepaired(t *testing.T) {
	f := newFixture(5)
	f.health.StoreBehind = true
	f.inherit(running("warm", 2, "n1", "n0", "n2"))
	f.inherit(running("exposed", 2, "n1", "n0"))
	f.run(mendAfter)
	if written := f.upkeepWith(nil, true).Write; !slices.Equal(written, []string{"exposed"}) {
		t.Errorf("it wrote %v", written)
	}
}

func TestAStoreThatIsFarBehindMakesNoClientSearchUntilItIsSilent(t *testing.T) {
	f := newFixture(3)
	f.health.StoreBehind, f.health.StoreAnswered, f.storeless = true, 1400*time.Millisecond, true
	if f.run(3 * time.Second); f.Isolated(f.now) {
		t.Error("an answer may take that long")
	}
	f.health.StoreAnswered = 0
	if f.run(200 * time.Millisecond); !f.Isolated(f.now) {
		t.Error("it is not isolated")
	}
}

func TestRepairsRestAfterAZonesLossThoughAnotherZoneMissesAPing(t *testing.T) {
	f := newFixture(5)
	relays := slices.Clone(f.Relays())
	for i := range relays {
		relays[i].Zone = map[string]string{"n0": "a", "n1": "b", "n2": "b", "n3": "c", "n4": "c"}[relays[i].Name]
	}
	f.SetRelays(relays)
	f.run(time.Second)
	sound := f.reports["n3"]
	delete(f.reports, "n1")
	delete(f.reports, "n2")
	f.run(time.Second)
	clear(f.reports)
	f.run(200 * time.Millisecond)
	f.reports["n3"], f.reports["n4"] = sound, sound
	if f.run(time.Second); f.zones.silentAt["c"] == 0 || !f.zones.justLost(f.now) {
		t.Errorf("zones = %+v", f.zones)
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestEmptyRoomsAreReleasedAFewAtATimeWhenTheStoreIsQuiet(t *testing.T) {
	for _, test := range []struct {
		idle     time.Duration
		busy     bool
		released int
	}{
		{50 * time.Second, false, 0},
		{70 * time.Second, false, 25},
		{70 * time.Second, true, 0},
		{11 * time.Minute, true, 40},
	} {
		f := newFixture(1)
		for i := range 40 {
			f.write(room.Room{ID: fmt.Sprint(i), Owner: "n0", Created: noon.Add(-test.idle)})
		}
		if got := f.upkeepWith(nil, test.busy); len(got.Write) != test.released || f.Report(f.now).Rooms != 40-test.released {
			t.Errorf("%+v: wrote %d", test, len(got.Write))
		}
	}
}

func TestADeletedRoomsRecordGoesOnceItIsSilent(t *testing.T) {
	f, open := newFixture(1), running("open", 2, "n0")
	open.Closed = true
	f.write(open)
	f.write(room.Room{ID: "silent", Owner: "n0", Closed: true})
	if got := f.upkeepWith(nil, false).Delete; len(got) != 1 || got[0] != "silent" {
		t.Errorf("deleted %v", got)
	}
}

func TestAFormerOwnerIsWaitedForHoweverLongItTakes(t *testing.T) {
	for _, members := range []int{1, 2} {
		f, r := newFixture(1), running("r", members, "gone")
		r.Promote("n0", 2)
		f.write(r)
		for range 30 * time.Second / UpkeepEvery {
			f.upkeep()
		}
		if got := f.room("r").Former; len(got) == 0 {
			t.Errorf("with %d clients: former owners = %v", members, got)
		}
	}
}

func TestARestartedRelayYieldsItsLessonsOnlyToALiveStandby(t *testing.T) {
	f := newFixture(3)
	f.write(running("r", 2, "n0", "n1"))
	before := f.Yields(f.now)
	delete(f.reports, "n1")
	if f.run(time.Second); !before || f.Yields(f.now) {
		t.Errorf("yields = %v, and to a dead standby %v", before, f.Yields(f.now))
	}
}

func TestAStoppingRelayWaitsOnlyWhileThatCanHelp(t *testing.T) {
	f := newFixture(2)
	f.write(running("r", 2, "n1", "n0"))
	if f.Stop(f.now); f.Drained(f.now, 0) {
		t.Error("it left while a room names it")
	}
	f.storeless = true
	if f.run(2 * time.Second); !f.Drained(f.now, 0) || f.Drained(f.now, 1) {
		t.Error("without the store it must wait just for its sessions")
	}
	f.report("n1", draining)
	early := f.Drained(f.now, 1)
	if f.run(time.Second); early || !f.Drained(f.now, 1) {
		t.Error("it must give up soon after its last heir is gone, and not at once")
	}
}

func TestALongLessonsRoomDoesNotExpireWhenItsRelayIsTakenOff(t *testing.T) {
	for name, takeOff := range map[string]func(*fixture, *room.Room){
		"it is forgotten":             func(_ *fixture, r *room.Room) { Forget(r, "n0", noon) },
		"a former owner is forgotten": func(_ *fixture, r *room.Room) { r.Release(); Forget(r, "n0", noon) },
		"a former owner returns": func(f *fixture, r *room.Room) {
			r.Release()
			f.write(*r)
			f.Tend(noon, r, f.Upkeep(f.now, noon, nil, false), room.Presence{})
		},
	} {
		f, r := newFixture(1), running("r", 2, "n0")
		r.Created, r.Used = noon.Add(-2*time.Hour), noon.Add(-2*time.Hour)
		takeOff(f, &r)
		if f.Expired(r, noon.Add(time.Minute), time.Hour) || !f.Expired(r, noon.Add(2*time.Hour), time.Hour) {
			t.Errorf("%s: the room must be kept for an hour from then: %+v", name, r)
		}
	}
}

func TestAnEmptyRoomIsReleasedThoughTheApplicationGoesOnChangingIt(t *testing.T) {
	for left, want := range map[time.Duration]int{50 * time.Second: 0, 70 * time.Second: 1} {
		f := newFixture(1)
		f.write(room.Room{ID: "r", Owner: "n0", Used: noon, Attended: noon.Add(-left)})
		justPlaced := f.upkeep()
		if f.run(70 * time.Second); justPlaced > 0 || f.upkeep() != want {
			t.Errorf("%v after the last leave: want %d released, and none that was just placed", left, want)
		}
	}
}

func TestWithoutAnExpiryOnlyADeletedRoomsRecordGoes(t *testing.T) {
	f, r := newFixture(1), room.New("booked-far-ahead", noon.AddDate(-10, 0, 0))
	if f.Expired(r, noon, 0) || !f.Expired(r, noon, time.Hour) {
		t.Error("it must expire if, and only if, the operator asks for that")
	}
	if r.Close(); !f.Expired(r, noon, 0) {
		t.Error("a deleted room's record stays")
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/room"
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

func TestAFormerOwnerThatIsNotKnownToLackAClientIsWaitedFor(t *testing.T) {
	for members, lapses := range map[int]bool{1: true, 2: false} {
		f, r := newFixture(1), running("r", members, "gone")
		r.Promote("n0", 2)
		f.write(r)
		for range 30 * time.Second / UpkeepEvery {
			f.upkeep()
		}
		if got := f.room("r").Former; (len(got) == 0) != lapses {
			t.Errorf("with %d clients: former owners = %v", members, got)
		}
	}
}

func TestARelayThatIsCutOffAbandonsOnlyRoomsThatHaveLostAClient(t *testing.T) {
	for storelessPeers, want := range []int{2, 2, 0} { // of four
		f, presence := newFixture(5), map[string]room.Presence{}
		for _, id := range []string{"whole", "short", "was unheard"} {
			r := running(id, 2, "n0", "n1")
			f.write(r)
			presence[id] = room.Presence{Clients: r.Clients, Ready: r.Clients}
		}
		hiccup := running("whole, and no standby to tell", 2, "n0", "n4")
		f.write(hiccup)
		presence[hiccup.ID] = room.Presence{Clients: hiccup.Clients, Ready: hiccup.Clients}
		presence["short"] = room.Presence{Clients: presence["short"].Clients}
		f.Unheard(f.now, map[string][]string{"was unheard": {"client0"}})
		f.run(time.Second)
		f.storeless = true
		clear(f.reports)
		for i := range storelessPeers {
			f.reports[fmt.Sprint("n", i+1)] = detect.Report{Storeless: time.Minute}
		}
		f.run(9 * time.Second)
		f.Unheard(f.now, map[string][]string{"whole, and no standby to tell": {"client0"}})
		f.run(8 * time.Second)
		early := f.Upkeep(f.now, noon, presence, false).Abandon
		f.run(2 * time.Second)
		if got := f.Upkeep(f.now, noon, presence, false).Abandon; len(early) > 0 || len(got) != want {
			t.Errorf("with %d peers alike: abandoned %v early, and then %v", storelessPeers, early, got)
		}
		clear(f.reports) // or they have the store again, a moment before this relay
		if f.run(time.Second); len(f.Upkeep(f.now, noon, presence, false).Abandon) != want {
			t.Errorf("with %d peers alike: it changed its mind at once", storelessPeers)
		}
	}
}

// The store's first answer may come before the first round, and long before the news of a takeover.
func TestARelayThatWakesFromALongPauseAbandonsThoughTheStoreAnswersFirst(t *testing.T) {
	for pause, want := range map[time.Duration]int{abandonAfter - time.Second: 0, lapseAfter: 2} {
		f, presence := newFixture(3), map[string]room.Presence{}
		for _, id := range []string{"whole", "short", "was unheard"} {
			r := running(id, 2, "n0", "n1")
			f.write(r)
			presence[id] = room.Presence{Clients: r.Clients, Ready: r.Clients}
		}
		presence["short"] = room.Presence{Clients: presence["short"].Clients}
		f.Unheard(f.now, map[string][]string{"was unheard": {"client0"}})
		f.now += pause
		f.StoreProbed(f.now, true)
		first, second := f.Upkeep(f.now, noon, presence, false).Abandon, f.Upkeep(f.now, noon, presence, false).Abandon
		if len(first) != want || len(second) > 0 {
			t.Errorf("after %v it abandoned %v, and then %v", pause, first, second)
		}
	}
}

func TestAnOwnerWithoutStandbysLeavesARoomAloneThatMayHaveGoneToThem(t *testing.T) {
	f, r := newFixture(3), running("r", 2, "n0", "n1", "n2")
	f.write(r)
	clear(f.reports)
	f.run(5 * time.Second)
	f.Unheard(f.now, map[string][]string{"r": r.Clients})
	if f.upkeep() > 0 || len(f.upkeepWith(map[string]room.Presence{"r": {}}, false).Write) > 0 {
		t.Error("it changed a room whose clients are silent, or gone")
	}
	f.report("n1", func(r *detect.Report) { r.Storeless = time.Minute })
	if len(f.upkeepWith(map[string]room.Presence{"r": {}}, false).Write) > 0 {
		t.Error("it changed the room before a standby that is back could store its claim")
	}
	f.run(5 * time.Second)
	if f.upkeep(); len(Unconfirmed(f.room("r"), func(relay string) bool { return relay == "n0" })) > 0 {
		t.Errorf("its clients are here, and changes still wait for dead standbys: %+v", f.room("r"))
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

func TestAFormerOwnersLapseDoesNotStartAgainWhenTheRoomMovesOn(t *testing.T) {
	f, r := newFixture(3), running("r", 2, "n1", "n0")
	r.Epoch, r.Former = 2, []room.Former{{Relay: "gone", Epoch: 1, Clients: []string{"c"}, Deserted: true}}
	f.write(r)
	for round := range 26 * time.Second / UpkeepEvery {
		if f.upkeep(); round == 50 {
			r.Owner, r.Standby, r.Epoch = "n0", "n1", 3
			f.write(r)
		}
	}
	if got := f.room("r").Former; len(got) > 0 {
		t.Errorf("former owners = %v", got)
	}
}

func TestALeaseEndsBeforeASuccessorStopsWaiting(t *testing.T) {
	f := newFixture(3)
	f.storeless = true
	for f.Storeless(f.now) < abandonAfter {
		if lease := f.Upkeep(f.now, noon, nil, false).Lease; lease < time.Second || f.Storeless(f.now)+lease >= lapseAfter {
			t.Fatalf("a lease of %v after %v without the store", lease, f.Storeless(f.now))
		}
		f.run(time.Second)
	}
}

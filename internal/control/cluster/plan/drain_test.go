package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func draining(r *detect.Report)   { r.Draining = true }
func overloaded(r *detect.Report) { r.Starved = true }

func TestADrainIsPacedAndStopsAtTheStandbysCapacity(t *testing.T) {
	f := newFixture(3)
	f.health.Capacity = 700
	f.standBy(400)
	f.report("n1", draining)
	if first, rest := f.takeFor(150*time.Millisecond, nil), f.takeFor(5*time.Second, nil); first != 100 || first+rest != 350 {
		t.Errorf("took %d at once, and then %d", first, rest)
	}
	if r := f.room("0"); r.Serves("n1") {
		t.Errorf("the draining relay is still a standby: %+v", r)
	}
}

func TestNothingMoreIsDrainedUntilTheLastRoundIsStored(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.report("n1", draining)
	list := f.decide(nil)
	f.BeginWrites(f.now, list)
	if f.run(time.Second); len(list) != 1 || len(f.decide(nil)) > 0 || len(f.BeginWrites(f.now, list)) > 0 {
		t.Error("the room is written twice")
	}
}

func TestADrainWaitsForClientsToConnect(t *testing.T) {
	for name, test := range map[string]struct {
		why          func(*detect.Report)
		ready        int
		soon, atLast int
	}{
		"draining":               {draining, 2, 0, 1},
		"overloaded, with two":   {overloaded, 2, 1, 0},
		"overloaded, with one":   {overloaded, 1, 0, 1},
		"uneven, with one short": {func(r *detect.Report) { r.Reserved = 1000 }, 2, 0, 0},
	} {
		f, r := newFixture(3), running("r", 3, "n1", "n0", "n2")
		f.write(r)
		f.run(time.Minute)
		f.report("n1", test.why)
		presence := map[string]room.Presence{"r": {Ready: r.Clients[:test.ready]}}
		if soon, atLast := f.takeFor(2*time.Second, presence), f.takeFor(2*time.Second, presence); soon != test.soon || atLast != test.atLast {
			t.Errorf("%s: took %d soon, and %d at last", name, soon, atLast)
		}
	}
}

func TestOverloadIsNotPassedInACircle(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.health.Starved = true
	f.report("n1", overloaded)
	f.health.Starved = false
	if r := f.Report(f.now + 500*time.Millisecond); !r.Starved || r.Limit != 0 || f.takeFor(500*time.Millisecond, nil) > 0 {
		t.Errorf("a moment's relief ended its own overload: %+v", r)
	}
}

// evenOut plays n1, which starts with some pairs, and returns how many it loses in each second.
func (f *fixture) evenOut(pairs, seconds int) (taken []int) {
	f.standBy(pairs)
	for range seconds {
		taken = append(taken, 0)
		for range 10 {
			r := f.reports["n1"]
			r.Reserved = 2 * pairs
			f.reports["n1"] = r
			n := f.takeFor(detect.PingEvery, nil)
			pairs, taken[len(taken)-1] = pairs-n, taken[len(taken)-1]+n
		}
	}
	return taken
}

func TestEveningOutIsPacedAndGoesWellPastWhereItStarts(t *testing.T) {
	f := newFixture(3)
	f.run(5 * time.Second)
	taken := f.evenOut(1000, 20)
	if got := f.Report(f.now).Reserved; slices.Max(taken) > 72 || taken[19] > 0 || got < 940 || got > 980 {
		t.Errorf("took %d of 2,000 streams, in rooms a second: %v", got, taken)
	}
}

func TestARelayThatHasLatelyMissedTheStoreEvensNothingOut(t *testing.T) {
	f := newFixture(3)
	f.storeless = true
	f.run(storelessAfter + time.Second)
	f.storeless = false
	const calmFrom = int(evenAfterStall / time.Second)
	if taken := f.evenOut(200, calmFrom+10); slices.Max(taken[:calmFrom-1]) > 0 || slices.Max(taken) == 0 {
		t.Errorf("rooms taken in each second: %v", taken)
	}
}

func TestARelayWithMoreCoresIsDueMoreOfTheLoad(t *testing.T) {
	f := newFixture(3)
	f.health.Cores = 24 // against 8
	f.evenOut(200, 15)
	if got := f.Report(f.now).Reserved; got < 280 || got > 300 {
		t.Errorf("took %d of 400 streams", got)
	}
}

func TestSmallDifferencesAreLeftAlone(t *testing.T) {
	for name, test := range map[string]struct{ ours, theirs, largest int }{
		"a small share": {800, 1000, 2},
		"a few streams": {0, 14, 2},
		"one big class": {0, 100, 56},
	} {
		f := newFixture(3)
		for i := range test.ours / 2 {
			f.write(running(fmt.Sprint("own", i), 2, "n0"))
		}
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Reserved, r.Largest = test.theirs, test.largest })
		if f.takeFor(time.Minute, nil) > 0 {
			t.Errorf("rooms moved for %s", name)
		}
	}
}

func TestAModerateDifferenceIsEvenedOutOnlyIfItLasts(t *testing.T) {
	f := newFixture(3)
	for i := range 300 {
		f.write(running(fmt.Sprint("own", i), 2, "n0"))
	}
	f.standBy(10)
	takeAt := func(streams int, lasting time.Duration) int {
		f.report("n1", func(r *detect.Report) { r.Reserved = streams })
		return f.takeFor(lasting, nil)
	}
	for range 5 {
		if takeAt(1000, 14*time.Second)+takeAt(600, time.Second) > 0 {
			t.Fatal("rooms moved for a difference that came and went")
		}
	}
	if takeAt(1000, 16*time.Second) == 0 {
		t.Error("no room moved for a difference that stayed")
	}
}

func TestOnlyARelayThatHasBeenSoundEvensOut(t *testing.T) {
	for name, test := range map[string]struct {
		trouble func(*fixture)
		waits   int // seconds
	}{
		"took the rooms on": {func(*fixture) {}, 4},
		"stalled":           {func(f *fixture) { f.now += time.Second }, 29},
		"was cut off": {func(f *fixture) {
			reports := f.reports
			f.reports = nil
			f.run(400 * time.Millisecond)
			f.reports = reports
		}, 29},
		"lost a room to a complaint": {func(f *fixture) {
			r := running("lost", 2, "n0", "n2")
			f.write(r)
			r.Promote("n2", 2)
			r.Complained = map[string]time.Time{"ann": noon}
			f.write(r)
		}, 29},
		"overloaded": {func(f *fixture) { f.Tick(f.now, Health{Starved: true}) }, 59},
	} {
		f := newFixture(3)
		test.trouble(f)
		f.standBy(10)
		f.report("n1", func(r *detect.Report) { r.Reserved = 1000 })
		if early := f.takeFor(time.Duration(test.waits)*time.Second, nil); early > 0 || f.takeFor(3*time.Second, nil) == 0 {
			t.Errorf("just %s: took %d early, or none later", name, early)
		}
	}
}

func TestACrowdedShardGivesAwayOneRoomAtATime(t *testing.T) {
	for _, test := range []struct {
		busy    []float64
		rooms   int
		crowded bool
	}{
		{[]float64{0.3, 0.9}, 2, true},
		{[]float64{0.3, 0.9}, 1, false},
		{[]float64{0.1, 0.7}, 2, false},
		{[]float64{0.8, 0.9}, 2, false},
	} {
		f, presence := newFixture(3), map[string]room.Presence{}
		for i := range test.rooms + 3 {
			r := running(fmt.Sprint(i), 2, "n0", "n1", "n2")
			f.write(r)
			presence[r.ID] = room.Presence{Clients: r.Clients, Ready: r.Clients, Shard: min(max(i-2, 0), 1)}
		}
		f.health.Busy = test.busy
		f.run(time.Second)
		f.Upkeep(f.now, noon, presence, false)
		if got := f.Report(f.now).Crowded; (got != "") != test.crowded || got != "" && presence[got].Shard != 1 {
			t.Errorf("%+v: it offers %q", test, got)
		}
		f.health.Busy = []float64{0, 0}
		if f.upkeepWith(presence, false); (f.Report(f.now).Crowded != "") != test.crowded {
			t.Errorf("%+v: the offer did not last until a standby's next round", test)
		}
	}
	f := newFixture(3)
	f.standBy(5)
	f.report("n1", func(r *detect.Report) { r.Crowded = "3" })
	if f.takeFor(10*time.Second, nil) != 1 || f.room("3").Owner != "n0" {
		t.Error("the standby must take just the room that is offered")
	}
}

func TestARoomThatWaitsForAFormerOwnerIsNotEvenedOut(t *testing.T) {
	f := newFixture(3)
	r := running("maths", 2, "n1", "n0")
	r.Former = []room.Former{{Relay: "n2", Clients: []string{"vanished"}}}
	f.write(r)
	f.report("n1", func(r *detect.Report) { r.Reserved = 1000 })
	early := f.takeFor(10*time.Second, nil)
	r.Former = nil
	if f.write(r); early > 0 || f.takeFor(time.Second, nil) != 1 {
		t.Errorf("took %d early, or none later", early)
	}
}

func TestARoomThatAComplaintHasJustMovedIsNotEvenedOut(t *testing.T) {
	for ago, moves := range map[time.Duration]bool{5 * time.Minute: false, 11 * time.Minute: true} {
		f := newFixture(3)
		r := running("maths", 2, "n1", "n0")
		r.Complained = map[string]time.Time{"ann": noon.Add(-ago)}
		f.write(r)
		f.report("n1", func(r *detect.Report) { r.Reserved = 1000 })
		if moved := f.takeFor(10*time.Second, nil) > 0; moved != moves {
			t.Errorf("%v after a complaint: moved is %v", ago, moved)
		}
	}
}

func TestEveningOutTakesTheLongestSettledFirstAndStopsAtTheLimit(t *testing.T) {
	f := newFixture(3)
	f.health.Capacity = 4 // and so a limit of one pair
	f.write(running("settled", 2, "n1", "n0"))
	f.run(time.Second)
	f.standBy(5)
	f.run(10 * time.Second)
	f.report("n1", func(r *detect.Report) { r.Reserved = 1000 })
	f.decide(nil) // it notices the difference
	f.run(evenAfterMove)
	if taken := f.takeFor(time.Second, nil); taken != 1 || f.room("settled").Owner != "n0" {
		t.Errorf("took %d, and the longest settled is on %s", taken, f.room("settled").Owner)
	}
}

func TestOneOfManyStandbysTakesASmallStepTowardsEven(t *testing.T) {
	f := newFixture(3)
	f.standBy(50)
	f.run(10 * time.Second)
	f.report("n1", func(r *detect.Report) { r.Reserved = 100 })
	f.decide(nil) // it notices the difference
	f.run(evenAfterMove)
	if taken := f.take(f.decide(nil)); taken != 3 {
		t.Errorf("took %d pairs of an excess of 25 in one round", taken)
	}
}

func TestARelayThatClientsCannotReachRelievesNoStarvedPeer(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.Answer(f.now, 0, Ping{Unreached: true})
	f.report("n1", overloaded)
	if soon, later := f.takeFor(5*time.Second, nil), f.takeFor(5*time.Second, nil); soon > 0 || later != 1 {
		t.Errorf("took %d at once, and %d once it would know of broken connections", soon, later)
	}
}

func TestEveningOutWaitsForALastingDifferenceAndASettledStandby(t *testing.T) {
	full := func(r *detect.Report) { r.Reserved = 1000 }
	f := newFixture(3)
	f.run(shunFor)
	f.standBy(1)
	f.takeFor(2*evenAfterMove, nil)
	f.report("n1", full)
	if soon, later := f.takeFor(4*time.Second, nil), f.takeFor(2*time.Second, nil); soon > 0 || later != 1 {
		t.Errorf("took %d as the difference appeared, and %d once it had lasted", soon, later)
	}

	f.write(running("keeps it uneven", 2, "n1", "n2", "n0"))
	r := running("lost", 2, "n0", "n1")
	r.Promote("n1", 2)
	f.write(r)
	f.takeFor(2*evenAfterMove, nil)
	r.Former, r.Standby = nil, "n0"
	f.write(r)
	if soon, later := f.takeFor(4*time.Second, nil), f.takeFor(2*time.Second, nil); soon > 0 || later != 1 {
		t.Errorf("took %d as a new standby, and %d as a settled one", soon, later)
	}
}

func TestAStoppingRelaysLastRoomsAreTakenPastTheStandbysCapacity(t *testing.T) {
	for stopping, want := range map[bool]int{false: 0, true: 2} {
		f := newFixture(3)
		f.health.Capacity = 6
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Draining, r.Stopping = true, stopping })
		if fit, rest := f.takeFor(7*time.Second, nil), f.takeFor(3*time.Second, nil); fit != 3 || rest != want {
			t.Errorf("stopping = %v: took %d, and then %d", stopping, fit, rest)
		}
	}
}

func TestADrainThatItsRelayHasNotHeardOfMovesItsRooms(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	relays := slices.Clone(f.Relays())
	relays[f.ring.index["n1"]].Draining = true
	if f.SetRelays(relays); f.takeFor(time.Second, nil) != 1 {
		t.Error("the room stays")
	}
}

func TestASecondDrainWaitsForClientsAfresh(t *testing.T) {
	f, cold := newFixture(3), map[string]room.Presence{"0": {}}
	f.standBy(1)
	for range 2 {
		if f.report("n1", draining); f.takeFor(2*time.Second, cold) > 0 {
			t.Fatal("it takes a room whose clients are not connected")
		}
		f.report("n1", func(r *detect.Report) { r.Draining = false })
		f.takeFor(10*time.Second, cold)
	}
}

func TestEveningOutTakesOnlyRoomsWhoseClientsAnswerAProbe(t *testing.T) {
	f, presence := newFixture(3), map[string]room.Presence{}
	f.standBy(30)
	f.run(time.Minute)
	f.report("n1", func(r *detect.Report) { r.Reserved = 60 })
	for _, id := range f.Rooms(func(*room.Room) bool { return true }) {
		presence[id] = room.Presence{Ready: f.room(id).Clients, Unproven: true}
	}
	if f.takeFor(10*time.Second, presence) > 0 {
		t.Fatal("it takes rooms though no client reaches it")
	}
	asked := f.ToProve()
	if len(asked) == 0 {
		t.Fatal("it probes nobody")
	}
	if delete(presence, asked[len(asked)-1]); f.takeFor(time.Second, presence) != 1 {
		t.Error("want just the room that has answered taken")
	}
}

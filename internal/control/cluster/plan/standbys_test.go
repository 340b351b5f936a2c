package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestStandbysEvenOutAndThenStayPut(t *testing.T) {
	f := newFixture(4)
	for i := range 90 {
		f.write(running(fmt.Sprint(i), 2, "n0", []string{"n1", "n1", "forgotten"}[i%3]))
	}
	f.write(running("0", 4, "n0", "n1"))
	for range 40 {
		f.upkeep()
	}
	for range 40 {
		if f.upkeep() > 0 {
			t.Fatal("standbys keep changing")
		}
	}
	count := map[string]int{}
	for i := range 90 {
		count[f.room(fmt.Sprint(i)).Standby]++
	}
	if len(count) != 3 || slices.Max(slices.Collect(maps.Values(count))) > 40 {
		t.Errorf("rooms by first standby = %v", count)
	}
}

func TestADrainGoesRoundAStandbyThatIsFull(t *testing.T) {
	for _, test := range []struct {
		spaces   []int // on n1 and so on
		standbys []string
		want     string
	}{
		{[]int{11, 0, 12}, []string{"n1", "n2"}, "n3"},
		{[]int{11, 0}, []string{"n1", "n2"}, "n1"},
		{[]int{11, 12}, []string{"n2", "n1"}, "n2"},
	} {
		f := newFixture(1 + len(test.spaces))
		for i, space := range test.spaces {
			f.reports[fmt.Sprint("n", i+1)] = detect.Report{Reserved: 100 - space, Capacity: 100, Cores: 1}
		}
		f.Stop(f.now)
		f.write(running("four", 4, "n0", test.standbys...))
		for range 3 * time.Second / UpkeepEvery {
			f.upkeep()
		}
		if got := f.room("four").Standby; got != test.want {
			t.Errorf("%+v: got %s", test, got)
		}
	}
}

func TestStandbysChangeAtABoundedRateAndHardlyWhileEveryoneResumes(t *testing.T) {
	f := newFixture(3)
	for i := range 200 {
		f.write(running(fmt.Sprint(i), 2, "n0"))
	}
	early := f.upkeep()
	if f.run(time.Second); early != 5 || f.upkeep() != 50 {
		t.Errorf("%d changes at once, or not 50 in a later round", early)
	}
}

func TestASilentFirstStandbyStepsBackAtOnceAndIsReplacedLater(t *testing.T) {
	f := newFixture(4)
	f.write(running("r", 2, "n0", "n1", "n2"))
	f.run(2 * time.Second)
	delete(f.reports, "n1")
	for _, want := range [][]string{{"n2", "n1"}, {"n2", "n1"}, {"n2", "n1"}, {"n2", "n3"}} {
		f.run(200 * time.Millisecond)
		if f.upkeep(); !slices.Equal(f.room("r").Standbys(), want) {
			t.Fatalf("standbys = %v, want %v", f.room("r").Standbys(), want)
		}
	}
}

func TestTheStandbyThatClientsReachComesFirst(t *testing.T) {
	for _, test := range []struct {
		cold          []string
		soon, settled string
	}{
		{[]string{"n1"}, "n1", "n2"},
		{[]string{"n1", "n2"}, "n1", "n1"},
	} {
		f, r := newFixture(3), running("r", 2, "n0", "n1", "n2")
		f.write(r)
		f.run(2 * time.Second)
		firstAfter := func(rounds int) string {
			for range rounds {
				f.upkeepWith(map[string]room.Presence{"r": {Clients: r.Clients, Ready: r.Clients, Cold: test.cold}}, false)
			}
			return f.room("r").Standby
		}
		if soon, settled := firstAfter(3), firstAfter(5); soon != test.soon || settled != test.settled {
			t.Errorf("%+v: got %s, and then %s", test, soon, settled)
		}
	}
}

func TestSmallDifferencesBetweenStandbysAreLeftAlone(t *testing.T) {
	f := newFixture(4)
	for i, count := range []int{110, 100, 90} {
		for j := range count {
			f.write(running(fmt.Sprint(i, "-", j), 2, "n0", fmt.Sprint("n", 1+i), fmt.Sprint("n", 1+(i+1)%3)))
		}
	}
	if f.run(2 * time.Second); f.upkeep() > 0 {
		t.Error("standbys changed")
	}
}

func TestStandbysKeepTheirPlacesWhileATakeoverMayBeNear(t *testing.T) {
	f, unheard := newFixture(3), map[string][]string{}
	for i := range 20 {
		f.write(running(fmt.Sprint(i), 2, "n0", "n1", "n2"))
		unheard[fmt.Sprint(i)] = []string{"client0"}
	}
	for range 10 {
		if f.Unheard(f.now, unheard); f.upkeep() > 0 {
			t.Fatal("they changed places")
		}
	}
	if f.run(2 * time.Second); f.upkeep() == 0 {
		t.Error("they are not evened out afterwards")
	}
}

func TestAStandbyThatCannotServeIsReplacedInAnEmptyRoomToo(t *testing.T) {
	for name, unfit := range map[string]func(*detect.Report){
		"draining":  draining,
		"storeless": func(r *detect.Report) { r.Storeless = time.Minute },
	} {
		f := newFixture(4)
		f.write(room.Room{ID: "r", Created: noon, Owner: "n0", Standby: "n1", SecondStandby: "n2"})
		f.report("n1", unfit)
		f.run(10 * time.Second)
		if f.upkeep(); f.room("r").Serves("n1") {
			t.Errorf("n1 is %s, and stays", name)
		}
	}
}

func TestNoStandbyMovesUpBeforeClientsAreConnectedToIt(t *testing.T) {
	f, presence := newFixture(3), map[string]room.Presence{}
	for i := range 10 {
		r := running(fmt.Sprint(i), 2, "n0", "n1", "n2")
		f.write(r)
		presence[r.ID] = room.Presence{Clients: r.Clients, Ready: r.Clients, Cold: []string{"n2"}}
	}
	f.run(time.Second)
	if cold, warm := len(f.upkeepWith(presence, false).Write), f.upkeep(); cold > 0 || warm == 0 {
		t.Errorf("%d moved up cold, and %d warm", cold, warm)
	}
}

func TestStandbysReturnToOtherZones(t *testing.T) {
	f := newFixture(4)
	f.SetRelays(ringOf(4, "east", "west").relays)
	f.write(running("r", 2, "n0", "n2", "n1"))
	for range 10 {
		f.upkeep()
	}
	if got := f.room("r").Standbys(); !slices.Equal(got, []string{"n1", "n3"}) {
		t.Errorf("standbys = %v", got)
	}
}

func TestAFirstStandbyThatOnlyOthersHearStepsBackEvenForAColdOne(t *testing.T) {
	f := newFixture(3)
	r := running("r", 2, "n0", "n1", "n2")
	f.write(r)
	f.run(2 * time.Second)
	delete(f.reports, "n1")
	for range 20 {
		f.run(detect.TickEvery)
		f.Peers.Pong(f.now, "n2", f.reports["n2"], detect.Testimony{HeardAgo: map[string]time.Duration{"n1": 0}})
	}
	f.upkeepWith(map[string]room.Presence{"r": {Clients: r.Clients, Ready: r.Clients, Cold: []string{"n1", "n2"}}}, false)
	if got := f.room("r").Standby; got != "n2" {
		t.Errorf("the first standby is %s", got)
	}
}

func TestAFormerOwnerIsAStandbyOnlyOnceItIsOffTheList(t *testing.T) {
	f, r := newFixture(3), running("r", 2, "n1", "n0", "n2")
	if r.Promote("n0", 2); r.Serves("n1") {
		t.Errorf("just after the takeover: %+v", r)
	}
	standsBy := func() bool {
		f.write(r)
		for range 2 * settleFor / UpkeepEvery {
			f.upkeep()
		}
		if f.upkeep() > 0 {
			t.Error("the record does not settle")
		}
		return f.room("r").Serves("n1")
	}
	if r.SecondStandby = "n1"; standsBy() { // as the last release wrote it
		t.Errorf("while it is listed: %+v", f.room("r"))
	}
	r = f.room("r")
	if DropFormer(&r, "n1", 2); !standsBy() {
		t.Errorf("afterwards: %+v", f.room("r"))
	}
}

func TestOnlyAFewRoomsThatHaveJustMovedGetAStandbyThatTheyLack(t *testing.T) {
	for name, c := range map[string]struct {
		standbys []string
		want     int
	}{
		"none left": {nil, repairsPerRound},
		"one left":  {[]string{"n1"}, repairsPerRound},
		"uneven":    {[]string{"n1", "n2"}, 0},
	} {
		f := newFixture(5)
		for i := range 2 * standbysPerRound {
			f.write(running(fmt.Sprint(i), 2, "n0", c.standbys...))
		}
		if changed := f.upkeep(); changed != c.want {
			t.Errorf("%s: the first round changes %d rooms, want %d", name, changed, c.want)
		}
	}
}

func TestStandbysChangeSlowlyWhileTheStoreIsBusy(t *testing.T) {
	for name, c := range map[string]struct {
		standbys []string
		want     int
	}{"uneven": {[]string{"n1", "n2"}, 0}, "too few": {[]string{"n1"}, 1}, "no": {nil, standbysPerRound}} {
		f := newFixture(8)
		for i := range 200 {
			f.write(running(fmt.Sprint(i), 2, "n0", c.standbys...))
		}
		f.run(2 * time.Second)
		if got := len(f.upkeepWith(nil, true).Write); got != c.want {
			t.Errorf("%s standbys: %d changes in a round, want %d", name, got, c.want)
		}
	}
}

func TestAFirstStandbyThatWarnedOfStallsKeepsItsPlaceThroughOne(t *testing.T) {
	f := newFixture(4)
	f.write(running("r", 2, "n0", "n1", "n2"))
	halting := f.reports["n1"]
	halting.Halting = true
	f.reports["n1"] = halting
	f.run(2 * time.Second)
	delete(f.reports, "n1")
	for _, want := range []string{"n1", "n2"} {
		f.run(650 * time.Millisecond)
		if f.upkeep(); f.room("r").Standby != want {
			t.Fatalf("standbys = %v, want %s first", f.room("r").Standbys(), want)
		}
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// decide returns this tick's takeovers. Each room's clients are connected, unless presence says otherwise.
func (f *fixture) decide(presence map[string]room.Presence) []Takeover {
	troubled, all := f.Troubled(f.now), map[string]room.Presence{}
	for id := range troubled {
		present, given := presence[id]
		if !given {
			present = room.Presence{Epoch: f.room(id).Epoch, Ready: f.room(id).Clients}
		}
		all[id] = present
	}
	list, _ := f.Decide(f.now, noon, troubled, all)
	return list
}

// take writes takeovers, and returns how many took effect.
func (f *fixture) take(list []Takeover) (taken int) {
	for _, known := range f.BeginWrites(f.now, list) {
		defer f.EndWrite(known.ID)
		r := f.room(known.ID)
		if f.Take(f.now, &r); r.Owner == "n0" {
			taken++
			f.write(r)
		}
	}
	return taken
}

// takeFor runs for a while, and returns how many rooms were taken.
func (f *fixture) takeFor(d time.Duration, presence map[string]room.Presence) (taken int) {
	for range d / detect.TickEvery {
		f.run(detect.TickEvery)
		taken += f.take(f.decide(presence))
	}
	return taken
}

func (f *fixture) report(name string, edit func(*detect.Report)) {
	r := f.reports[name]
	edit(&r)
	f.reports[name] = r
	f.run(detect.PingEvery)
}

// standBy makes n0 the first standby for some pairs on n1.
func (f *fixture) standBy(rooms int) {
	for i := range rooms {
		f.write(running(fmt.Sprint(i), 2, "n1", "n0", "n2"))
	}
}

func TestTheSecondStandbyTakesOverAtOnceOnlyFromTwoDeadRelaysAndThroughTheStore(t *testing.T) {
	f := newFixture(4)
	f.write(running("r", 2, "n1", "n2", "n0"))
	if delete(f.reports, "n1"); f.takeFor(time.Second, nil) > 0 {
		t.Fatal("it went before the first")
	}
	delete(f.reports, "n2")
	f.run(time.Second)
	list := f.decide(nil)
	if f.take(list) != 1 {
		t.Fatalf("takeovers = %+v", list)
	}
	if r := f.room("r"); r.Epoch != 3 || len(r.Former) != 2 || r.Serves("n2") {
		t.Errorf("the first standby may have served epoch 2, so it must be a former owner and no standby: %+v", r)
	}
}

func TestTheSecondStandbyActsOnceItsOwnCauseHasStoodForASecond(t *testing.T) {
	complaining := room.Presence{Epoch: 1, Complaining: []string{"ann"}}
	for name, test := range map[string]struct {
		fault   func(*fixture)
		present room.Presence
		taken   int
	}{
		"the owner is dead":          {func(f *fixture) { delete(f.reports, "n1"); f.run(detect.DeadAfter) }, room.Presence{}, 2},
		"it lacks the store":         {func(f *fixture) { f.reports["n1"] = detect.Report{Storeless: time.Minute} }, room.Presence{}, 2},
		"a member cannot reach it":   {func(*fixture) {}, complaining, 1},
		"most members cannot":        {func(f *fixture) { f.reports["n1"] = detect.Report{Deaf: true} }, complaining, 2},
		"a member has only dialled":  {func(f *fixture) { f.reports["n1"] = detect.Report{Deaf: true} }, room.Presence{Epoch: 1, Searching: []string{"ann"}}, 0},
		"the owner is only draining": {func(f *fixture) { f.report("n1", draining) }, room.Presence{}, 0},
		"the store has no quorum":    {func(f *fixture) { delete(f.reports, "n1"); f.storeless = true }, room.Presence{}, 0},
	} {
		f := newFixture(4)
		f.report("n1", func(r *detect.Report) { r.People = 4 })
		f.write(running("r", 2, "n1", "n2", "n0"))
		f.write(running("quiet", 2, "n1", "n2", "n0"))
		f.run(5 * time.Second)
		test.fault(f)
		takeFor := func(d time.Duration) (taken int) {
			for range d / detect.TickEvery {
				if test.present.Epoch > 0 {
					f.Complained(f.now, "r")
				}
				taken += f.takeFor(detect.TickEvery, map[string]room.Presence{"r": test.present})
			}
			return taken
		}
		early, soon := takeFor(900*time.Millisecond), takeFor(400*time.Millisecond)
		if later := takeFor(5 * time.Second); early > 0 || soon != test.taken || later > 0 {
			t.Errorf("%s: it takes %d rooms early, %d in time and %d later, want %d in time", name, early, soon, later, test.taken)
		}
	}
}

func TestASearchMovesARoomOnlyToAStandbyThatHearsNoPeer(t *testing.T) {
	for _, bothDie := range []bool{false, true} {
		f := newFixture(3)
		f.write(running("first", 2, "n1", "n0", "n2"))
		f.write(running("second", 2, "n1", "n2", "n0"))
		if f.report("n1", func(r *detect.Report) { r.Deaf = true }); bothDie {
			clear(f.reports)
		}
		f.run(time.Second)
		searching, taken := room.Presence{Epoch: 1, Searching: []string{"ann"}}, 0
		for range 4 {
			f.Searched(f.now, "first")
			f.Searched(f.now, "second")
			taken += f.takeFor(250*time.Millisecond, map[string]room.Presence{"first": searching, "second": searching})
		}
		if want := map[bool]int{true: 2}[bothDie]; taken != want {
			t.Errorf("both die = %v: it takes %d rooms", bothDie, taken)
		}
	}
}

func TestComplaintsThatLieApartDoNotAddUpAtTheSecondStandby(t *testing.T) {
	f := newFixture(3)
	f.write(running("r", 2, "n1", "n2", "n0"))
	for range 10 {
		f.Complained(f.now, "r")
		if f.takeFor(time.Second, map[string]room.Presence{"r": {Epoch: 1, Complaining: []string{"ann"}}}) > 0 {
			t.Fatal("it passes over the first standby")
		}
	}
}

func TestATakeoverThatWaitedForTheStoreIsJudgedAgain(t *testing.T) {
	for name, meanwhile := range map[string]func(*fixture){
		"the owner is back":  func(f *fixture) { f.report("n1", func(*detect.Report) {}) },
		"it is second now":   func(f *fixture) { f.write(running("0", 2, "n1", "n2", "n0")) },
		"the room has moved": func(f *fixture) { f.write(running("0", 2, "n3", "n0")); delete(f.reports, "n3"); f.run(time.Second) },
	} {
		f := newFixture(4)
		f.standBy(1)
		delete(f.reports, "n1")
		f.run(time.Second)
		list := f.decide(nil)
		if meanwhile(f); len(list) != 1 || f.take(list) > 0 {
			t.Errorf("%d takeovers, or taken though %s", len(list), name)
		}
	}
}

func TestATakeoverGoesOnWhileTheOwnerFlickersBetweenDeadAndOverloaded(t *testing.T) {
	f := newFixture(4)
	f.standBy(1)
	delete(f.reports, "n1")
	f.run(time.Second)
	list := f.decide(nil)
	if f.report("n1", func(r *detect.Report) { r.Starved = true }); f.take(list) != 1 {
		t.Errorf("none of %d takeovers went on", len(list))
	}
}

func TestOneComplaintTakesAllRoomsOnlyFromADeafOwner(t *testing.T) {
	for deaf, want := range map[bool]int{false: 1, true: 5} {
		f := newFixture(3)
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Deaf, r.People = deaf, 10 })
		if f.takeFor(time.Second, nil) > 0 {
			t.Fatal("rooms moved though everyone's own links may be down")
		}
		f.Complained(f.now, "0")
		if got := f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}})); got != want {
			t.Errorf("deaf = %v: %d rooms were taken", deaf, got)
		}
	}
}

func TestARelayThatNobodyReachesIsToldSoAndShunnedForAMinute(t *testing.T) {
	standby, owner := newFixture(3), newFixture(3)
	standby.standBy(1)
	standby.Complained(standby.now, "0")
	standby.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}})
	for _, ping := range standby.Tick(standby.now+detect.PingEvery, standby.health) {
		if ping.To == "n1" {
			owner.Answer(owner.now, 0, ping)
		}
	}
	if !owner.Report(owner.now+59*time.Second).Shunned || owner.Report(owner.now+61*time.Second).Shunned {
		t.Error("an owner with no people, and so no sign of deafness, must be shunned for a minute")
	}
}

func TestAComplaintOfAnEarlierOwnerMovesNothing(t *testing.T) {
	f := newFixture(3)
	f.write(running("moved", 2, "n2", "n0"))
	f.Complained(f.now, "moved")
	if f.take(f.decide(map[string]room.Presence{"moved": {Epoch: 0, Complaining: []string{"tutor"}}})) > 0 {
		t.Error("a complaint of an earlier owner moved the room")
	}
}

func TestARelayWithoutTheStoreLosesItsRoomsOnlyToOneThatHasLongHadIt(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.StoreProbed(0, false)
	f.report("n1", func(r *detect.Report) { r.Storeless = time.Minute })
	if early, later := f.takeFor(2*time.Second, nil), f.takeFor(2*time.Second, nil); early != 0 || later != 1 {
		t.Errorf("took %d just after the store came back, and %d later", early, later)
	}
}

func TestADrainingRelayTakesRoomsOnlyFromTheDead(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.Stop(f.now)
	f.report("n1", func(r *detect.Report) { r.Storeless, r.Draining = time.Minute, true })
	early := f.takeFor(5*time.Second, nil)
	if delete(f.reports, "n1"); early != 0 || f.takeFor(time.Second, nil) != 1 {
		t.Errorf("took %d from a live one", early)
	}
}

func TestNobodyVouchesForARelayThatAloneLacksTheStore(t *testing.T) {
	f := newFixture(3)
	f.run(5 * time.Second)
	for _, storeless := range []time.Duration{0, 2 * time.Second, 4 * time.Second} {
		f.report("n1", func(r *detect.Report) { r.Storeless = storeless })
		f.run(time.Second)
		_, word := f.Answer(f.now, 0, Ping{Ping: detect.Ping{About: []string{"n1"}}})
		if vouches := len(word.HeardAgo) > 0 && len(word.Silent) == 0; vouches != (storeless < 3*time.Second) {
			t.Errorf("after %v without the store: %+v", storeless, word)
		}
	}
}

func TestAMembersComplaintGoesAlongWithTheRoom(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.Complained(f.now, "0")
	f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"liar"}}}))
	if r := f.room("0"); r.Complained["liar"].IsZero() {
		t.Errorf("the next standby would believe it again: %+v", r)
	}
}

func TestBothStandbysHearOfLostTouch(t *testing.T) {
	f := newFixture(4)
	f.write(running("r", 2, "n0", "n1", "n2"))
	if got := f.Unheard(f.now, map[string][]string{"r": {"tutor"}}); len(got) != 2 || got["n2"]["r"] == nil {
		t.Errorf("it tells %v", got)
	}
}

// The owner has replaced its second standby, and a removal is stored. The first standby has heard of neither.
func TestAStandbyThatMissedARemovalServesOnlyByTheStoresRecord(t *testing.T) {
	f, stale := newFixture(4), running("r", 3, "n1", "n0", "n2")
	f.write(stale)
	stored := running("r", 3, "n1", "n0", "n3")
	stored.Members = stored.Members[:2]
	delete(f.reports, "n1")
	f.run(time.Second)
	if ids := f.BeginWrites(f.now, f.decide(nil)); len(ids) != 1 || f.room("r").Owner != "n1" {
		t.Fatalf("it writes %v, and meanwhile serves %+v", ids, f.room("r"))
	}
	if f.Take(f.now, &stored); stored.Owner != "n0" || len(stored.Members) != 2 || stored.Standby != "n3" {
		t.Errorf("it stores %+v", stored)
	}
}

func TestATakeoverSkipsItsReadOnlyIfTheStoreHasAnsweredSinceTheOwnerFellSilent(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		f := newFixture(3)
		f.standBy(1)
		f.storeless = cutOff
		delete(f.reports, "n1")
		f.run(2 * detect.DeadAfter)
		if known := f.BeginWrites(f.now, f.decide(nil)); len(known) != 1 || (known[0].Revision == 0) != cutOff {
			t.Errorf("cut off = %v: it starts from %+v", cutOff, known)
		}
	}
}

func TestWordOfUnheardClientsAlsoGoesToAStandbyWhosePongsAreLost(t *testing.T) {
	f := newFixture(3)
	f.write(running("r", 2, "n0", "n1", "n2"))
	delete(f.reports, "n1")
	f.run(2 * detect.DeadAfter)
	if told := f.Unheard(f.now, map[string][]string{"r": {"tutor"}}); len(told) != 2 {
		t.Errorf("it tells %v", told)
	}
}

func TestAComplaintLapsesIfItsStandbyIsNoLongerTheFirst(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.Complained(f.now, "0")
	f.write(running("0", 2, "n1", "n2", "n0"))
	if list := f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"ann", "bob"}}}); len(list) > 0 {
		t.Errorf("it passes over a sound standby: %+v", list)
	}
}

// A write that waits out a cut would land whatever has become of its cause.
func TestAStandbyThatIsCutFromTheStoreReadsARoomBeforeItTakesIt(t *testing.T) {
	for _, storeless := range []bool{false, true} {
		f := newFixture(3)
		f.standBy(1)
		f.storeless = storeless
		f.run(2 * time.Second)
		f.Complained(f.now, "0")
		known := f.BeginWrites(f.now, f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"ann"}}}))
		if len(known) != 1 || known[0].Revision == 0 != storeless {
			t.Errorf("storeless = %v: it starts from %+v", storeless, known)
		}
	}
}

func TestARelayThatIsShortOfCPUDoesNotKeepUp(t *testing.T) {
	for _, health := range []Health{{}, {Saturated: true}, {Starved: true}} {
		f := newFixture(4)
		f.Tick(f.now, health)
		if want := !health.Saturated && !health.Starved; f.KeepsUp(f.now) != want {
			t.Errorf("%+v: want %v", health, want)
		}
	}
}

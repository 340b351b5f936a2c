package plan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestTheSlackForADeathLeavesTheMargin(t *testing.T) {
	for relays, want := range map[int]int{1: 4500, 3: 2400} {
		f := newFixture(relays)
		f.health.Margin = 900
		if f.run(time.Second); f.Report(f.now).Limit != want {
			t.Errorf("%d relays: the limit is %d", relays, f.Report(f.now).Limit)
		}
	}
}

func TestMembersWhoStayAwayAreBookedAgainstTheCapacityAndNotTheSlack(t *testing.T) {
	const class = 56
	f := newFixture(3)
	f.health.Capacity = 6 * class
	f.report("n1", func(r *detect.Report) { r.Limit = 0 })
	f.report("n2", func(r *detect.Report) { r.Limit = 0 })
	seat := func(rooms, present int) {
		for i := range rooms {
			r := running(fmt.Sprint(i), 8, "n0")
			r.Clients = r.Clients[:present]
			f.write(r)
		}
	}
	expect := func(when string, id string, want error) {
		t.Helper()
		f.upkeep()
		if _, err := f.admit(room.Room{ID: id, Members: make([]room.Member, 8)}); !errors.Is(err, want) {
			t.Errorf("%s: got %v", when, err)
		}
		f.placer.reported(id)
	}
	seat(4, 1)
	expect("while the others may be just behind their tutors", "a", ErrNotNow)
	f.run(gathersIn)
	expect("while the tutors wait", "b", nil)
	seat(6, 2)
	f.run(gathersIn)
	expect("when lessons that have begun would not fit if all came", "c", ErrNotNow)
	f.Remove("4", 100)
	f.Remove("5", 100)
	seat(4, 8)
	f.run(gathersIn)
	expect("once all have come", "d", ErrNotNow)
}

// pairBesideTutors offers a pair to a relay that carries six classes, where so many tutors have waited alone for ten minutes.
func pairBesideTutors(t testing.TB, tutors int) {
	const class = 56
	f := newFixture(1)
	f.health.Capacity = 6 * class
	for i := range tutors {
		r := running(fmt.Sprint(i), 8, "n0")
		r.Clients = r.Clients[:1]
		f.write(r)
	}
	for range 10 * time.Minute / UpkeepEvery {
		f.upkeep()
	}
	if _, err := f.admit(room.Room{ID: "pair", Members: make([]room.Member, 2)}); err != nil {
		t.Errorf("a relay that has forwarded nothing for ten minutes answers: %v", err)
	}
}

func TestAPairIsAdmittedBesideTutorsWhoseClassesNeverCome(t *testing.T) { pairBesideTutors(t, 6) }

func TestAPairIsAdmittedBesideAnyNumberOfTutorsWhoWait(t *testing.T) {
	knownbug.Expect(t, "waiting-tutors-close-cluster", func(t testing.TB) { pairBesideTutors(t, 24) })
}

// seatTutors offers n0 rooms of eight, one after another, and returns how many it took.
func (f *fixture) seatTutors(rooms int, apart time.Duration) (seated int) {
	f.upkeep()
	for i := range rooms {
		r := room.Room{ID: fmt.Sprint("class", i), Members: make([]room.Member, 8)}
		if f.Admit(f.now, noon, &r, []string{"tutor"}, false) == nil && r.Owner == "n0" {
			f.write(r)
			seated++
		}
		for range apart / UpkeepEvery {
			f.upkeep()
		}
	}
	return seated
}

func TestTutorsWhoWaitAreAdmittedWhileTheSoundOfAllClassesWouldFit(t *testing.T) {
	const class, carried = 56, 6
	for _, c := range []struct {
		apart       time.Duration
		bound, want int
	}{{3 * time.Second, 0, 3*carried - 2}, {3 * time.Second, carried * class, carried}} {
		f := newFixture(1)
		f.health.Capacity, f.self.Capacity = carried*class+1, c.bound
		if seated := f.seatTutors(30, c.apart); seated != c.want {
			t.Errorf("%+v: %d tutors got in", c, seated)
		}
	}
}

func TestALessonWaitsToSeeWhetherThoseBeforeItStayAlone(t *testing.T) {
	const class, carried = 56, 6
	f := newFixture(1)
	f.health.Capacity = carried * class
	f.seatTutors(carried, 0)
	ask := func() error {
		return f.Admit(f.now, noon, &room.Room{ID: "next", Members: make([]room.Member, 8)}, []string{"tutor"}, false)
	}
	if err := ask(); !errors.Is(err, ErrNotNow) {
		t.Errorf("just after the tutors: %v", err)
	}
	for i := range carried {
		r := f.room(fmt.Sprint("class", i))
		r.Clients = append(r.Clients, "student")
		f.write(r)
	}
	f.run(gathersIn)
	f.upkeep()
	if err := ask(); !errors.Is(err, ErrNotNow) {
		t.Errorf("once their lessons have begun: %v", err)
	}
}

func TestNoLessonIsRefusedForGoodForRoomsWhoseTutorsAreOnTheirWay(t *testing.T) {
	const class, carried = 56, 6
	f := newFixture(1)
	f.health.Capacity = carried * class
	f.upkeep()
	for i := range carried {
		r := running(fmt.Sprint(i), 8, "n0")
		r.Clients = nil
		f.write(r)
	}
	r := room.Room{ID: "next", Members: make([]room.Member, 8)}
	if err := f.Admit(f.now, noon, &r, []string{"tutor"}, false); !errors.Is(err, ErrNotNow) {
		t.Errorf("got %v", err)
	}
}

func TestAStarvedOwnerThatMostlyRunsGetsNoneOfTheMargin(t *testing.T) {
	for away, want := range map[float64]int{0.1: 3, 0.9: 5} {
		f := newFixture(3)
		f.health.Capacity, f.health.Margin = 10, 4
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Starved, r.Away = true, away })
		if taken := f.takeFor(5*time.Second, nil); taken != want {
			t.Errorf("from one that is away for %v, it took %d", away, taken)
		}
	}
}

func TestASaturatedRelayRelievesOnlyOneThatHardlyRuns(t *testing.T) {
	for away, want := range map[float64]int{0.1: 0, 0.9: 5} {
		f := newFixture(3)
		f.health.Saturated = true
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Starved, r.Away = true, away })
		if taken := f.takeFor(5*time.Second, nil); taken != want {
			t.Errorf("from one that is away for %v, it took %d", away, taken)
		}
	}
}

func TestRoomsStayWithAnOwnerThatLagsWhileTheStandbyIsShortToo(t *testing.T) {
	owner := newFixture(3)
	owner.Tick(owner.now, Health{Saturated: true, Lagging: true})
	for saturated, want := range map[bool]int{true: 0, false: 5} {
		f, taken := newFixture(3), 0
		f.standBy(5)
		f.health.Saturated = saturated
		complainFor := func(d time.Duration) {
			for range d / detect.PingEvery {
				f.run(detect.PingEvery)
				f.Complained(f.now, "0")
				taken += f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}}))
			}
		}
		f.report("n1", func(r *detect.Report) {
			r.Deaf, r.People, r.Saturated, r.Lagging = true, 10, true, owner.Report(owner.now).Lagging
		})
		if complainFor(20 * time.Second); taken != want {
			t.Errorf("saturated is %v, and it took %d", saturated, taken)
		}
		f.report("n1", func(r *detect.Report) { r.Lagging = false })
		if complainFor(1500 * time.Millisecond); taken != 5 {
			t.Errorf("it took %d from an owner that keeps up and is still deaf", taken)
		}
	}
}

func TestTheSilenceOfAnOwnerThatLaggedIsBorneWhetherOrNotThisRelayLagsToo(t *testing.T) {
	for _, lagging := range []bool{true, false} {
		f := newFixture(3)
		f.standBy(5)
		f.health.Lagging = lagging
		f.report("n1", func(r *detect.Report) { r.Saturated, r.Lagging = true, true })
		delete(f.reports, "n1")
		if early := f.takeFor(1200*time.Millisecond, nil); early != 0 || f.takeFor(400*time.Millisecond, nil) != 5 {
			t.Errorf("lagging is %v: took %d early, or not all in the end", lagging, early)
		}
	}
}

func TestRoomsStayWithAnOwnerThatIsSlowedAlikeBeforeItCanSaySo(t *testing.T) {
	f := newFixture(3)
	f.standBy(5)
	f.health.Saturated, f.health.Lagging = true, true
	f.report("n1", func(r *detect.Report) { r.Saturated = true })
	delete(f.reports, "n1")
	taken := f.takeFor(1200*time.Millisecond, nil)
	if taken > 0 {
		t.Errorf("a relay that lags took %d rooms from one whose pongs were 1.2 s late", taken)
	}
}

func TestNoRoomStaysForGoodWithAnOwnerThatLagsAndMissesItsClients(t *testing.T) {
	for _, c := range []struct {
		saturated bool // or else it only waits for a processor now and then
		borne     time.Duration
	}{{true, lagBorneFor}, {false, shedsAloneFor}} {
		f := newFixture(3)
		f.standBy(5)
		f.health.Saturated = c.saturated
		f.report("n1", func(r *detect.Report) { r.Deaf, r.People, r.Saturated, r.Lagging = true, 10, true, true })
		began := f.now
		for taken := 0; taken == 0 && f.now-began < 2*lagBorneFor; {
			f.now += 2 * leastAbsence
			f.run(3 * detect.PingEvery)
			f.Complained(f.now, "0")
			taken = f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}}))
		}
		if waited := f.now - began; waited < c.borne-time.Second || waited > c.borne+2*shedsWithin {
			t.Errorf("%+v: it waited %v", c, waited)
		}
	}
}

func TestMembersWhoStayAwayDoNotKeepRoomsOnARelayThatMustGiveThemUp(t *testing.T) {
	const class, rooms = 56, 4
	for why, trouble := range map[Cause]func(*detect.Report){
		Draining:   func(r *detect.Report) { r.Draining = true },
		Overloaded: func(r *detect.Report) { r.Starved, r.Away = true, 0.9 },
	} {
		for present, want := range map[int]int{2: rooms, 8: 0} {
			f := newFixture(3)
			f.health.Capacity = rooms * class
			for i := range rooms {
				for _, r := range []room.Room{running(fmt.Sprint("own", i), 8, "n0"), running(fmt.Sprint(i), 8, "n1", "n0", "n2")} {
					r.Clients = r.Clients[:present]
					f.write(r)
				}
			}
			f.run(gathersIn)
			f.upkeep()
			f.report("n1", trouble)
			if taken := f.takeFor(5*time.Second, nil); taken != want {
				t.Errorf("%s, with %d of 8 present: it took %d", why, present, taken)
			}
		}
	}
}

func TestAPeersLastWordThatItLagsIsNotBelievedThroughALongSilence(t *testing.T) {
	f := newFixture(3)
	f.health.Saturated = true
	f.report("n1", func(r *detect.Report) { r.Saturated, r.Lagging = true, true })
	delete(f.reports, "n1")
	early := f.awaitsShedding(f.now, "n1")
	if f.run(detect.StrainedDeadAfter); !early || f.awaitsShedding(f.now, "n1") {
		t.Errorf("it waited at first: %v, and after the silence: %v", early, f.awaitsShedding(f.now, "n1"))
	}
}

package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// offers returns the rooms that n0 offers its standbys in some time.
func (f *fixture) offers(d time.Duration) map[string]bool {
	offered := map[string]bool{}
	for range d / UpkeepEvery {
		if f.upkeep(); f.Report(f.now).Crowded != "" {
			offered[f.Report(f.now).Crowded] = true
		}
	}
	return offered
}

func TestARelayShedsInPlaceAndThenOffersARoomASecond(t *testing.T) {
	f := newFixture(3)
	for i := range 100 {
		f.write(running(fmt.Sprint(i), 2, "n0", "n1", "n2"))
	}
	f.health.Shed = []int{20}
	early := f.offers(4 * time.Second)
	if r := f.Report(f.now); r.Starved || r.Shunned || r.Limit != 0 || len(early) > 0 {
		t.Errorf("after 4 s it offers %v, and reports %+v", early, r)
	}
	f.offers(2 * time.Second)
	if later := f.offers(10 * time.Second); len(later) < 9 || len(later) > 11 || f.Report(f.now).Shunned {
		t.Errorf("in 10 s it offers %d rooms, or it is passed over as a standby", len(later))
	}
	f.health.Shed = []int{0}
	f.offers(time.Second)
	if after := f.offers(5 * time.Second); len(after) > 0 {
		t.Errorf("it sheds no more, and offers %v", after)
	}
}

func TestARelayThatHasJustShedVideoTakesNoRoomForLoad(t *testing.T) {
	f := newFixture(3)
	f.standBy(5)
	f.Tick(f.now, Health{Shed: []int{2}})
	f.report("n1", func(r *detect.Report) { r.Crowded = "3" })
	if early := f.takeFor(58*time.Second, nil); early > 0 || f.takeFor(3*time.Second, nil) != 1 {
		t.Errorf("took %d early, or none later", early)
	}
}

func TestOnlyARoomThatIsLosingVideoMayUseTheSlack(t *testing.T) {
	for ownersLimit, want := range map[int]int{0: 1, 3000: 0} {
		f := newFixture(3)
		f.health.Capacity = 4
		f.write(running("own", 2, "n0"))
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Crowded, r.Limit = "3", ownersLimit })
		if taken := f.takeFor(10*time.Second, nil); taken != want {
			t.Errorf("from an owner with the limit %d, it took %d", ownersLimit, taken)
		}
	}
}

// Each stands still for some of every 100 ms, as under a quota.
func TestOnlyARelayThatKeepsTimeRelievesAStarvedOne(t *testing.T) {
	for stopped, want := range map[time.Duration]int{0: 5, 25 * time.Millisecond: 5, 50 * time.Millisecond: 0, 75 * time.Millisecond: 0} {
		f, taken := newFixture(3), 0
		f.standBy(5)
		for period := range 100 {
			if period == 10 {
				f.reports["n1"] = detect.Report{Starved: true, Away: 0.6}
			}
			f.now += stopped
			taken += f.takeFor(100*time.Millisecond-stopped, nil)
		}
		if taken != want {
			t.Errorf("stopped for %v: took %d", stopped, taken)
		}
	}
}

func TestNoRoomMovesWhenAThrottleLetsGoOfAllAtOnce(t *testing.T) {
	f := newFixture(3)
	f.standBy(5)
	for range 20 {
		f.now += 75 * time.Millisecond
		f.run(detect.TickEvery)
	}
	f.reports["n1"] = detect.Report{Starved: true, Away: 0.1}
	if taken := f.takeFor(2*time.Second, nil); taken > 0 {
		t.Errorf("took %d", taken)
	}
}

func TestARelayThatWasJustStarvedRelievesOnlyOneThatHardlyRuns(t *testing.T) {
	for away, want := range map[float64]int{0.1: 0, 0.9: 5} {
		f := newFixture(3)
		f.standBy(5)
		f.Tick(f.now, Health{Starved: true})
		f.report("n1", func(r *detect.Report) { r.Starved, r.Away = true, away })
		if taken := f.takeFor(10*time.Second, map[string]room.Presence{}); taken != want {
			t.Errorf("from one that is away for %v, it took %d", away, taken)
		}
	}
}

func TestABusyRelayChangesFewStandbysAtATime(t *testing.T) {
	for busy, want := range map[float64]int{0: 50, 0.5: 25, 1: 2} {
		f := newFixture(3)
		f.health.Cores, f.health.Busy = 1, []float64{busy}
		for i := range 100 {
			f.write(running(fmt.Sprint(i), 2, "n0", "n1"))
		}
		if f.run(settleFor); f.upkeep() != want {
			t.Errorf("%v busy: the next round changes %d rooms, want %d", busy, f.upkeep(), want)
		}
	}
}

func TestOnlyABusyRelayDropsADeadStandbyThatItCannotReplace(t *testing.T) {
	for busy, want := range map[float64]int{0: 2, 0.7: 1} {
		f := newFixture(3)
		f.health.Cores, f.health.Busy = 1, []float64{busy}
		f.write(running("r", 2, "n0", "n1", "n2"))
		delete(f.reports, "n2")
		f.run(2 * time.Second)
		f.upkeep()
		dead := len(f.room("r").Standbys())
		f.report("n2", func(*detect.Report) {})
		if f.upkeep(); dead != want || f.room("r").SecondStandby != "n2" {
			t.Errorf("%v busy: %d standbys meanwhile, and %v after its return", busy, dead, f.room("r").Standbys())
		}
	}
}

func TestAnOwnerThatHasWaitedForAProcessorMayBeSilentForLonger(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		stood, ago time.Duration
		longer     bool
	}{{80 * ms, 3 * time.Second, true}, {10 * ms, 0, false}, {80 * ms, 6 * time.Second, false}, {5 * time.Second, 0, false}} {
		owner, f := newFixture(3), newFixture(3)
		owner.now += c.stood
		owner.run(detect.TickEvery + c.ago)
		f.standBy(5)
		f.report("n1", func(r *detect.Report) { r.Halting = owner.Report(owner.now).Halting })
		delete(f.reports, "n1")
		early := f.takeFor(600*ms, nil)
		if c.longer && !f.Peers.Suspects(f.now, "n1") {
			t.Errorf("%+v: an election would wait too", c)
		}
		if (early == 0) != c.longer || early+f.takeFor(time.Second, nil) != 5 {
			t.Errorf("%+v: took %d early, or not all in the end", c, early)
		}
	}
}

func TestASaturatedOwnerMayBeSilentForLongerUntilItsClientsSearch(t *testing.T) {
	owner := newFixture(3)
	owner.Tick(owner.now, Health{Saturated: true})
	owner.run(500 * time.Millisecond)
	f := newFixture(3)
	f.standBy(5)
	f.report("n1", func(r *detect.Report) { r.Saturated = owner.Report(owner.now).Saturated })
	delete(f.reports, "n1")
	early, ids := f.takeFor(600*time.Millisecond, nil), f.Rooms(func(*room.Room) bool { return true })
	for _, id := range ids { // these had lost their media while it was still heard
		f.Searched(f.now, id)
	}
	early += f.takeFor(400*time.Millisecond, nil)
	if f.Searched(f.now, ids[0]); early > 0 || f.takeFor(100*time.Millisecond, nil) != 5 {
		t.Errorf("took %d early, or none later", early)
	}
	if owner.run(time.Second); owner.Report(owner.now).Saturated {
		t.Error("it stays saturated")
	}
}

func TestTheLastRelayNeedsMostRoomsAsItsWitnesses(t *testing.T) {
	for _, standbys := range [][]string{{"n0", "n2"}, {"n2", "n0"}} {
		f := newFixture(3)
		for i := range 5 {
			f.write(running(fmt.Sprint(i), 2, "n1", standbys...))
		}
		clear(f.reports)
		f.run(time.Second)
		f.Complained(f.now, "0")
		f.Complained(f.now, "1")
		complaining := map[string]room.Presence{}
		for i := range 5 {
			complaining[fmt.Sprint(i)] = room.Presence{Epoch: 1, Complaining: []string{"ann"}}
		}
		few := f.takeFor(5*time.Second, nil)
		for i := range 3 {
			f.Complained(f.now, fmt.Sprint(i))
		}
		if most := f.takeFor(time.Second, complaining); few > 0 || most != 3 {
			t.Errorf("standbys %v: took %d on two rooms' word, and %d on three, of which it may take only those", standbys, few, most)
		}
	}
}

func TestARelayPastItsLimitWaitsBrieflyForOneThatMayBeDeafWithOverload(t *testing.T) {
	for _, c := range []struct {
		saturated               bool
		shed, ownersLimit, want int
	}{{true, 0, 0, 0}, {true, 2, 100, 0}, {true, 0, 100, 5}, {false, 0, 0, 5}} {
		f := newFixture(3)
		f.standBy(5)
		f.health.Saturated, f.health.Shed = c.saturated, []int{c.shed}
		f.report("n1", func(r *detect.Report) { r.Deaf, r.People, r.Saturated, r.Limit = true, 10, true, c.ownersLimit })
		f.run(time.Second)
		complain := func() int {
			f.Complained(f.now, "0")
			return f.take(f.decide(map[string]room.Presence{"0": {Epoch: 1, Complaining: []string{"tutor"}}}))
		}
		taken := complain()
		if f.run(time.Second); taken == 0 {
			taken = complain()
		}
		if taken != c.want {
			t.Errorf("%+v: %d rooms were taken in a second", c, taken)
		}
		if f.run(300 * time.Millisecond); taken == 0 && complain() != 5 {
			t.Errorf("%+v: the rooms stay with an owner that is really cut off", c)
		}
	}
}

func TestSearchesDoNotEndTheWaitForAnOwnerWhoseNetworkIsFull(t *testing.T) {
	f := newFixture(3)
	f.standBy(1)
	f.report("n1", func(r *detect.Report) { r.Congested = true })
	report := f.reports["n1"]
	delete(f.reports, "n1")
	f.run(500 * time.Millisecond) // its heartbeats meet the queue
	f.reports["n1"] = report
	f.run(detect.PingEvery)
	delete(f.reports, "n1")
	early := f.takeFor(time.Second, nil)
	if f.Searched(f.now, "0"); early+f.takeFor(300*time.Millisecond, nil) > 0 || f.takeFor(300*time.Millisecond, nil) != 1 {
		t.Error("it took the room early, or not in the end")
	}
}

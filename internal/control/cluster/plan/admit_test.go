package plan

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (f *fixture) admit(r room.Room) (room.Room, error) {
	err := f.Admit(f.now, noon, &r, []string{"client0"}, true)
	return r, err
}

// full is a lone relay with space for one pair, which it has.
func full() *fixture {
	f := newFixture(1)
	f.health.Capacity = 2
	f.write(running("first", 2, "n0"))
	f.run(time.Second)
	return f
}

func TestARefusalHoldsForTheRoomsOtherMembers(t *testing.T) {
	f := full()
	r := room.Room{ID: "r"}
	first := f.AdmitOrRefuse(f.now, noon, &r, []string{"client0"}, SpaceWithin)
	f.Remove("first", 9)
	f.run(10 * time.Second)
	second := f.Admit(f.now, noon.Add(10*time.Second), &r, []string{"client0"}, true)
	f.run(10 * time.Second)
	if later := f.Admit(f.now, noon.Add(20*time.Second), &r, []string{"client0"}, true); !errors.Is(first, ErrFull) || !errors.Is(second, ErrFull) || later != nil {
		t.Errorf("got %v, then %v, and later %v", first, second, later)
	}
}

func TestALessonThatLostItsRelaysIsNeverRefused(t *testing.T) {
	f, r := full(), running("r", 2, "dead")
	ReleaseOrphan(&r, r)
	if r, err := f.admit(r); err != nil || r.Owner != "n0" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}

func TestALessonThatHasBegunIsNotRefusedOnceItsListsAreEmpty(t *testing.T) {
	leave := func(r *room.Room) { dropDeparted(r, room.Presence{}, noon) }
	for name, c := range map[string]struct {
		history func(*room.Room)
		want    error
	}{
		"all have left":              {leave, nil},
		"the room has been released": {func(r *room.Room) { leave(r); r.Release() }, nil},
		"it has moved with nobody in it yet": {func(r *room.Room) {
			r.Owner, r.Standby, r.Clients, r.Used = "old", "n0", nil, noon
			r.Promote("n0", 2)
		}, ErrNotNow},
		"that was yesterday's lesson": {func(r *room.Room) { dropDeparted(r, room.Presence{}, noon.Add(-24*time.Hour)) }, ErrNotNow},
		"only the API has used it":    {func(r *room.Room) { r.Clients, r.Used = nil, noon }, ErrNotNow},
	} {
		r := running("r", 2, "n0")
		c.history(&r)
		if _, err := full().admit(r); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestALessonThatHasBegunIsNotRefusedThroughADrainingRelay(t *testing.T) {
	f := newFixture(3)
	f.Stop(f.now)
	f.report("n1", func(r *detect.Report) { r.Reserved = 3200 })
	f.report("n2", func(r *detect.Report) { r.Reserved = 3100 })
	if r, err := f.admit(room.Room{ID: "r", Attended: noon}); err != nil || r.Owner != "n2" {
		t.Errorf("got %v, on %q", err, r.Owner)
	}
}

func TestSpaceThatIsOnlyPromisedIsWaitedFor(t *testing.T) {
	f := full()
	f.Remove("first", 9)
	_, _ = f.admit(room.Room{ID: "slow"})
	f.run(time.Second) // its write has not landed
	if _, err := f.admit(room.Room{ID: "r"}); !errors.Is(err, ErrNotNow) {
		t.Errorf("got %v", err)
	}
}

func TestARoomThatWasSentHereHoldsItsSpaceForAWhile(t *testing.T) {
	f := newFixture(3)
	f.write(room.Room{ID: "r", Owner: "n0", Created: noon})
	f.upkeep()
	early := f.Report(f.now).Reserved
	f.run(5 * time.Second)
	if f.upkeep(); early != 2 || f.Report(f.now).Reserved != 0 {
		t.Errorf("it reserved %d, and later %d", early, f.Report(f.now).Reserved)
	}
}

func TestUnfitRelaysGetNoNewDuties(t *testing.T) {
	for name, unfit := range map[string]func(*detect.Report){
		"draining":  draining,
		"storeless": func(r *detect.Report) { r.Storeless = time.Minute },
		"shunned":   func(r *detect.Report) { r.Shunned = true },
	} {
		f := newFixture(5)
		f.report("n1", unfit)
		for i := range 100 {
			if r, err := f.admit(room.Room{ID: fmt.Sprint(i)}); err != nil || r.Serves("n1") || len(r.Standbys()) != 2 {
				t.Fatalf("n1 is %s: %v, %+v", name, err, r)
			}
		}
	}
}

func TestOneNodeFillsTheWholeCluster(t *testing.T) {
	f, owners := newFixture(60), map[string]bool{}
	for i := range 2000 {
		f.run(detect.TickEvery)
		if r, _ := f.admit(room.Room{ID: fmt.Sprint(i)}); r.Owner != "n0" {
			owners[r.Owner] = true
			report := f.reports[r.Owner]
			report.Reserved += 2
			f.reports[r.Owner] = report
		}
	}
	if len(owners) != 59 {
		t.Errorf("it used %d other relays", len(owners))
	}
}

func TestAnOperatorsBoundIsAlsoARelaysShare(t *testing.T) {
	p := New(time.Hour, store.Relay{Name: "n0", Capacity: 1000})
	p.Tick(time.Hour, Health{Capacity: 4000, Cores: 8})
	if r := p.Report(time.Hour); r.Capacity != 1000 || r.Cores != 2 {
		t.Errorf("report = %+v", r)
	}
}

func TestAllNodesSendARoomsMembersToTheSameLiveRelay(t *testing.T) {
	f, firsts := newFixture(6), map[string]bool{}
	delete(f.reports, "n1")
	f.run(time.Second)
	for i := range 100 {
		urls := f.JoinURLs(f.now, room.Room{ID: fmt.Sprint(i)})
		if firsts[urls[0]] = true; len(urls) != 4 || slices.Contains(urls, "https://n1") {
			t.Fatalf("urls = %v", urls)
		}
	}
	if urls := f.JoinURLs(f.now, running("r", 2, "n3", "n4")); len(firsts) != 5 || urls[0] != "https://n3" || urls[1] != "https://n4" {
		t.Errorf("first choices %v, and for a running room %v", firsts, urls)
	}
}

func TestARoomIsOrphanedOnlyWhenAllItsRelaysAreDead(t *testing.T) {
	f, r := newFixture(4), running("r", 2, "n1", "n2")
	orphaned := func() bool {
		readAt := f.now
		for range 10 {
			f.Peers.Judge(f.now, "n1")
			f.Peers.Judge(f.now, "n2")
			f.run(detect.PingEvery)
		}
		is, known := f.Orphaned(f.now, readAt, r)
		return is && known
	}
	if delete(f.reports, "n1"); orphaned() {
		t.Error("orphaned with a live standby")
	}
	if delete(f.reports, "n2"); !orphaned() {
		t.Error("not orphaned")
	}
	if _, known := f.Orphaned(f.now, f.now, r); known {
		t.Error("orphaned by a silence that may have ended just as the store answered")
	}
	moved := running("r", 2, "n1", "n3")
	if ReleaseOrphan(&moved, r); moved.Owner == "" {
		t.Error("released though it has another standby by now")
	}
}

func TestAJoinIsWrittenEvenForAClientThatIsListed(t *testing.T) {
	if r, _ := newFixture(3).admit(running("r", 2, "n0")); !r.Used.Equal(noon) {
		t.Error("a write in flight could still take the client off the list")
	}
}

func TestNoSlackIsKeptForARelayThatIsDraining(t *testing.T) {
	f := newFixture(2)
	before := f.Report(f.now).Limit
	f.SetRelays([]store.Relay{{Name: "n0"}, {Name: "n1", Draining: true}})
	if after := f.Report(f.now).Limit; before != 2250 || after != 4500 {
		t.Errorf("the limit went from %d to %d", before, after)
	}
}

func TestTheSlackForADeathCountsTowardsTheReserve(t *testing.T) {
	for relays, want := range map[int]int{1: 3500, 3: 3000} {
		f := newFixture(relays)
		f.health.Reserve = 1000
		if f.run(time.Second); f.Report(f.now).Limit != want {
			t.Errorf("%d relays: the limit is %d", relays, f.Report(f.now).Limit)
		}
	}
}

func TestAReleasedNodesReportCountsAsThatOfALikeRelay(t *testing.T) {
	f := newFixture(2)
	f.report("n1", func(r *detect.Report) { *r = detect.Report{Reserved: 2, Limit: 3000} })
	if r, _ := f.reportOf(f.now, "n1"); r.Cores != 8 || r.Capacity != 3000 {
		t.Errorf("report = %+v", r)
	}
}

func TestARelayGetsNoRoomOnceTheRegistrySaysThatItDrains(t *testing.T) {
	f := newFixture(2)
	f.write(running("busy", 8, "n0"))
	f.SetRelays([]store.Relay{{Name: "n0"}, {Name: "n1", Draining: true}}) // its own report lags
	if r, err := f.admit(room.Room{ID: "r"}); err != nil || r.Serves("n1") {
		t.Errorf("got %v, %+v", err, r)
	}
}

package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// review takes the shards at which a client has just connected, and returns this relay's report.
func (f *fixture) review(connected ...int) detect.Report {
	f.run(UpkeepEvery)
	f.ReviewReach(f.now, func(shard int) Port {
		if slices.Contains(connected, shard) {
			return Port{}
		}
		return Port{SinceConnected: time.Hour}
	})
	return f.Report(f.now)
}

func (f *fixture) miss(rooms ...string) {
	for _, id := range rooms {
		f.Missed(f.now, id, 1)
	}
}

func (f *fixture) tell(name string, change func(*detect.Report)) {
	report := f.reports[name]
	change(&report)
	f.reports[name] = report
	f.run(time.Second)
}

func TestMissesCloseOnlyARelayThatCanBeSpared(t *testing.T) {
	closed := func(r *detect.Report) { r.Missed, r.Unfit, r.Draining = true, "so", true }
	for name, c := range map[string]struct {
		relays         int
		rooms          []string
		before         func(*fixture)
		shunned, unfit bool
	}{
		"three rooms":           {4, []string{"a", "b", "c"}, nil, true, true},
		"one of two relays":     {2, []string{"a", "b", "c"}, nil, true, true},
		"two rooms, many times": {4, []string{"a", "b", "a", "b", "a"}, nil, false, false},
		"it carries a lesson":   {4, []string{"a", "b", "c"}, func(f *fixture) { f.health.Streams = 2 }, true, false},
		"one of seven is":       {7, []string{"a", "b", "c"}, func(f *fixture) { f.tell("n1", closed) }, true, false},
		"one of eight is":       {8, []string{"a", "b", "c"}, func(f *fixture) { f.tell("n1", closed) }, true, true},
		"the other is missed":   {2, []string{"a", "b", "c"}, func(f *fixture) { f.tell("n1", func(r *detect.Report) { r.Missed = true }) }, true, false},
		"the other is dead":     {2, []string{"a", "b", "c"}, func(f *fixture) { delete(f.reports, "n1"); f.run(time.Second) }, true, false},
	} {
		f := newFixture(c.relays)
		if c.before != nil {
			c.before(f)
		}
		f.miss(c.rooms...)
		if r := f.review(); r.Shunned != c.shunned || r.Draining != c.unfit || (r.Unfit != "") != c.unfit {
			t.Errorf("%s: %+v", name, r)
		}
	}
}

func TestOnlyAConnectionAtTheMissedPortOpensARelayAgain(t *testing.T) {
	f := newFixture(4)
	f.miss("a", "b", "c")
	if r := f.review(0); r.Unfit == "" {
		t.Error("another shard's client has cleared it")
	}
	if r := f.review(1); r.Unfit != "" || r.Shunned || r.Trial != 0 {
		t.Errorf("after a connection it says %+v", r)
	}
}

func TestARelayThatNobodyTriesIsReadyAfterAMinuteAndStillTheLastChoice(t *testing.T) {
	f := newFixture(4)
	f.miss("a", "b", "c")
	trials := map[int]bool{}
	for end := f.now + unfitFor; f.now < end; {
		trials[f.review().Trial] = true
	}
	if r := f.review(); r.Unfit != "" || !r.Shunned || !trials[0] || len(trials) < 5 {
		t.Errorf("after the trials %v it says %+v", trials, r)
	}
	if f.miss("d"); f.review().Unfit == "" {
		t.Error("a failed trial does not close it again")
	}
}

func TestARelayOnTrialIsTheLastStandbyOfOneRoom(t *testing.T) {
	f := newFixture(4)
	for i := range 20 {
		f.write(running(fmt.Sprint(i), 2, "n0", "n1", "n2"))
	}
	tried := map[string]bool{}
	for _, trial := range []int{1, 0, 2, 0, 3, 0} {
		f.tell("n3", func(r *detect.Report) { r.Missed, r.Shunned, r.Draining, r.Trial = true, true, true, trial })
		for range 8 {
			f.upkeep()
		}
		ids := f.Rooms(func(r *room.Room) bool { return r.Serves("n3") })
		if len(ids) != min(trial, 1) || f.upkeep() > 0 {
			t.Fatalf("in trial %d it serves %v, or standbys keep changing", trial, ids)
		}
		for _, id := range ids {
			if tried[id] = true; f.room(id).SecondStandby != "n3" {
				t.Errorf("the room is %+v", f.room(id))
			}
		}
	}
	if len(tried) < 2 {
		t.Errorf("every trial was in %v", tried)
	}
}

func TestOneMissOfSignallingShunsARelayAndThreeCloseIt(t *testing.T) {
	f := newFixture(4)
	f.Missed(f.now, "a", Signalling)
	if r := f.review(0, 1); !r.Shunned || !r.Unsignalled || r.Unfit != "" || r.Trial != 0 {
		t.Errorf("after one it says %+v", r)
	}
	f.Missed(f.now, "b", Signalling)
	f.Missed(f.now, "c", Signalling)
	if r := f.review(); !strings.Contains(r.Unfit, "proxy") {
		t.Errorf("after three it says %+v", r)
	}
	var onTrial time.Duration
	for end := f.now + 2*dialTrialEvery; f.now < end; {
		if f.review().Trial != 0 {
			onTrial += UpkeepEvery
		}
	}
	if (onTrial - 2*dialTrialFor).Abs() > time.Second {
		t.Errorf("its trials took %v", onTrial)
	}
	if r := f.review(Signalling); r.Shunned || r.Unsignalled || r.Unfit != "" {
		t.Errorf("after a dial it says %+v", r)
	}
}

func TestARelayWithoutSignallingIsAFirstStandbyOnlyOnTrial(t *testing.T) {
	f := newFixture(3)
	for i := range 6 {
		f.write(running(fmt.Sprint(i), 2, "n0", "n1", "n2"))
	}
	for _, trial := range []int{0, 1, 0} {
		f.tell("n1", func(r *detect.Report) { r.Missed, r.Unsignalled, r.Shunned, r.Trial = true, true, true, trial })
		for range 8 {
			f.upkeep()
		}
		if ids := f.Rooms(func(r *room.Room) bool { return r.Standby == "n1" }); len(ids) != trial || f.upkeep() > 0 {
			t.Fatalf("in trial %d it is first for %v, or standbys keep changing", trial, ids)
		}
	}
}

func TestARelayWithoutSignallingDrainsNoLesson(t *testing.T) {
	f, pair := standingBy(draining)
	f.Missed(f.now, "other", Signalling)
	if f.takesWithin(time.Minute, room.Presence{Clients: pair, Ready: pair}) {
		t.Error("it took the room")
	}
	if f.review(Signalling); !f.takesWithin(time.Second, room.Presence{Clients: pair, Ready: pair}) {
		t.Error("it did not take the room after a dial")
	}
}

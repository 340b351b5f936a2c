package capacity

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// timetable is a shard with a Lender, on which rooms of eight gather.
type timetable struct {
	Lender
	Shedder
	rooms []Room
}

func (t *timetable) gather(waited time.Duration, overbooked bool) {
	r := plainRoom(8)
	for limit := range r.Loads {
		r.Loads[limit].In, r.Loads[limit].Out = 2+0.75*r.Loads[limit].In, 14+0.75*r.Loads[limit].Out
	}
	r.Place = t.Follow(t.Follow(Place{}, 1, waited, overbooked), 8, Window, overbooked)
	t.rooms = append([]Room{r}, t.rooms...) // the last class to come had the first tutor
}

// plan returns the streams of pairs that are forwarded, and how many rooms have all of their video.
func (t *timetable) plan(affords float64) (forwarded float64, whole int) {
	for i := range t.rooms {
		t.rooms[i].Held = media.AllVideo
	}
	t.Lender.Plan(affords, t.rooms)
	t.Shedder.Plan(Measure{Elapsed: Window, Ticks: 20}, t.rooms)
	for _, r := range t.rooms {
		if forwarded += r.Carried().asPairs(); r.Shed() == 0 {
			whole++
		}
	}
	return forwarded, whole
}

func TestTheLastClassesToGatherOnAnOverbookedShardGiveWay(t *testing.T) {
	const class, affords = 32, 9 * 32
	var shard timetable
	shard.gather(time.Minute, false)
	shard.gather(0, true)
	for classes := 3; classes <= 24; classes++ {
		shard.gather(time.Minute, true)
		forwarded, whole := shard.plan(affords)
		if forwarded > affords || forwarded < min(0.8*affords, float64(classes*class)) || whole < 2 {
			t.Errorf("%d classes: it forwards %v, and %d have all their video", classes, forwarded, whole)
		}
		for i, r := range shard.rooms {
			if hasAll := r.Shed() == 0; hasAll != (i >= classes-whole) {
				t.Errorf("%d classes: the one that came %d from last has the limit %v", classes, i, r.Limit)
			}
		}
	}
	shard.rooms = shard.rooms[:8]
	if _, whole := shard.plan(affords); whole != 8 {
		t.Errorf("only %d have their video once the others have left", whole)
	}
}

func TestOnlyAClassThatGathersLateOnAnOverbookedShardBorrows(t *testing.T) {
	var shard timetable
	shard.gather(time.Minute, false)
	shard.gather(GathersIn/2, true)
	for i := range shard.rooms { // all but one leave for a break
		place := &shard.rooms[i].Place
		*place = shard.Follow(shard.Follow(*place, 1, time.Minute, true), 8, Window, true)
	}
	if _, whole := shard.plan(1); whole != 2 {
		t.Errorf("only %d kept their video", whole)
	}
}

func TestNoiseInTheEstimateTurnsNoBorrowersVideoOnAndOff(t *testing.T) {
	var shard timetable
	for range 12 {
		shard.gather(time.Minute, true)
	}
	for affords := 200.0; affords < 300; affords += 5 {
		before, _ := shard.plan(1.06 * affords)
		if after, _ := shard.plan(0.94 * affords); after != before {
			t.Errorf("at about %v, it went from %v to %v", affords, before, after)
		}
	}
}

func TestAClassBorrowsNoMoreOnceItsRelayHasLongHadSpace(t *testing.T) {
	for spells, want := range map[[2]time.Duration]int{{repaidAfter, 0}: 1, {repaidAfter / 2, repaidAfter / 2}: 0} {
		var shard timetable
		shard.gather(time.Minute, true)
		place := &shard.rooms[0].Place
		for _, spell := range spells {
			*place = shard.Follow(shard.Follow(*place, 8, spell, false), 8, Window, true)
		}
		if _, whole := shard.plan(1); whole != want {
			t.Errorf("after spells of %v with space, %d rooms have their video", spells, whole)
		}
	}
}

package capacity

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// shard models one that spends a third of its work on each tick as such, as measured, and the rest on what has arrived.
type shard struct {
	Shedder
	Cadence
	rooms []Room
	// load is how busy all video would make it at the usual tick. From cliff on, it costs half as much again.
	load, cliff float64
	// A cut takes lag to save anything.
	lag, changedAt time.Duration
	paidFor        float64 // the share that was carried until then
	// In the last window:
	busy    float64
	period  time.Duration
	changes int
}

// keepsUpTo is the load that fills the longest ticks at which nothing is shed.
const keepsUpTo = 1.38

// plainRoom has a tutor, and cameras with one encoding.
func plainRoom(people float64) Room {
	all := media.Load{In: people, Out: people * (people - 1)}
	return Room{Loads: media.Loads{all, all, all, {In: 1, Out: people - 1}, {}}}
}

func newShard(load float64) *shard {
	s := &shard{load: load, cliff: 100, period: media.TickInterval}
	for i := range 120 {
		s.rooms = append(s.rooms, plainRoom([]float64{2, 2, 3, 2, 6, 2}[i%6]))
	}
	return s
}

func (s *shard) carried() (share float64) {
	var some, all float64
	for _, r := range s.rooms {
		some, all = some+r.cost(r.Limit), all+r.cost(media.AllVideo)
	}
	return some / all
}

// need is the load that the limits leave. A paused video may still come in, so audio is not all that stays.
func (s *shard) need() float64 {
	const stays = 0.2
	if s.now-s.changedAt >= s.lag || s.paidFor == 0 {
		s.paidFor = s.carried()
	}
	need := s.load * (stays + (1-stays)*s.paidFor)
	if need > s.cliff {
		return 1.5 * need
	}
	return need
}

func (s *shard) play(d time.Duration) {
	for d > 0 {
		var m Measure
		var worked time.Duration
		for need := s.need(); m.Elapsed < Window; m.Ticks++ {
			work := min(time.Duration(need*float64(media.TickInterval+2*s.period)/3), Window) // the socket holds no more
			s.period = max(work, s.Interval(), media.TickInterval)
			m.Elapsed, worked, m.Overflowed = m.Elapsed+s.period, worked+work, work == Window
		}
		m.Busy = float64(worked) / float64(m.Elapsed)
		s.busy, d = m.Busy, d-m.Elapsed
		before := slices.Clone(s.rooms)
		s.Follow(m.Busy)
		if s.Plan(m, s.rooms); !slices.Equal(before, s.rooms) {
			s.changes, s.changedAt = s.changes+1, s.now
		}
	}
}

func TestAShardPastItsLimitTakesLongerBatchesAndKeepsTimeForSignalling(t *testing.T) {
	for _, c := range []struct {
		load, mostBusy float64
		longest        time.Duration
	}{{0.74, 0.75, media.TickInterval}, {0.9, 0.8, 9 * ms}, {1.1, 0.87, 17 * ms}, {1.3, 0.99, longestCadence}} {
		s := newShard(c.load)
		s.play(2 * time.Second)
		for range 50 {
			if s.play(Window); s.busy > c.mostBusy || s.period > c.longest || s.changes > 0 {
				t.Fatalf("at %v it is %.2f busy, with ticks of %v and %d changes", c.load, s.busy, s.period, s.changes)
			}
		}
		if priced := s.busy * Unbatched(s.period); math.Abs(priced-c.load) > 0.01 {
			t.Errorf("a load of %v is priced as %.2f", c.load, priced)
		}
		s.load = 0.6
		if s.play(time.Second); s.period != media.TickInterval {
			t.Errorf("a second after %v its ticks are %v apart", c.load, s.period)
		}
	}
}

func TestAnOverloadedShardPausesWhatItMustAndNoMore(t *testing.T) {
	for load, within := range map[float64]time.Duration{1.45: 4 * time.Second, 1.6: time.Second, 2: 2 * time.Second, 3: 2 * time.Second, 5: 2 * time.Second} {
		s := newShard(load)
		if s.play(within); s.need() > keepsUpTo {
			t.Errorf("at %v it still needs %.2f", load, s.need())
		}
		s.play(5 * time.Second)
		s.changes = 0
		if s.play(time.Minute); s.need() < 0.85*keepsUpTo || s.need() > keepsUpTo || s.changes > 1 {
			t.Errorf("at %v it settled at %.2f, with %d more changes", load, s.need(), s.changes)
		}
		if !slices.IsSortedFunc(s.rooms, func(a, b Room) int { return int(a.Limit) - int(b.Limit) }) {
			t.Errorf("at %v an older room has less video than a newer one", load)
		}
		if s.rooms[0].Limit == media.AllVideo && s.rooms[len(s.rooms)-1].Limit == media.NoVideo {
			t.Errorf("at %v a student plays while a tutor is paused", load)
		}
		s.load = 0.7
		if s.play(2 * time.Second); s.carried() < 1 {
			t.Errorf("after %v only %.2f of the video came back", load, s.carried())
		}
	}
}

func TestVideosComeBackOnAShardThatIsNeverIdleButHasShortTicks(t *testing.T) {
	s := newShard(2)
	s.play(3 * time.Second)
	for range 10 {
		s.Plan(Measure{Elapsed: Window, Ticks: 16, Busy: 1}, s.rooms)
	}
	if s.carried() < 0.9 {
		t.Errorf("%.2f carried", s.carried())
	}
}

func TestATakeoversSignallingCostsInsuranceAndNoVideo(t *testing.T) {
	s := newShard(1.1)
	if s.play(5 * time.Second); s.Thrifty() {
		t.Error("it is thrifty before")
	}
	s.load = 1.45
	if s.play(2500 * ms); !s.Thrifty() {
		t.Errorf("it is not thrifty with ticks of %v", s.period)
	}
	s.load = 1.1
	if s.play(2 * time.Second); s.Thrifty() || s.changes > 0 {
		t.Errorf("after it, thrifty is %v, with %d changes", s.Thrifty(), s.changes)
	}
}

func TestAnOverflowEndsThePatience(t *testing.T) {
	for overflowed, wantCut := range map[bool]bool{false: false, true: true} {
		s := newShard(1)
		for range 5 {
			s.Plan(Measure{Elapsed: Window, Ticks: 2, Busy: 1, Overflowed: overflowed}, s.rooms)
		}
		if cut := s.carried() < 1-leastCut; cut != wantCut {
			t.Errorf("overflowed is %v, and %.2f is carried", overflowed, s.carried())
		}
	}
}

func TestASmallShortageTouchesOnlyTheNewestRooms(t *testing.T) {
	s := newShard(1.03 * keepsUpTo)
	for range 100 {
		if s.play(Window); s.rooms[len(s.rooms)*3/4].Shed() > 0 {
			t.Fatalf("only %.2f is carried", s.carried())
		}
	}
}

func TestNeitherAHiccupNorAFullShardNorStarvedSleepPausesAnything(t *testing.T) {
	s := newShard(1.3)
	s.play(time.Minute)
	s.load = 1
	s.Plan(Measure{Elapsed: 2 * time.Second, Ticks: 1, Busy: 1}, s.rooms)
	s.period = Window // catching up
	s.play(time.Second)
	for range 100 {
		s.Plan(Measure{Elapsed: Window, Ticks: 2, Busy: 0.05}, s.rooms)
	}
	if s.changes > 0 || s.carried() < 1 {
		t.Errorf("%d changes, and %.2f carried", s.changes, s.carried())
	}
}

func TestVideoThatProvesTooMuchIsTriedEverMoreSeldom(t *testing.T) {
	s := newShard(2)
	s.cliff = 1
	s.play(2 * time.Minute)
	s.changes = 0
	if s.play(2 * time.Minute); s.changes > 12 {
		t.Errorf("%d changes in two minutes", s.changes)
	}
}

func TestPausedVideoTakesThePlaceOfRoomsThatLeave(t *testing.T) {
	s := newShard(1.8)
	s.play(3 * time.Second)
	s.rooms, s.load = s.rooms[60:], 0.9
	if s.play(Window); s.carried() < 1 {
		t.Errorf("%.2f carried", s.carried())
	}
}

func (s *shard) giveSmallEncodings() {
	for i := range s.rooms { // pairs
		s.rooms[i].Loads = media.Loads{{In: 2, Out: 2}, {In: 1.1, Out: 1.1}, {In: 0.1, Out: 0.1}, {In: 0.05, Out: 0.05}, {}}
	}
}

func TestCamerasAreMadeSmallSoonerThanTheyWouldBePaused(t *testing.T) {
	s := newShard(1.42)
	s.giveSmallEncodings()
	if s.play(2 * time.Second); s.carried() == 1 || s.carried() < 0.8 {
		t.Errorf("%.2f is carried", s.carried())
	}
}

func TestCamerasThatAreMadeSmallGetTimeToSwitch(t *testing.T) {
	s := newShard(1.55)
	s.giveSmallEncodings()
	s.lag = 600 * ms
	for range 50 {
		if s.play(Window); s.carried() < 0.7 {
			t.Fatalf("only %.2f is carried", s.carried())
		}
	}
}

func TestEveryCameraIsMadeSmallBeforeAnyIsPaused(t *testing.T) {
	for load, lowest := range map[float64]media.VideoLimit{1.6: media.SmallStudents, 3.5: media.SmallCameras, 6: media.TutorVideo} {
		s := newShard(load)
		s.giveSmallEncodings()
		s.play(20 * time.Second)
		if first, last := s.rooms[0].Limit, s.rooms[len(s.rooms)-1].Limit; s.need() > keepsUpTo || last < lowest || last > first+1 || load < 6 && last != lowest {
			t.Errorf("at %v it is %.2f busy, with limits from %d to %d", load, s.busy, first, last)
		}
	}
}

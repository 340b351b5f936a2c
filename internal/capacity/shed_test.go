package capacity

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// shard models one whose ticks stretch once its videos need more than all of its time.
type shard struct {
	Shedder
	rooms []Room
	// load is how busy all video would make it. From cliff on, it costs half as much again.
	load, cliff float64
	busy        float64
	changes     int
}

// plainRoom has a tutor, and cameras with one encoding.
func plainRoom(people float64) Room {
	all := media.Load{In: people, Out: people * (people - 1)}
	return Room{Loads: media.Loads{all, all, all, {In: 1, Out: people - 1}, {}}}
}

func newShard(load float64) *shard {
	s := &shard{load: load, cliff: 100}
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

func (s *shard) play(d time.Duration) {
	const audio = 0.15
	for range d / Window {
		if s.busy = s.load * (audio + (1-audio)*s.carried()); s.busy > s.cliff {
			s.busy *= 1.5
		}
		period := time.Duration(float64(media.TickInterval) * (1 + 20*max(0, s.busy-1)))
		before := slices.Clone(s.rooms)
		s.Plan(Measure{Elapsed: Window, Ticks: int(Window / period), Busy: min(1, s.busy)}, s.rooms)
		if !slices.Equal(before, s.rooms) {
			s.changes++
		}
	}
}

func TestAnOverloadedShardPausesWhatItMustAndNoMore(t *testing.T) {
	for _, load := range []float64{1.2, 1.5, 2.5, 5} {
		s := newShard(load)
		if s.play(3 * time.Second); s.busy > 1.1 {
			t.Errorf("at %v it is still %.2f busy", load, s.busy)
		}
		s.play(5 * time.Second)
		s.changes = 0
		if s.play(time.Minute); s.busy < 0.75 || s.busy > 1.1 || s.changes > 1 {
			t.Errorf("at %v it settled at %.2f busy, with %d more changes", load, s.busy, s.changes)
		}
		if !slices.IsSortedFunc(s.rooms, func(a, b Room) int { return int(a.Limit) - int(b.Limit) }) {
			t.Errorf("at %v an older room has less video than a newer one", load)
		}
		if s.rooms[0].Limit == media.AllVideo && s.rooms[len(s.rooms)-1].Limit == media.NoVideo {
			t.Errorf("at %v a student plays while a tutor is paused", load)
		}
		s.load = 0.7
		if s.play(15 * time.Second); s.carried() < 1 {
			t.Errorf("after %v only %.2f of the video came back", load, s.carried())
		}
	}
}

func TestNeitherAHiccupNorAFullShardNorStarvedSleepPausesAnything(t *testing.T) {
	s := newShard(1.02)
	s.play(time.Minute)
	s.Plan(Measure{Elapsed: 2 * time.Second, Ticks: 1, Busy: 1}, s.rooms)
	s.load = 1.5 // catching up
	s.play(2 * Window)
	s.load = 0.8
	s.play(time.Second)
	for range 100 {
		s.Plan(Measure{Elapsed: Window, Ticks: 2, Busy: 0.05}, s.rooms)
	}
	if s.changes > 0 || s.carried() < 1 {
		t.Errorf("%d changes, and %.2f carried", s.changes, s.carried())
	}
}

func TestVideoThatProvesTooMuchIsTriedEverMoreSeldom(t *testing.T) {
	s := newShard(1.5)
	s.cliff = 0.8
	s.play(2 * time.Minute)
	s.changes = 0
	if s.play(2 * time.Minute); s.changes > 12 {
		t.Errorf("%d changes in two minutes", s.changes)
	}
}

func TestPausedVideoTakesThePlaceOfRoomsThatLeave(t *testing.T) {
	s := newShard(1.3)
	s.play(3 * time.Second)
	s.rooms, s.load = s.rooms[60:], 0.65
	if s.play(Window); s.carried() < 1 {
		t.Errorf("%.2f carried", s.carried())
	}
}

func TestEveryCameraIsMadeSmallBeforeAnyIsPaused(t *testing.T) {
	for load, lowest := range map[float64]media.VideoLimit{1.2: media.SmallStudents, 3: media.SmallCameras, 6: media.TutorVideo} {
		s := newShard(load)
		for i := range s.rooms { // pairs
			s.rooms[i].Loads = media.Loads{{In: 2, Out: 2}, {In: 1.1, Out: 1.1}, {In: 0.1, Out: 0.1}, {In: 0.05, Out: 0.05}, {}}
		}
		s.play(20 * time.Second)
		if first, last := s.rooms[0].Limit, s.rooms[len(s.rooms)-1].Limit; s.busy > 1.1 || last < lowest || last > first+1 || load < 6 && last != lowest {
			t.Errorf("at %v it is %.2f busy, with limits from %d to %d", load, s.busy, first, last)
		}
	}
}

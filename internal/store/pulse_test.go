package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// timedStore has a clock that the test sets.
type timedStore struct {
	*store.Store
	now atomic.Pointer[time.Time]
}

// stoppedCluster has a visit that began at the time that it returns. The last pulse came 10 s later.
func stoppedCluster(t *testing.T) (*timedStore, time.Time) {
	t.Parallel()
	c, s, began := storetest.NewCluster(t, 1), &timedStore{}, time.Unix(1_900_000_000, 0).UTC()
	s.now.Store(&began)
	c.Now = func() time.Time { return *s.now.Load() }
	s.Store = c.Client()
	patiently(t, func() (store.Relay, error) {
		return s.UpdateRelay(t.Context(), "n0", func(entry *store.Relay) error { entry.Version = compat.Newest; return nil })
	})
	patiently(t, func() ([]store.Relay, error) { return s.Relays(t.Context()) }) // it learns the version
	patiently(t, func() (room.Room, error) {
		return s.Upsert(t.Context(), "maths", func(r *room.Room) error {
			r.Owner, r.Clients = "n0", []string{"ann/1"}
			return r.SetMember("ann", "", room.Student)
		})
	})
	pulseAt(t, s, began.Add(10*time.Second))
	return s, began
}

func pulseAt(t *testing.T, s *timedStore, at time.Time) {
	s.now.Store(&at)
	patiently(t, func() (store.Stop, error) { return s.Pulse(t.Context()) })
}

func startAt(t *testing.T, s *timedStore, at time.Time) store.Stop {
	s.now.Store(&at)
	return patiently(t, func() (store.Stop, error) { return s.Resume(t.Context()) })
}

func TestAStopLastsThroughAStartInStagesUntilALessonRuns(t *testing.T) {
	s, began := stoppedCluster(t)
	for _, after := range []int{60, 70, 120} {
		if stop := startAt(t, s, began.Add(time.Duration(after)*time.Second)); stop.Stopped.Sub(began) != 10*time.Second {
			t.Errorf("a node that starts after %d s finds %+v", after, stop)
		}
	}
	pulseAt(t, s, began.Add(130*time.Second))
	if stop := startAt(t, s, began.Add(200*time.Second)); stop.Stopped.Sub(began) != 130*time.Second {
		t.Errorf("the next stop is %+v", stop)
	}
}

func TestAPulseAfterAnOutageHidesNoStopFromANodeThatStarts(t *testing.T) {
	s, began := stoppedCluster(t)
	s.now.Store(new(began.Add(time.Minute)))
	patiently(t, func() (store.Stop, error) { return s.PulseAfterOutage(t.Context()) })
	if stop := startAt(t, s, began.Add(62*time.Second)); stop.Stopped.Sub(began) != 10*time.Second || stop.Resumed.Sub(began) != time.Minute {
		t.Errorf("it finds %+v", stop)
	}
}

func TestAVisitEndsWithTheStopThatItsRelaysDidNotReturnFrom(t *testing.T) {
	release := func(r *room.Room, _ time.Time) { r.Release() }
	strand := (*room.Room).NoteStranded
	for name, c := range map[string]struct {
		changes map[int]func(*room.Room, time.Time) // by minute
		want    time.Duration
	}{
		"a join releases the room":   {map[int]func(*room.Room, time.Time){2: release}, 12 * time.Second},
		"the sweep ends it":          {map[int]func(*room.Room, time.Time){2: strand, 18: strand}, 12 * time.Second},
		"they may have outlasted it": {map[int]func(*room.Room, time.Time){10: release}, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s, began := stoppedCluster(t)
			startAt(t, s, began.Add(time.Minute))
			var stays []room.Stay
			for minute := range 20 {
				if change, at := c.changes[minute], began.Add(time.Duration(minute)*time.Minute); change != nil {
					s.now.Store(&at)
					stays = patiently(t, func() (room.Room, error) {
						return s.Update(t.Context(), "maths", func(r *room.Room) error { change(r, at); return nil })
					}).Attendance.Stays
				}
			}
			if len(stays) != 1 || stays[0].Open() || !stays[0].Estimated || stays[0].Until.Time().Sub(began) != c.want {
				t.Errorf("the visits are %+v", stays)
			}
		})
	}
}

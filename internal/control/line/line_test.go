package line

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// desk is a store that notes each call, as its rooms and their dials.
type desk struct {
	*Line[string]
	takes time.Duration
	all   sync.WaitGroup

	mu    sync.Mutex
	calls []string
}

func newDesk(takes time.Duration) *desk {
	d := &desk{takes: takes}
	d.Line = New(func(parties []*Party[string]) Outcome {
		var dials []string
		for _, p := range parties {
			dials = append(dials, strings.Join(p.Dials, "+"))
		}
		slices.Sort(dials)
		d.mu.Lock()
		d.calls = append(d.calls, strings.Join(dials, " "))
		d.mu.Unlock()
		time.Sleep(d.takes)
		for _, p := range parties {
			p.Done()
		}
		return Wrote
	})
	return d
}

// newSlowDesk takes one room at a time, and has just taken one for 3 s.
func newSlowDesk(t *testing.T) *desk {
	d := newDesk(3 * time.Second)
	d.window = window{size: 1, reads: lane{took: d.takes}, writes: lane{took: d.takes}}
	d.dial(t.Context(), First, "z1")
	return d
}

// dial is for the room that its name begins with.
func (d *desk) dial(ctx context.Context, rank Rank, name string) {
	d.all.Go(func() { _ = d.Wait(ctx, name[:1], rank, name) })
	time.Sleep(time.Millisecond)
}

func (d *desk) expect(t *testing.T, want ...string) {
	t.Helper()
	if d.all.Wait(); !slices.Equal(d.calls, want) || d.Len() != 0 {
		t.Errorf("the calls were %q, and not %q, and %d dials are left", d.calls, want, d.Len())
	}
}

func TestRoommatesShareAWriteButNeverOneThatBeganBeforeThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(promptCall)
		for _, name := range []string{"a1", "a2", "b1", "a3"} {
			d.dial(t.Context(), First, name)
		}
		if d.expect(t, "a1", "b1", "a2+a3"); len(d.rooms) > 0 {
			t.Errorf("%d places are left", len(d.rooms))
		}
	})
}

func TestTheLineGoesByRankAndThenInOrderAndAFailoverPassesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newSlowDesk(t)
		d.dial(t.Context(), First, "b1")
		d.dial(t.Context(), First, "a1")
		d.dial(t.Context(), Owned, "c1")
		d.dial(t.Context(), Unread, "d1")
		d.dial(t.Context(), First, "b2")
		d.dial(t.Context(), First, "e1")
		d.dial(t.Context(), Running, "f1")
		d.dial(t.Context(), Unread, "g1")
		began := time.Now()
		if err := d.Wait(t.Context(), "e", Passing, "e2"); err != nil || time.Since(began) != d.takes {
			t.Errorf("a failover took %v: %v", time.Since(began), err)
		}
		d.expect(t, "z1", "e2", "d1 g1", "f1", "c1", "b1+b2", "a1", "e1")
	})
}

func TestACrowdThatFailsOverSharesAFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, began := newDesk(time.Second), time.Now()
		for i := range MaxDials + 100 {
			d.all.Go(func() {
				if err := d.Wait(t.Context(), fmt.Sprint(i/16), Passing, ""); err != nil {
					t.Error(err)
				}
			})
		}
		if d.all.Wait(); len(d.calls) > 2*passingCalls+1 || time.Since(began) > 2*d.takes {
			t.Errorf("it took %d calls, and %v", len(d.calls), time.Since(began))
		}
	})
}

func TestAClientThatHasGoneCostsNothingAndOneThatDialsAgainKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newSlowDesk(t)
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		d.dial(briefly, First, "a1")
		d.dial(briefly, First, "b1")
		d.dial(briefly, First, "c1")
		d.dial(t.Context(), First, "d1")
		d.dial(t.Context(), First, "e1")
		d.dial(t.Context(), First, "f1")
		time.Sleep(2 * time.Second)
		d.dial(t.Context(), First, "b2")
		time.Sleep(keptFor)
		d.dial(t.Context(), First, "c2")
		d.expect(t, "z1", "b2", "d1", "e1", "f1", "c2")
	})
}

func TestAFullLineRefusesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newSlowDesk(t)
		for range MaxDials - 1 {
			d.all.Go(func() { _ = d.Wait(t.Context(), "a", First, "") })
		}
		synctest.Wait()
		began := time.Now()
		if err := d.Wait(t.Context(), "b", First, ""); !errors.Is(err, ErrFull) || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		if err := d.Wait(t.Context(), "c", Unread, ""); err != nil {
			t.Errorf("one whose lesson may be running: %v", err)
		}
		d.all.Wait()
	})
}

func TestAPartyThatRestsIsJoinedByItsRoommatesAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(0)
		serve, rested := d.call, false
		d.call = func(parties []*Party[string]) Outcome {
			if rested {
				return serve(parties)
			}
			rested = true
			parties[0].Again(time.Second)
			return Wrote
		}
		for _, name := range []string{"a1", "a2", "b1"} {
			d.dial(t.Context(), First, name)
		}
		d.expect(t, "b1", "a1+a2")
	})
}

func TestAFailoverDoesNotWaitForARoommateWhoJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(time.Second)
		d.dial(t.Context(), Owned, "a1")
		began := time.Now()
		if err := d.Wait(t.Context(), "a", Passing, "a2"); err != nil || time.Since(began) != d.takes {
			t.Errorf("it took %v: %v", time.Since(began), err)
		}
		d.expect(t, "a1", "a2")
	})
}

func TestSlowDisksAreNotTakenForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, syncTakes = 50, 200 * time.Millisecond
		var calls atomic.Int64
		l := New(func(parties []*Party[int]) Outcome {
			time.Sleep(syncTakes * time.Duration(4+calls.Add(1)%5) / 2)
			for _, p := range parties {
				p.Done()
			}
			return Wrote
		})
		var all sync.WaitGroup
		for i := range 30 * perSecond {
			all.Go(func() { _ = l.Wait(t.Context(), fmt.Sprint(i), First, i) })
			time.Sleep(time.Second / perSecond)
		}
		if l.Len() > perSecond*3/2 {
			t.Errorf("%d dials wait", l.Len())
		}
		all.Wait()
	})
}

func TestADialIsHeldForAsLongAsItIsToldSo(t *testing.T) {
	for toldFor, want := range map[time.Duration]time.Duration{0: Patience, time.Minute: 59*time.Second + queuedAfter + Patience, time.Hour: longestHold} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, stop := Hold(t.Context(), func() bool { return time.Since(began) < toldFor })
			defer stop()
			if <-ctx.Done(); time.Since(began) != want {
				t.Errorf("told for %v, it was held for %v", toldFor, time.Since(began))
			}
		})
	}
}

func TestACallThatIsSlowHasFewerRoomsAfterIt(t *testing.T) {
	w := window{size: 8}
	w.noteWrite(time.Millisecond)
	if w.enter(w.size)(Wrote, slowWrite+time.Millisecond); w.size != 6 {
		t.Errorf("the next call has %d rooms", w.size)
	}
}

func TestPromptReadsNeitherWaitForASlowWriteNorLetASecondBegin(t *testing.T) {
	w := window{size: 8}
	w.enter(1)(Wrote, time.Second)
	w.enter(1)
	if w.enterRead()(Read, time.Millisecond); !w.open(true) || w.open(false) {
		t.Errorf("a read may begin: %v, and a write: %v", w.open(true), w.open(false))
	}
}

func TestARoomWithoutSpaceIsInNoCallAndWaitsOnlyWhileItIsUnplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(time.Second)
		serve := d.call
		d.call = func(parties []*Party[string]) Outcome {
			if !parties[0].Reads {
				return serve(parties)
			}
			time.Sleep(time.Minute)
			parties[0].Next(Unplaced)
			return Read
		}
		d.dial(t.Context(), Unread, "a1")
		time.Sleep(time.Minute + 5*time.Second - time.Millisecond)
		var waited time.Duration
		d.Review(func(m Memory) bool { waited = m.Waited; return true })
		if d.expect(t, "a1"); waited != 5*time.Second {
			t.Errorf("it has waited %v", waited)
		}
	})
}

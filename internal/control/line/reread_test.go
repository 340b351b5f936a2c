package line

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// withoutSpace has three rooms wait for space, until placed says that roommates have got in elsewhere.
func withoutSpace(t *testing.T, readTakes time.Duration) (l *Line[int], calls *atomic.Int64, placed *atomic.Bool) {
	calls, placed = new(atomic.Int64), new(atomic.Bool)
	l = New(func(parties []*Party[int]) Outcome {
		calls.Add(1)
		time.Sleep(readTakes)
		for _, p := range parties {
			if placed.Load() {
				p.Done()
			} else {
				p.Next(Unplaced)
			}
		}
		return Read
	})
	for _, id := range []string{"a", "b", "c"} {
		go func() { _ = l.Wait(t.Context(), id, Unread, 0) }()
	}
	time.Sleep(10 * readTakes)
	calls.Store(0)
	return l, calls, placed
}

func TestNobodyWaitsForSpaceWhileARoommateIsIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, calls, placed := withoutSpace(t, time.Millisecond)
		placed.Store(true)
		l.Reread(t.Context())
		if time.Sleep(time.Second); l.Len() > 0 || calls.Load() != 1 {
			t.Errorf("%d still wait, after %d calls", l.Len(), calls.Load())
		}
	})
}

func TestRereadsSpareASlowStoreAndDelayNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 9
		l, calls, _ := withoutSpace(t, 200*time.Millisecond)
		waited := func() (longest time.Duration) {
			l.Review(func(m Memory) bool { longest = max(longest, m.Waited); return false })
			return longest
		}
		before := waited()
		for range seconds {
			l.Reread(t.Context())
			time.Sleep(time.Second)
		}
		if got := waited() - before; got != seconds*time.Second || calls.Load() != 3 {
			t.Errorf("%d s counted as %v, and took %d calls", seconds, got, calls.Load())
		}
	})
}

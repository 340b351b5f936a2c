package store

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// fill takes and counts the free places.
func fill(w *window) (taken int) {
	atOnce := make(chan struct{})
	for close(atOnce); w.enter(atOnce); {
		taken++
	}
	return taken
}

func TestAFullWindowGrowsOnAStoreThatIsOnlyFarAway(t *testing.T) {
	w := newWindow(true)
	for range 200 {
		fill(w)
		w.leave(300*time.Millisecond, false)
	}
	if w.size < 2*firstWindow {
		t.Errorf("its size is %.0f", w.size)
	}
}

func TestANodeHoldsBackItsOwnExcessUntilTheStoreRecovers(t *testing.T) {
	w := newWindow(false)
	// round begins as many changes as it can, of which a member refuses a share.
	round := func(refused float64) (begun int) {
		begun = fill(w)
		for range int(refused * float64(begun)) {
			w.refused()
		}
		for range begun {
			w.leave(time.Millisecond, false)
		}
		return begun
	}
	if n := round(0.4); n != maxChanges {
		t.Fatalf("only %d changes begin before any refusal", n)
	}
	if n := round(0); n < maxChanges/2 || n == maxChanges {
		t.Errorf("%d begin after one crowd", n)
	}
	for range 30 {
		round(0.5)
	}
	if n := round(0.5); n == 0 || n > 4 {
		t.Errorf("%d begin in a lasting overload", n)
	}
	for range 80 {
		round(0)
	}
	if n := round(0); n != maxChanges {
		t.Errorf("%d begin after it", n)
	}
}

func TestAWindowReopensWithinSecondsOfTheLastRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 250 * time.Millisecond
		w := newWindow(false)
		w.refused()
		for range 3 * time.Second / roundTrip {
			begun := fill(w)
			time.Sleep(roundTrip)
			for range begun {
				w.leave(roundTrip, false)
			}
		}
		if begun := fill(w); begun != maxChanges {
			t.Errorf("%d changes begin at once", begun)
		}
	})
}

// crowdedStore has the windows of twelve nodes, before members that refuse nothing.
type crowdedStore struct {
	windows [12]*window
	// takes says how long a change will take that begins now. It is done even if it is given up.
	takes  func() time.Duration
	mu     sync.Mutex
	stored atomic.Int64
}

func newCrowdedStore(takes func() time.Duration) *crowdedStore {
	s := &crowdedStore{takes: takes}
	for i := range s.windows {
		s.windows[i] = newWindow(false)
	}
	return s
}

func (s *crowdedStore) begin() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.takes()
}

// offer makes changes through the first nodes, and returns how many were stored in each second meanwhile.
func (s *crowdedStore) offer(nodes, perSecond, seconds int) int {
	before := s.stored.Load()
	for i := range perSecond * seconds {
		go func() {
			queued, stop := context.WithTimeout(context.Background(), maxQueueWait)
			defer stop()
			if w, deadline := s.windows[i%nodes], time.Now().Add(CallTimeout); w.enter(queued.Done()) {
				takes, left := s.begin(), time.Until(deadline)
				time.Sleep(min(takes, left))
				if w.leave(min(takes, left), takes > left); takes <= left {
					s.stored.Add(1)
				}
			}
		}()
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return int(s.stored.Load()-before) / seconds
}

func TestStarvedMembersKeepStoringThroughARushAndHaveTimeForATakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const able = 200 // changes a second
		s := newCrowdedStore(oneAtATime(time.Second / able))
		s.offer(12, 6*able, 12)
		if stored := s.offer(12, 6*able, 4); stored < able*3/4 {
			t.Errorf("%d were stored in each second of the rush", stored)
		}
		takeover := s.begin() // of a node that is lost. It passes every window.
		if stored := s.offer(11, 6*able, 4); takeover > time.Second || stored < able*3/4 {
			t.Errorf("a takeover took %v, and then %d were stored in each second", takeover, stored)
		}
		s.offer(11, able/2, 3)
		if stored := s.offer(11, able/2, 2); stored < able/2-1 {
			t.Errorf("%d were stored in each second after it", stored)
		}
		time.Sleep(CallTimeout)
	})
}

func TestStarvedMembersKeepStoringFromTheStartOfARush(t *testing.T) {
	const able = 200 // changes a second
	least := able
	synctest.Test(t, func(*testing.T) {
		s := newCrowdedStore(oneAtATime(time.Second / able))
		for range 12 {
			least = min(least, s.offer(12, 6*able, 1))
		}
		time.Sleep(CallTimeout)
	})
	if least < able/2 {
		t.Errorf("%d were stored in its worst second", least)
	}
}

func TestSlowDisksAreNotTakenForARush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncTakes, offered = 200 * time.Millisecond, 600
		changes := 0
		s := newCrowdedStore(func() time.Duration { changes++; return syncTakes * time.Duration(4+changes%5) / 2 })
		s.offer(12, offered, 5)
		if stored := s.offer(12, offered, 5); stored < offered*9/10 {
			t.Errorf("%d were stored in each second", stored)
		}
		time.Sleep(CallTimeout)
	})
}

// The member takes one write at a time and refuses none, not even one that was given up. It is offered four times what it can take.
func TestAMemberThatIsTooSlowToRefuseStillDoesItsShareUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perWrite, offered, counted = 50 * time.Millisecond, 480, 240
		s := &Store{opened: time.Now(), changes: newWindow(false), endpoints: []*endpoint{{name: "a", conn: &grpc.ClientConn{}}}}
		s.warning.Do(func() {}) // it has no log
		member := newCrowdedStore(oneAtATime(perWrite))
		write := func(ctx context.Context, _ pb.KVClient) (none struct{}, _ error) {
			wait.Sleep(ctx, member.begin())
			return none, ctx.Err()
		}
		var changes sync.WaitGroup
		for i := range offered {
			changes.Go(func() {
				ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), refusable{}, true), CallTimeout)
				defer cancel()
				queued, stop := context.WithTimeout(ctx, maxQueueWait)
				defer stop()
				if !s.changes.enter(queued.Done()) {
					return
				}
				began := time.Now()
				_, err := hedged(ctx, s, write)
				if s.changes.leave(time.Since(began), err != nil); err == nil && i >= offered-counted {
					member.stored.Add(1)
				}
			})
			time.Sleep(perWrite / 4)
		}
		if changes.Wait(); member.stored.Load() < counted/4/2 {
			t.Errorf("%d of the last changes were stored, where there was time for %d", member.stored.Load(), counted/4)
		}
	})
}

func oneAtATime(each time.Duration) (takes func() time.Duration) {
	idleAt := time.Now()
	return func() time.Duration {
		idleAt = time.Now().Add(max(0, time.Until(idleAt)) + each)
		return time.Until(idleAt)
	}
}

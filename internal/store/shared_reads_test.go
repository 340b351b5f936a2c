package store_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestReadsThatShareACallEachSeeTheirOwnRoomAsItIsNow(t *testing.T) {
	t.Parallel()
	members := storetest.NewCluster(t, 1)
	writer, reader := members.Stores[0], members.Client()
	var all sync.WaitGroup
	for i := range 20 {
		all.Go(func() {
			id := fmt.Sprint("room", i)
			if _, err := reader.Get(t.Context(), id); !errors.Is(err, store.ErrNotFound) {
				t.Errorf("%s, before it was made: %v", id, err)
			}
			for range 10 {
				saved := put(t, writer, id, "", "")
				if r, err := reader.Get(t.Context(), id); err != nil || r.ID != id || r.Revision != saved.Revision {
					t.Errorf("%s at %d: got %s at %d, and %v", id, saved.Revision, r.ID, r.Revision, err)
				}
			}
		})
	}
	all.Wait()
}

func TestACrowdOfReadsMakesFewCallsAndNoneOutlastsIt(t *testing.T) {
	t.Parallel()
	members := storetest.NewCluster(t, 1)
	s := members.Client()
	put(t, s, "maths", "", "")
	members.Stop(0)
	const crowd = 2000
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	var all sync.WaitGroup
	for i := range crowd {
		all.Go(func() { _, _ = s.Get(ctx, fmt.Sprint(i)) })
	}
	for ctx.Err() == nil {
		if calls, _ := s.ReadsUnderWay(); calls > crowd/40 {
			t.Fatalf("%d calls are under way", calls)
		}
		time.Sleep(10 * time.Millisecond)
	}
	all.Wait()
	eventually(t, "the calls to end", func() bool { calls, waiting := s.ReadsUnderWay(); return calls+waiting == 0 })
}

func TestTheReadsOfASlowStoreGatherForLonger(t *testing.T) {
	t.Parallel()
	const latency = 2 * time.Second
	s := external(t, silent(t))
	s.SetLatency(latency)
	ctx, cancel := context.WithCancel(t.Context())
	var all sync.WaitGroup
	defer all.Wait()
	defer cancel()
	began := time.Now()
	for i := range 50 {
		all.Go(func() { _, _ = s.Get(ctx, fmt.Sprint(i)) })
		time.Sleep(10 * time.Millisecond)
	}
	// Two go at once, and then one in each quarter of the latency.
	if calls, _ := s.ReadsUnderWay(); calls > 2+int(4*time.Since(began)/latency) {
		t.Errorf("%d calls are under way after %v", calls, time.Since(began))
	}
}

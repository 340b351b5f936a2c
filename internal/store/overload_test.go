package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

const perWrite = 50 * time.Millisecond

// slowFront takes one write at a time and refuses none, not even one that was given up.
func slowFront(t *testing.T) *front {
	thread := make(chan struct{}, 1)
	return &front{beforeWrite: func(*pb.TxnRequest) error {
		select {
		case thread <- struct{}{}:
			time.Sleep(perWrite)
			<-thread
		case <-t.Context().Done():
		}
		return nil
	}}
}

func touch(t testing.TB, s *store.Store, i int) error {
	_, err := s.Upsert(t.Context(), fmt.Sprint("room", i), func(*room.Room) error { return nil })
	return err
}

// wantShareDone offers four times what a slowFront can take, and counts what is stored in the last 3 s.
func wantShareDone(t testing.TB, s *store.Store, lasting time.Duration) {
	const counted = 3 * time.Second
	var stored atomic.Int64
	var changes sync.WaitGroup
	offered := int(4 * lasting / perWrite)
	for i := range offered {
		changes.Go(func() {
			if touch(t, s, i) == nil && i >= offered-int(4*counted/perWrite) {
				stored.Add(1)
			}
		})
		time.Sleep(perWrite / 4)
	}
	changes.Wait()
	if t.Logf("%d of the last changes were stored, where there was time for %d", stored.Load(), counted/perWrite); stored.Load() < int64(counted/perWrite/2) {
		t.Fail()
	}
}

func TestAStoreThatRefusesNothingStillDoesItsShareUnderOverload(t *testing.T) {
	t.Parallel()
	wantShareDone(t, external(t, slowFront(t).serve(t, storetest.NewCluster(t, 1))), 6*time.Second)
}

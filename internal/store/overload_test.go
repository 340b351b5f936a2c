package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// The queue is before the member, as when that is too short of CPU to refuse, or is an external etcd.
func TestAStoreThatRefusesNothingStillDoesItsShareUnderOverload(t *testing.T) {
	t.Parallel()
	const perWrite, lasting = 50 * time.Millisecond, 6 * time.Second
	thread := make(chan struct{}, 1)
	f := &front{beforeWrite: func(*pb.TxnRequest) error {
		select {
		case thread <- struct{}{}:
			time.Sleep(perWrite)
			<-thread
		case <-t.Context().Done():
		}
		return nil
	}}
	s := external(t, f.serve(t, storetest.NewCluster(t, 1)))
	knownbug.Expect(t, "overload-collapses-store", func(t testing.TB) {
		var stored atomic.Int64
		var changes sync.WaitGroup
		const offered = int(4 * lasting / perWrite)
		for i := range offered {
			changes.Go(func() {
				if _, err := s.Upsert(t.Context(), fmt.Sprint("room", i), func(*room.Room) error { return nil }); err == nil && i >= offered/2 {
					stored.Add(1)
				}
			})
			time.Sleep(perWrite / 4)
		}
		if changes.Wait(); stored.Load() < int64(lasting/perWrite/4) {
			t.Errorf("%d changes of the second half were stored, where there was time for %d", stored.Load(), lasting/perWrite/2)
		}
	})
}

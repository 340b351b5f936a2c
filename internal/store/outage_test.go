package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func TestACrowdThatWaitsForAQuorumSendsNothingAndGoesOnAtTheFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{opened: time.Now()}
		s.warning.Do(func() {}) // it has no log
		s.endpoints = []*endpoint{{name: "a", conn: &grpc.ClientConn{}}, {name: "b", conn: &grpc.ClientConn{}}}
		var sent atomic.Int64
		var hasQuorum atomic.Bool
		call := func(ctx context.Context) error {
			_, err := hedged(ctx, s, func(context.Context, pb.KVClient) (none struct{}, _ error) {
				if sent.Add(1); !hasQuorum.Load() {
					return none, errors.New("no leader")
				}
				return none, nil
			})
			return err
		}
		var crowd sync.WaitGroup
		for range 200 {
			crowd.Go(func() {
				for call(t.Context()) != nil {
				}
			})
		}
		time.Sleep(2*CallTimeout + time.Second)
		before := sent.Load()
		if time.Sleep(time.Minute); sent.Load() > before || before == 0 {
			t.Errorf("the crowd sent %d calls in a minute of the outage, and %d before", sent.Load()-before, before)
		}
		hasQuorum.Store(true)
		back := time.Now()
		err := call(context.WithValue(t.Context(), scouting{}, true))
		if crowd.Wait(); err != nil || time.Since(back) > 0 {
			t.Errorf("the crowd was in %v after the probe: %v", time.Since(back), err)
		}
	})
}

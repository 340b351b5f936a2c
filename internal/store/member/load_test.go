package member

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// offerWrites sends writes for a while to one thread that applies 1,000 a second, and then one that cannot be refused.
func offerWrites(t *testing.T, perSecond int, lasting time.Duration) (applied, refused int64, lastTook time.Duration) {
	in, thread := newIntake(), make(chan struct{}, 1)
	var done, failed atomic.Int64
	apply := func(context.Context, any) (any, error) {
		thread <- struct{}{}
		time.Sleep(time.Millisecond)
		return <-thread, nil
	}
	var writes sync.WaitGroup
	refusable := metadata.NewIncomingContext(t.Context(), metadata.Pairs(RefusableHeader, "1"))
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(time.Second / time.Duration(perSecond)) {
		writes.Go(func() {
			if _, err := in.intercept(refusable, nil, nil, apply); errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
				failed.Add(1)
			} else {
				done.Add(1)
			}
		})
	}
	began := time.Now()
	must(in.intercept(t.Context(), nil, nil, apply))
	lastTook = time.Since(began)
	writes.Wait()
	return done.Load(), failed.Load(), lastTook
}

func TestAnExcessOfWritesIsRefusedAndDelaysNoTakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		applied, refused, took := offerWrites(t, 2000, 5*time.Second)
		if applied < 4900 || refused < 4000 || took > slowRead {
			t.Errorf("%d were applied and %d refused, and a takeover took %v", applied, refused, took)
		}
	})
}

func TestABurstOfWritesWaitsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if applied, refused, _ := offerWrites(t, 20_000, 40*time.Millisecond); applied != 800 {
			t.Errorf("%d were applied and %d refused", applied, refused)
		}
	})
}

package cluster

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsToAPeerAreFewOnlyWhileMostFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls throttle
		// second offers 1,000 calls, of which so many in four time out, and returns how many were made.
		second := func(failing int64) int64 {
			var made atomic.Int64
			var all sync.WaitGroup
			for range 1000 {
				all.Go(func() {
					_ = calls.do(func() error {
						if made.Add(1)%4 < failing {
							time.Sleep(200 * time.Millisecond)
							return context.DeadlineExceeded
						}
						time.Sleep(10 * time.Millisecond)
						return nil
					})
				})
				time.Sleep(time.Millisecond)
			}
			all.Wait()
			return made.Load()
		}
		if made := second(1); made != 1000 {
			t.Errorf("%d calls were made while a quarter failed", made)
		}
		if second(4); second(4) > 6 {
			t.Error("a peer that answers none goes on getting many calls")
		}
		if made := second(0); made < 950 {
			t.Errorf("%d calls were made once it answered again", made)
		}
	})
}

package line

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A join's read and its write then take 0.45 to 1.25 s each, however few rooms they have.
func TestDisksThatSyncInAFifthOfASecondLetInAHundredASecond(t *testing.T) {
	const perSecond, seconds = 100, 20
	var admitted atomic.Int64
	var inTime int64
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		l := New(func(parties []*Party[int]) Outcome {
			time.Sleep(450*time.Millisecond + time.Duration(calls.Add(1)%5)*200*time.Millisecond)
			if parties[0].Reads {
				for _, p := range parties {
					p.Next(First)
				}
				return Read
			}
			for _, p := range parties {
				p.Done()
			}
			admitted.Add(int64(len(parties)))
			return Wrote
		})
		var all sync.WaitGroup
		for i := range seconds * perSecond {
			all.Go(func() { _ = l.Wait(t.Context(), fmt.Sprint(i), Unread, i) })
			time.Sleep(time.Second / perSecond)
		}
		inTime = admitted.Load()
		all.Wait()
	})
	if inTime < (seconds-5)*perSecond {
		t.Errorf("%d a second got in", inTime/seconds)
	}
}

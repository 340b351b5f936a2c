package line

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
)

// A join's read and write then take 0.9 to 2.5 s, however few rooms they have.
func TestDisksThatSyncInAFifthOfASecondLetInAHundredASecond(t *testing.T) {
	const perSecond, seconds = 100, 20
	var admitted atomic.Int64
	var inTime int64
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		l := New(func(parties []*Party[int]) (answered bool) {
			time.Sleep(900*time.Millisecond + time.Duration(calls.Add(1)%5)*400*time.Millisecond)
			for _, p := range parties {
				p.Done()
			}
			admitted.Add(int64(len(parties)))
			return true
		})
		var all sync.WaitGroup
		for i := range seconds * perSecond {
			all.Go(func() { _ = l.Wait(t.Context(), fmt.Sprint(i), First, i) })
			time.Sleep(time.Second / perSecond)
		}
		inTime = admitted.Load()
		all.Wait()
	})
	knownbug.Expect(t, "slow-disks-shut-the-line", func(t testing.TB) {
		if inTime < (seconds-5)*perSecond {
			t.Errorf("%d a second got in", inTime/seconds)
		}
	})
}

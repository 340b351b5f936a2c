package latest

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABlockedReadGivesTheLastResultAndItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		values := make(chan int, 1)
		values <- 1
		r := New(time.Second, func() int { return <-values })
		expect := func(want int, wantAge time.Duration) {
			t.Helper()
			if got, age := r.Get(); got != want || age != wantAge {
				t.Errorf("got %d, aged %v, and not %d, aged %v", got, age, want, wantAge)
			}
		}
		values <- 2
		expect(2, 0)
		expect(2, time.Second)
		expect(2, 2*time.Second)
		values <- 3 // for the one read that still waits
		synctest.Wait()
		expect(3, time.Second)
		close(values)
	})
}

package transport

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunningHandshakeGoesBeforeACrowdOfNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := NewWorkers(1)
		var order []string
		step := func(name string) func() {
			return func() {
				order = append(order, name)
				time.Sleep(time.Millisecond)
			}
		}
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() { _ = workers.begin(t.Context(), step("new")) })
		}
		synctest.Wait()
		workers.do(step("running"))
		all.Wait()
		if waited := slices.Index(order, "running"); waited > 2 || len(order) != 101 {
			t.Errorf("it waited for %d new ones, and %d steps ran", waited, len(order))
		}
	})
}

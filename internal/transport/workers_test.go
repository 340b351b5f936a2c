package transport

import (
	"context"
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
		step := func(name string, wait func(context.Context) (func(), error)) {
			giveBack, _ := wait(t.Context())
			order = append(order, name)
			time.Sleep(time.Millisecond)
			giveBack()
		}
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() { step("new", workers.begin) })
		}
		synctest.Wait()
		step("running", workers.lend)
		all.Wait()
		if waited := slices.Index(order, "running"); waited > 2 || len(order) != 101 {
			t.Errorf("it waited for %d new ones, and %d steps ran", waited, len(order))
		}
	})
}

func TestAStepThatNeverEndsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers, began := NewWorkers(1), time.Now()
		late, _ := workers.begin(t.Context())
		if _, err := workers.begin(t.Context()); err != nil || time.Since(began) != lentFor {
			t.Errorf("the next began after %v: %v", time.Since(began), err)
		}
		if late(); len(workers.busy) != 1 {
			t.Error("the late step gave back the next one's worker")
		}
	})
}

func TestWorkersAreStalledOnlyWhileNoHandshakeBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := NewWorkers(1)
		workers.busy <- struct{}{}
		if time.Sleep(time.Hour); workers.Stalled() != 0 {
			t.Error("it is stalled with nobody waiting")
		}
		for range 100 {
			go workers.begin(t.Context()) //nolint:errcheck // each keeps its worker
		}
		if time.Sleep(time.Minute); workers.Stalled() != time.Minute {
			t.Errorf("stalled for %v, want a minute", workers.Stalled())
		}
		<-workers.busy
		if time.Sleep(50 * lentFor); workers.Stalled() > lentFor {
			t.Errorf("a line that moves is stalled for %v", workers.Stalled())
		}
	})
}

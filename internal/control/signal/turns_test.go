package signal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJoinWaitsForATurnAndIsRefusedIfNoneComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, began := turns{taken: make(chan struct{}, 1)}, time.Now()
		first, _ := one.take(briefly(t))
		time.AfterFunc(time.Second, first.end)
		if _, ok := one.take(briefly(t)); !ok || time.Since(began) != time.Second {
			t.Fatalf("the second join's turn came after %v: %v", time.Since(began), ok)
		}
		first.end() // again, which must not end the second's turn
		if _, ok := one.take(briefly(t)); ok {
			t.Error("a third join got in beside the second")
		}
		if _, ok := one.take(briefly(t)); !ok || time.Since(began) != time.Second+turnLasts {
			t.Errorf("a join that never finished held its turn until %v", time.Since(began))
		}
	})
}

func TestAJoinThatWaitsForItsClientKeepsItsTurnOnlyInACrowd(t *testing.T) {
	for _, crowdFor := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			one := turns{make(chan struct{}, 1), func() bool { return time.Since(began) <= crowdFor }}
			idle, _ := one.take(briefly(t))
			idle.awaitClient()
			if _, ok := one.take(briefly(t)); !ok || time.Since(began) != crowdFor+reviewTurnEvery {
				t.Errorf("with a crowd for %v, the next turn came after %v: %v", crowdFor, time.Since(began), ok)
			}
		})
	}
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	t.Cleanup(cancel)
	return ctx
}

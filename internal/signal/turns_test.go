package signal

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAJoinWaitsForATurnAndIsRefusedIfNoneComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one, began := make(turns, 1), time.Now()
		done, _ := one.take()
		time.AfterFunc(time.Second, done)
		if _, ok := one.take(); !ok || time.Since(began) != time.Second {
			t.Fatalf("the second join's turn came after %v: %v", time.Since(began), ok)
		}
		done() // again, which must not end the second's turn
		if _, ok := one.take(); ok {
			t.Error("a third join got in beside the second")
		}
		if _, ok := one.take(); !ok || time.Since(began) != time.Second+turnLasts {
			t.Errorf("a join that never finished held its turn until %v", time.Since(began))
		}
	})
}

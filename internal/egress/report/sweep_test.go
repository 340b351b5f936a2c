package report

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneReportThatTheArchiveRefusesCountsUntilItIsThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		down.Store(true)
		r := startInZones(t, flaky{directory(t), &down}, nil, "")[0]
		r.teach(10 * time.Second)
		for _, stillDown := range []bool{true, true, false} {
			down.Store(stillDown)
			before := r.failed.Load()
			time.Sleep(2 * time.Minute) // ReportsNotKept needs over two
			if failed := r.failed.Load() - before; (failed > 2) != stillDown {
				t.Errorf("down: %t, and %d writes failed", stillDown, failed)
			}
		}
	})
}

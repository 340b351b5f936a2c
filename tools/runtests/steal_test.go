package main

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestNoJobStartsBesideAnotherWhileTheHostStarvesThem(t *testing.T) {
	for name, c := range map[string]struct {
		share          float64
		burst, running time.Duration
		waits          time.Duration
	}{
		"a host that takes a little":   {0.3, time.Hour, time.Hour, 0},
		"until the burst ends":         {0.7, 90 * time.Second, time.Hour, 90 * time.Second},
		"until it is the only one":     {0.7, time.Hour, time.Minute, time.Minute},
		"not until CI's time runs out": {0.7, time.Hour, time.Hour, gateLife},
	} {
		synctest.Test(t, func(t *testing.T) {
			var g gate
			began := time.Now()
			go g.watch(t.Context(), func() cpuTime {
				stolen := c.share * min(time.Since(began), c.burst).Seconds()
				return cpuTime{time.Since(began).Seconds() - stolen, stolen}
			})
			g.enter()
			defer time.AfterFunc(c.running, g.leave).Stop()
			time.Sleep(stealWindow + time.Millisecond)
			g.enter()
			if took := time.Since(began); took < c.waits || took > c.waits+2*stealWindow {
				t.Errorf("%s: the second job started after %v, want %v", name, took, c.waits)
			}
		})
	}
}

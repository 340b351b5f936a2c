package main

import (
	"context"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheGateIsShutWhileTheHostIsBusyForAsLongAsItHasPatience(t *testing.T) {
	const patience, run = 30 * time.Minute, 2 * time.Hour
	for name, c := range map[string]struct {
		share        float64
		burst, every time.Duration
		shut         time.Duration
	}{
		"a host that takes a little": {0.3, run, run, 0},
		"one burst":                  {0.7, 90 * time.Second, run, 90 * time.Second},
		"bursts far into the run":    {0.7, time.Minute, 10 * time.Minute, 12 * time.Minute},
		"a host that is always busy": {0.7, run, run, patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			var g gate
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			began := time.Now()
			go g.watch(ctx, patience, func() cpuTime {
				age := time.Since(began)
				stolen := c.share * (float64(age/c.every)*c.burst.Seconds() + min(age%c.every, c.burst).Seconds())
				return cpuTime{age.Seconds() - stolen, stolen}
			})
			var shut time.Duration
			for time.Sleep(time.Millisecond); time.Since(began) < run; time.Sleep(time.Second) {
				if g.shut.Load() {
					shut += time.Second
				}
			}
			if shut != c.shut {
				t.Errorf("%s: it was shut for %v, want %v", name, shut, c.shut)
			}
		})
	}
}

func TestOnlyAJobInRealTimeWaitsAtTheGate(t *testing.T) {
	dir, host := t.TempDir(), &machine{read: readCPUTime}
	host.shut.Store(true)
	runAll([]job{newJob("make cross", dir, "true")}, [][]int{allCores(t)}, host, io.Discard)
	time.AfterFunc(200*time.Millisecond, func() {
		if err := os.WriteFile(dir+"/calm", nil, 0o600); err != nil {
			t.Error(err)
		}
		host.shut.Store(false)
	})
	if failed := runAll([]job{newJob("go client", dir, "test", "-e", "calm")}, [][]int{allCores(t)}, host, io.Discard); len(failed) > 0 {
		t.Error("it started on a busy host")
	}
}

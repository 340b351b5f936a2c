package main

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// A gate starts no job that runs in real time while a virtual machine's host is short of CPU.
type gate struct {
	shut atomic.Bool
}

// watch keeps the gate informed until ctx ends. Once that has been shut for patience in all, it stays open.
func (g *gate) watch(ctx context.Context, patience time.Duration, read func() cpuTime) {
	defer g.shut.Store(false)
	watchSteal(ctx, read, func(share float64) {
		if share > starvedShare {
			patience -= stealWindow
		}
		g.shut.Store(share > starvedShare && patience >= 0)
	})
}

// await keeps its core busy meanwhile, since a host steals nothing from an idle one and would seem calm.
func (g *gate) await() {
	for g.shut.Load() {
		runtime.Gosched()
	}
}

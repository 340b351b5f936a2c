package shard

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// leanPercent is the collector's headroom on a plain relay. Much of its heap is packet
	// history, which costs nothing to scan, and the packet path makes no garbage.
	leanPercent = 25
	// amplePercent is Go's default. A relay that is busy with joins and API calls needs it: that
	// heap is full of pointers, and every call leaves garbage.
	amplePercent = 100
	// scanBudget, in bytes a second, is about a twentieth of a core.
	scanBudget = 25 << 20
	// leastHeadroom holds what a small relay allocates as it takes a dead neighbour's lessons over. A collection takes a
	// tenth of a second of its only core, and several in a row would come just when it has none to spare.
	leastHeadroom = 64 << 20
	// mostPercent bounds that for a nearly empty heap, which is also cheap to collect.
	mostPercent = 300
)

// paceCollector gives the collector as little headroom as keeps it within scanBudget.
func (e *Engine) paceCollector() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before uint64
	for percent := leanPercent; ; time.Sleep(time.Second) {
		metrics.Read(samples)
		allocated, scanned, live := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		var history uint64
		for _, s := range e.shards {
			history += s.shared.historyBytes.Load()
		}
		if next := gcPercent(allocated-before, scanned, history, live); next != percent || before == 0 {
			percent = next
			debug.SetGCPercent(percent) // it stops the world for a moment
		}
		before = allocated
	}
}

// gcPercent is the headroom for a heap that allocates so many bytes a second, and of
// whose live bytes each collection scans some. Where much of it is history, more
// headroom would take hundreds of megabytes to ease a rush of joins for some seconds.
func gcPercent(perSecond, scanned, history, live uint64) int {
	percentFor := func(bytes float64, most int) int { return int(min(100*bytes/float64(max(live, 1)), float64(most))) }
	percent := percentFor(leastHeadroom, mostPercent)
	if history <= live/6 {
		percent = max(percent, percentFor(float64(perSecond)*float64(scanned)/scanBudget, amplePercent))
	}
	return max(percent/leanPercent, 1) * leanPercent
}

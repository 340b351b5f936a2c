package shard

import "github.com/brightbay/brightrelay/internal/platform/gctune"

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
	gctune.Pace(func(heap gctune.Heap) int {
		var history uint64
		for _, s := range e.shards {
			history += s.shared.historyBytes.Load()
		}
		return gcPercent(heap.Allocated, heap.Scanned, history, heap.Live)
	})
}

// gcPercent is the headroom for a heap that allocates so many bytes a second, and of
// whose live bytes each collection scans some. Where much of it is history, more
// headroom would take hundreds of megabytes to ease a rush of joins for some seconds.
func gcPercent(perSecond, scanned, history, live uint64) int {
	heap := gctune.Heap{Allocated: perSecond, Scanned: scanned, Live: live}
	percent := heap.Percent(leastHeadroom, mostPercent)
	if history <= live/6 {
		percent = max(percent, heap.Percent(heap.Needs(scanBudget), amplePercent))
	}
	return max(percent/leanPercent, 1) * leanPercent
}

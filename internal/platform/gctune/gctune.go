// Package gctune sets the headroom of Go's garbage collector by what the process is doing.
package gctune

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Heap is measured in bytes.
type Heap struct {
	// Allocated is of the last second. Scanned is the part of Live that each collection must read.
	Allocated, Scanned, Live uint64
}

// Percent returns a headroom as a share of the live heap.
func (h Heap) Percent(bytes float64, most int) int {
	return int(min(100*bytes/float64(max(h.Live, 1)), float64(most)))
}

// Needs returns the headroom at which collections scan so many bytes a second.
func (h Heap) Needs(budget float64) (bytes float64) {
	return float64(h.Allocated) * float64(h.Scanned) / budget
}

// Pace follows a policy for good, unless GOGC is set.
func Pace(policy func(Heap) (percent int)) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var before uint64
	for percent := 0; ; time.Sleep(time.Second) {
		metrics.Read(samples)
		allocated := samples[0].Value.Uint64()
		if next := policy(Heap{allocated - before, samples[1].Value.Uint64(), samples[2].Value.Uint64()}); next != percent {
			percent = next
			debug.SetGCPercent(percent) // it stops the world for a moment
		}
		before = allocated
	}
}

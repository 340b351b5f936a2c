package shard

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"
)

// gcPercent is the collector's headroom, where Go's default is 100. Most of the
// heap is packet history, which costs nothing to scan, and the packet path makes
// no garbage, so collecting sooner costs little.
const gcPercent = 25

var (
	// cores is how many the process may use, whatever TuneRuntime does later.
	cores = runtime.GOMAXPROCS(0)
	// tuned says that each shard can have a P to itself.
	tuned bool
)

// TuneRuntime sets Go's runtime up for a process whose main work is one Engine
// with that Config.Shards. Call it before Start.
func TuneRuntime(shards int) {
	// A busy shard hardly ever gives up its P, so signalling and handshakes need
	// others. The collector takes a quarter of all Ps, and must fit in these too.
	shards = cmp.Or(shards, cores)
	runtime.GOMAXPROCS(max(cores, shards+max(2, shards/2)))
	tuned = true
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

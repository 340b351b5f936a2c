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

// cores is how many the process may use, whatever TuneRuntime does later.
var cores = runtime.GOMAXPROCS(0)

// TuneRuntime sets Go's runtime up for a process whose main work is an Engine with
// that Config.Shards.
func TuneRuntime(shards int) {
	// A busy shard hardly ever gives up its P. Without others, signalling and
	// handshakes starve as the shards fill, and a shard waits for them in turn.
	runtime.GOMAXPROCS(cores + cmp.Or(shards, cores))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

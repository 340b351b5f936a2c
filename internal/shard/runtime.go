package shard

import (
	"cmp"
	"runtime"
)

var (
	// cores is how many the process may use, whatever TuneRuntime does later.
	cores = runtime.GOMAXPROCS(0)
	// tuned says that each shard can have a P to itself.
	tuned bool
)

// Cores is how many processors the process may use.
func Cores() int { return cores }

// TuneRuntime sets Go's runtime up for a process whose main work is one Engine
// with that Config.Shards. Call it before Start.
func TuneRuntime(shards int) {
	// A busy shard hardly ever gives up its P, so signalling and handshakes need
	// others. The collector takes a quarter of all Ps, and must fit in these too.
	shards = cmp.Or(shards, cores)
	runtime.GOMAXPROCS(max(cores, shards+max(2, shards/2)))
	tuned = true
}

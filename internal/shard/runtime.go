package shard

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/capacity"
)

var (
	// cores is how many the process may use, whatever TuneRuntime does later.
	cores = min(float64(runtime.GOMAXPROCS(0)), float64(runtime.NumCPU()), capacity.Quota(os.DirFS("/")))
	// tuned says that each shard can have a P to itself.
	tuned bool
)

// Cores is how many processors the process may use, rounded up.
func Cores() int { return int(math.Ceil(cores)) }

// TuneRuntime sets Go's runtime up for a process whose main work is one Engine
// with that Config.Shards. Call it before Start.
func TuneRuntime(shards int) {
	// A busy shard hardly ever gives up its P, so signalling and handshakes need
	// others. The collector takes a quarter of all Ps, and must fit in these too.
	shards = cmp.Or(shards, Cores())
	runtime.GOMAXPROCS(max(Cores(), shards+max(2, shards/2)))
	tuned = true
}

// threadCPU is the processor time that the calling thread has used.
func threadCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}

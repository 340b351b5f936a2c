package shard

import (
	"cmp"
	"math"
	"os"
	"runtime"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/platform/priority"
)

var (
	// cores is how many the process may use, whatever TuneRuntime does later.
	cores = min(float64(runtime.GOMAXPROCS(0)), float64(runtime.NumCPU()), capacity.Quota(os.DirFS("/")))
	// tuned says that each shard can have a P to itself, which spares it the scheduler, and that the Engine paces the
	// collector unless GOGC is set. It also opens the deadline filter, and gives up its capabilities.
	// These affect the whole process, so only `serve` asks: journal/shards-and-the-runtime.md.
	tuned bool
)

// Cores is how many processors the process may use, rounded up.
func Cores() int { return int(math.Ceil(cores)) }

// TuneRuntime sets Go's runtime up for a process whose main work is one Engine
// with that Config.Shards. Call it before Start.
func TuneRuntime(shards int) {
	// A busy shard hardly ever gives up its P, so signalling and handshakes need
	// others. The collector takes a quarter of all Ps, and must fit in these too. One more is for the reader of the devices' queues.
	shards = cmp.Or(shards, Cores())
	runtime.GOMAXPROCS(max(Cores(), shards+max(2, shards/2)) + 1)
	tuned = true
	priority.Enable()
}

// raisePriority puts the calling shard's thread first, or says once why it cannot.
func (e *Engine) raisePriority() {
	if _, err := priority.Raise(priority.Media); err != nil {
		e.priorityRefused.Do(func() {
			e.log.Info("the shards run at normal priority, so a crowd of joins can delay media",
				"err", err, "fix", "LimitNICE=-10 for systemd, or --ulimit nice=30 for Docker")
		})
	}
}

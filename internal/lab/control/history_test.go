package control

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/brightbay/brightrelay/internal/control/api"
)

var (
	duration = flag.Duration("duration", 0, "how long to make faults (default: each kind once), or joins in BenchmarkStore")
	seed     = flag.Uint64("seed", rand.Uint64(), "the seed of the faults and calls; the default is a new one")
	size     = flag.Int("nodes", 3, "the size of the cluster")
)

const callers, removers = 12, 2

func seeded(stream int) *rand.Rand { return rand.New(rand.NewPCG(*seed, uint64(stream))) }

func TestCallsUnderFaultsAreLinearizableAndRemovalsHold(t *testing.T) {
	t.Parallel()
	t.Logf("-seed %d", *seed)
	target := startTarget(t, *size)
	w := newWorkload(target)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for i := range callers {
		running.Go(func() { w.run(ctx, seeded(i)) })
	}
	var removals atomic.Int64
	for range removers {
		running.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				removeInMidCall(t, target, fmt.Sprint(w.prefix, "call-", removals.Add(1)))
			}
		})
	}

	if target.local == nil {
		time.Sleep(*duration)
	} else {
		makeFaults(t, &nemesis{cluster: target.local, random: seeded(callers)})
	}
	stop()
	running.Wait()
	w.check(t)
	t.Logf("%d rooms; calls: %v; removals in mid-call: %d", len(w.rooms), w.outcomes, removals.Load())
}

func makeFaults(t *testing.T, n *nemesis) {
	for _, node := range n.cluster.Nodes {
		must(t, node.SaveDisk())
	}
	kinds, made := slices.Sorted(maps.Keys(faults)), 0
	for began := time.Now(); made == 0 || time.Since(began) < *duration && !t.Failed(); made += len(kinds) {
		for _, i := range n.random.Perm(len(kinds)) {
			if err := n.strike(t.Context(), kinds[i]); err != nil {
				t.Fatalf("%s: %v", kinds[i], err)
			}
		}
	}
	t.Logf("%d faults", made)
}

func removeInMidCall(t *testing.T, target *target, id string) {
	c, err := startCall(t.Context(), target, id)
	defer c.end()
	if err == nil {
		time.Sleep(rand.N(time.Second)) // so that faults also fall between the join and the removal
		err = c.removePupil(t.Context())
	}
	if err != nil {
		t.Error(err)
	}
}

// check reads every room once more, which shows a write that was lost long after
// it was acknowledged, and judges each room's history.
func (w *workload) check(t *testing.T) {
	for _, room := range w.rooms {
		err := w.target.insist(t.Context(), func(ctx context.Context, node *api.Client) error {
			return w.call(ctx, node, room, input{verb: getRoom})
		})
		if err != nil && api.CodeOf(err) != api.CodeNotFound {
			t.Fatalf("%s cannot be read after the faults: %v", room.id, err)
		}
		if result, info := porcupine.CheckOperationsVerbose(roomModel, room.operations, 5*patience); result != porcupine.Ok {
			page := filepath.Join(t.ArtifactDir(), room.id+".html")
			must(t, porcupine.VisualizePath(roomModel, info, page))
			t.Errorf("%s: %s; -artifacts keeps %s", room.id, result, page)
			for _, op := range room.operations {
				t.Log(time.Duration(op.Call), time.Duration(op.Return), op.Input, op.Output)
			}
		}
	}
	for _, err := range w.odd {
		t.Error(err)
	}
	if w.outcomes[succeeded] < callsPerRoom {
		t.Errorf("too few calls succeeded to judge: %v", w.outcomes)
	}
}

package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/brightbay/brightrelay/internal/control/api"
)

// profile saves a relay's CPU profile of nearly all the measured time, and then its heap's.
func (r *run) profile(ctx context.Context, node *api.Client, index int) {
	ctx, cancel := context.WithTimeout(ctx, r.scenario.Duration)
	defer cancel()
	seconds := max(1, int(r.scenario.Duration.Seconds())-2)
	for _, kind := range []struct{ name, path string }{{"cpu", fmt.Sprint("profile?seconds=", seconds)}, {"heap", "heap"}} {
		data, err := get(ctx, node, "/debug/pprof/"+kind.path)
		if err == nil {
			err = r.saveProfile(fmt.Sprintf("n%d-%s", index, kind.name), data)
		}
		if err != nil {
			r.log.note("Relay %d has no %s profile: %v", index, kind.name, err)
		}
	}
}

// profileSelf profiles the load generator's CPU until stop, which adds its heap.
func (r *run) profileSelf() (stop func()) {
	if r.options.ProfileDir == "" {
		return func() {}
	}
	var cpu, heap bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	return func() {
		pprof.StopCPUProfile()
		err = errors.Join(err, pprof.WriteHeapProfile(&heap), r.saveProfile("bench-cpu", cpu.Bytes()), r.saveProfile("bench-heap", heap.Bytes()))
		if err != nil {
			r.log.note("The load generator has no profile: %v", err)
		}
	}
}

func (r *run) saveProfile(name string, data []byte) error {
	return os.WriteFile(filepath.Join(r.options.ProfileDir, name+".pprof"), data, 0o644)
}

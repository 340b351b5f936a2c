// Package stalls lets a test in real time tell the machine's delays from the product's.
package stalls

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/client"
)

// Least is far more than a sleeping thread waits for a busy core. The product must bear anything shorter.
const Least = 80 * time.Millisecond

type span struct{ from, to time.Duration }

// Record says when the test's process, or one of its cores, stood still.
type Record struct {
	mu    sync.Mutex
	spans []span
}

// Watch goes on until the test ends.
func Watch(t *testing.T) *Record {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	s := &Record{}
	var watching sync.WaitGroup
	for core := 0; cores.Count() > 0; core++ {
		if cores.IsSet(core) {
			cores.Clear(core)
			watching.Go(func() { s.watch(t, core) })
		}
	}
	t.Cleanup(watching.Wait)
	return s
}

func (s *Record) watch(t *testing.T, core int) {
	runtime.LockOSThread() // never unlocked, so the pinned thread ends with the goroutine
	var only unix.CPUSet
	only.Set(core)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		t.Error(err)
	}
	const nap = 20 * time.Millisecond
	for last := client.Now(); t.Context().Err() == nil; {
		time.Sleep(nap)
		now := client.Now()
		if now-last > nap+Least {
			s.mu.Lock()
			s.spans = append(s.spans, span{last, now})
			s.mu.Unlock()
		}
		last = now
	}
}

// Between reports whether there was a stall between two times of client.Now.
func (s *Record) Between(from, to time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.spans, func(stall span) bool { return to > stall.from && from < stall.to })
}

package school

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/client"
)

const (
	// leastStall is far more than a sleeping thread waits for a busy core. The product must bear anything shorter.
	leastStall = 80 * time.Millisecond
	// aftermath is how long the burst that follows a stall disturbs the link.
	aftermath = 2 * time.Second
)

// span is in the time of client.Now.
type span struct{ from, to time.Duration }

// stalls records when the test's process, or one of its cores, stood still. The students, the tutors and the link then do too.
type stalls struct {
	mu    sync.Mutex
	spans []span
}

func watchStalls(t *testing.T) *stalls {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	s := &stalls{}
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

func (s *stalls) watch(t *testing.T, core int) {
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
		if now-last > nap+leastStall {
			s.mu.Lock()
			s.spans = append(s.spans, span{last, now})
			s.mu.Unlock()
		}
		last = now
	}
}

// disturbed reports whether a stall can have delayed or dropped what was sent in a span.
func (s *stalls) disturbed(sent span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.spans, func(stall span) bool { return sent.to+lateAfter > stall.from && sent.from < stall.to+aftermath })
}

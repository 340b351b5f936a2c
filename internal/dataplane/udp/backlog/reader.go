//go:build linux

package backlog

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// lingers is how long the reader waits for the next request before its goroutine ends. It spans a few ticks.
const lingers = 30 * time.Millisecond

// reader takes readings for senders, which must never wait for the kernel's lock themselves. A busy relay asks
// a thousand times a second, so both sides sleep in the kernel and keep their Ps: journal/queue-readings.md.
type reader struct {
	read      func(device uint32)
	afterRead func() // nobody waits for this

	asked, answered counter
	running         sync.WaitGroup

	mu              sync.Mutex
	device          uint32 // of the last request
	serving, closed bool
}

// ask starts a reading unless one is under way, and returns that one's number.
func (r *reader) ask(device uint32) (number uint32) {
	r.mu.Lock()
	if number = r.asked.Load(); r.closed || number != r.answered.Load() {
		r.mu.Unlock()
		return number
	}
	r.device, number = device, r.asked.Add(1)
	serving := r.serving
	if r.serving = true; !serving {
		r.running.Go(r.serve)
	}
	if r.mu.Unlock(); serving {
		r.asked.wake()
	}
	return number
}

// await returns once that reading has ended, or after a time.
func (r *reader) await(number uint32, longest time.Duration) {
	r.answered.sleepWhile(number-1, longest)
}

func (r *reader) serve() {
	stack.Grow()
	for device, ok := r.next(); ok; device, ok = r.next() {
		r.read(device)
		number := r.answered.Add(1)
		r.answered.wake()
		r.afterRead()
		r.asked.sleepWhile(number, lingers)
	}
}

func (r *reader) next() (device uint32, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.serving = r.asked.Load() != r.answered.Load()
	return r.device, r.serving
}

func (r *reader) close() {
	r.mu.Lock()
	r.closed = true
	r.mu.Unlock()
	r.running.Wait()
}

// counter is a futex.
type counter struct{ atomic.Uint32 }

const futexWait, futexWake, futexPrivate = 0, 1, 128

// sleepWhile is hidden from Go's scheduler. The runtime's preemption signal interrupts it, so it cannot hold up a collection.
func (c *counter) sleepWhile(value uint32, longest time.Duration) {
	for start, left := time.Now(), longest; left > 0 && c.Load() == value; left = longest - time.Since(start) {
		spec := unix.NsecToTimespec(int64(left))
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(c)), futexWait|futexPrivate, uintptr(value), uintptr(unsafe.Pointer(&spec)), 0, 0)
	}
}

func (c *counter) wake() {
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(c)), futexWake|futexPrivate, math.MaxInt32)
}

package transport

import (
	"context"
	"sync"
	"time"
)

// stepLasts is how long a step may hold a worker. One takes about a millisecond, but
// pion's calls wait for its own goroutines, and one that hangs must not stop all the others.
const stepLasts = 500 * time.Millisecond

// Workers bounds how many handshakes compute at once, and finishes those that
// have begun before it begins many more. If all shared the time evenly, a crowd
// would make each wait past its retransmission timer, and none would ever finish.
type Workers struct {
	busy chan struct{}
	// door lets only one new handshake queue for each worker.
	door chan struct{}
}

// NewWorkers returns so many workers, and at least one.
func NewWorkers(count int) *Workers {
	count = max(1, count)
	return &Workers{busy: make(chan struct{}, count), door: make(chan struct{}, count)}
}

// begin does a handshake's first step, unless ctx ends before its turn.
func (w *Workers) begin(ctx context.Context, step func()) error {
	select {
	case w.door <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	w.busy <- struct{}{}
	hold(step, func() { <-w.busy; <-w.door })
	return nil
}

func (w *Workers) do(step func()) {
	w.busy <- struct{}{}
	hold(step, func() { <-w.busy })
}

// hold runs a step, and calls release when it ends or has had its time.
func hold(step, release func()) {
	release = sync.OnceFunc(release)
	defer release()
	defer time.AfterFunc(stepLasts, release).Stop()
	step()
}

package transport

import (
	"context"
	"sync"
	"time"
)

// lentFor is many times what a step of a handshake computes.
const lentFor = 100 * time.Millisecond

// Workers bounds how many handshakes compute at once, and finishes those that
// have begun before it begins many more. If all shared the time evenly, a crowd
// would make each wait past its retransmission timer, and none would ever finish.
type Workers struct {
	busy chan struct{}
	// door lets only one new handshake queue for each worker.
	door chan struct{}

	mu      sync.Mutex
	waiting int       // handshakes that have yet to begin
	movedAt time.Time // when one last began, or the first of them came
}

// NewWorkers returns so many workers, and at least one.
func NewWorkers(count int) *Workers {
	count = max(1, count)
	return &Workers{busy: make(chan struct{}, count), door: make(chan struct{}, count)}
}

// Stalled is how long handshakes have waited with none beginning.
func (w *Workers) Stalled() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting == 0 {
		return 0
	}
	return time.Since(w.movedAt)
}

// begin is lend for a handshake's first step.
func (w *Workers) begin(ctx context.Context) (giveBack func(), err error) {
	w.note(1, false)
	defer func() { w.note(-1, err == nil) }()
	select {
	case w.door <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-w.door }()
	return w.lend(ctx)
}

func (w *Workers) note(change int, began bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began || w.waiting == 0 {
		w.movedAt = time.Now()
	}
	w.waiting += change
}

// lend waits for a worker. It is taken back after lentFor, so a step that never ends holds up no other.
func (w *Workers) lend(ctx context.Context) (giveBack func(), err error) {
	select {
	case w.busy <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { <-w.busy })
	overdue := time.AfterFunc(lentFor, free)
	return func() {
		overdue.Stop()
		free()
	}, nil
}

package transport

import "context"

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
	defer func() { <-w.door }()
	w.do(step)
	return nil
}

func (w *Workers) do(step func()) {
	w.busy <- struct{}{}
	defer func() { <-w.busy }()
	step()
}

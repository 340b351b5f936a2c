package member

import (
	"sync"
	"time"
)

const (
	// queuePause lets work gather, since waking a thread costs the applying one more than most items do.
	queuePause = time.Millisecond
	// maxQueued is about a second of a rush. Whoever adds more does the work.
	maxQueued = 1 << 15
)

// workQueue takes work off the thread that applies writes, and keeps its order.
type workQueue[T any] struct {
	do      func(T)
	working sync.Mutex

	mu        sync.Mutex
	items     []T
	hasWorker bool
}

func (q *workQueue[T]) add(item T) {
	q.mu.Lock()
	q.items = append(q.items, item)
	isFull := len(q.items) > maxQueued
	if !q.hasWorker {
		q.hasWorker = true
		go q.work()
	}
	q.mu.Unlock()
	if isFull {
		q.flush()
	}
}

func (q *workQueue[T]) work() {
	for more := true; more; {
		q.flush()
		time.Sleep(queuePause)
		q.mu.Lock()
		more = len(q.items) > 0
		q.hasWorker = more
		q.mu.Unlock()
	}
}

// flush returns once all that was added before is done.
func (q *workQueue[T]) flush() {
	q.working.Lock()
	defer q.working.Unlock()
	q.mu.Lock()
	items := q.items
	q.items = nil
	q.mu.Unlock()
	for _, item := range items {
		q.do(item)
	}
}

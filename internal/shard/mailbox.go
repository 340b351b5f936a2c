package shard

import (
	"sync"
	"sync/atomic"
)

// mailbox carries work to one goroutine. Posting never waits for that goroutine,
// and an empty mailbox costs it one atomic read.
type mailbox struct {
	wake    func()
	pending atomic.Bool

	mu     sync.Mutex
	work   []func()
	closed bool
}

// post queues work, unless the mailbox is closed.
func (m *mailbox) post(work func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return false
	}
	m.work = append(m.work, work)
	if !m.pending.Swap(true) {
		m.wake()
	}
	return true
}

// run does what has been posted, in order.
func (m *mailbox) run() {
	if !m.pending.Load() {
		return
	}
	m.mu.Lock()
	queued := m.work
	m.work = nil
	m.pending.Store(false)
	m.mu.Unlock()
	for _, work := range queued {
		work()
	}
}

// close refuses further work. What was accepted still needs a run.
func (m *mailbox) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
}

// Package mailbox carries work from any goroutine to the one that owns some state.
package mailbox

import (
	"sync"
	"sync/atomic"
)

// Mailbox is a queue of work. Posting never waits for the goroutine that runs
// it, and an empty Mailbox costs that goroutine one atomic read.
type Mailbox struct {
	// Wake, if set, is called when there is work again. It must not block or post.
	Wake    func()
	pending atomic.Bool

	mu     sync.Mutex
	work   []func()
	closed bool
}

// Ring returns a Wake that leaves one signal in a channel with room for it.
func Ring(bell chan<- struct{}) func() {
	return func() {
		select {
		case bell <- struct{}{}:
		default:
		}
	}
}

// Post queues work, unless the mailbox is closed.
func (m *Mailbox) Post(work func()) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return false
	}
	m.work = append(m.work, work)
	if !m.pending.Swap(true) && m.Wake != nil {
		m.Wake()
	}
	return true
}

// Call is Post, and waits until the work is done.
func (m *Mailbox) Call(work func()) {
	done := make(chan struct{})
	if m.Post(func() { work(); close(done) }) {
		<-done
	}
}

// Pending reports whether Run has anything to do.
func (m *Mailbox) Pending() bool { return m.pending.Load() }

// Run does what has been posted, in order.
func (m *Mailbox) Run() {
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

// Close refuses further work. What was accepted still needs a Run.
func (m *Mailbox) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
}

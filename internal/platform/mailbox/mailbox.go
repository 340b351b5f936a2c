// Package mailbox carries work from any goroutine to the one that owns some state.
package mailbox

import (
	"sync"
	"sync/atomic"

	"github.com/brightbay/brightrelay/internal/platform/stack"
)

// Mailbox is a queue of work. Posting never waits for the goroutine that runs it, and that goroutine never waits for
// a poster: one that wakes a shard loses its processor to it there and then. An empty Mailbox costs one atomic read.
type Mailbox struct {
	// Wake, if set, is called when there is work again. It must not block or post.
	Wake func()
	// Polled says that Run comes soon with no Wake. Whoever clears it must then look at Pending.
	Polled atomic.Bool
	newest atomic.Pointer[letter]

	mu     sync.Mutex // keeps posts, and so wakes, from following Close
	closed bool
	woken  bool // for the work that waits
}

type letter struct {
	work func()
	next *letter // the one before while it waits, and the one after once it is taken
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

// RunOnDemand sets a Wake that does the work, in order, on a goroutine that lasts no longer than the work.
func (m *Mailbox) RunOnDemand() {
	var running sync.Mutex
	m.Wake = func() {
		go func() {
			stack.Grow()
			running.Lock()
			defer running.Unlock()
			m.Run()
		}()
	}
}

// Post queues work, unless the mailbox is closed.
func (m *Mailbox) Post(work func()) bool { return m.post(work, true) }

// Defer is Post for work that can wait until the mailbox is polled. It keeps its place in the order.
func (m *Mailbox) Defer(work func()) bool { return m.post(work, false) }

func (m *Mailbox) post(work func(), urgent bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return false
	}
	before, posted := m.newest.Load(), &letter{work: work}
	if posted.next = before; !m.newest.CompareAndSwap(before, posted) { // Only Run can have come between, and it took them all.
		before, posted.next = nil, nil
		m.newest.Store(posted)
	}
	if m.woken = m.woken && before != nil; !m.woken && m.Wake != nil && (urgent || !m.Polled.Load()) {
		m.woken = true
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
func (m *Mailbox) Pending() bool { return m.newest.Load() != nil }

// Run does what has been posted, in order.
func (m *Mailbox) Run() {
	if !m.Pending() {
		return
	}
	var oldest *letter
	for l := m.newest.Swap(nil); l != nil; {
		before := l.next
		l.next, oldest = oldest, l
		l = before
	}
	for l := oldest; l != nil; l = l.next {
		l.work()
	}
}

// Close refuses further work. What was accepted still needs a Run.
func (m *Mailbox) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
}

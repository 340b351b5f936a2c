// Package freelist keeps a few large objects for reuse. A sync.Pool keeps one or more for each P,
// which for compressors of a megabyte is tens of megabytes on a large relay: journal/relay-memory.md.
package freelist

// kept is how many are likely to be in use at once.
const kept = 4

// List is safe for concurrent use, and never waits.
type List[T any] struct {
	free   chan T
	create func() T
}

// New returns an empty List that calls create when it has no object to give.
func New[T any](create func() T) List[T] { return List[T]{make(chan T, kept), create} }

// Get returns a kept object, or a new one.
func (l List[T]) Get() T {
	select {
	case object := <-l.free:
		return object
	default:
		return l.create()
	}
}

// Put keeps an object, unless the list is full.
func (l List[T]) Put(object T) {
	select {
	case l.free <- object:
	default:
	}
}

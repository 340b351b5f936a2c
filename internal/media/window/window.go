// Package window is a ring buffer that is indexed by extended sequence numbers.
package window

import "github.com/brightbay/brightrelay/internal/dataplane/prefetch"

const (
	// minSize is the first size of a Window: enough for a second of audio.
	minSize = 64
	// maxSize is what the largest age limit needs at the highest bitrate.
	maxSize = 4096
	// tailSize holds the items of a few ticks.
	tailSize = 16
)

// Window holds an item for each number from First up to, but not including, End.
// The zero Window is empty, and its next number is zero.
//
// The newest items lie in the Window itself, and move to the ring several at a time. So most ticks
// read no page of memory but that of the Window's owner: journal/dense-core.md.
type Window[T any] struct {
	first, end int64
	tailFrom   int64
	items      []T // a power of two long
	tail       [tailSize]T
}

// First is the oldest number held.
func (w *Window[T]) First() int64 { return w.first }

// End is the number that the next Push takes.
func (w *Window[T]) End() int64 { return w.end }

// Empty reports whether nothing is held.
func (w *Window[T]) Empty() bool { return w.first == w.end }

// Has reports whether a number is held.
func (w *Window[T]) Has(n int64) bool { return n >= w.first && n < w.end }

// At is valid for a number that the window has, until the next Push.
func (w *Window[T]) At(n int64) *T {
	if n >= w.tailFrom {
		return &w.tail[n&(tailSize-1)]
	}
	return &w.items[n&int64(len(w.items)-1)]
}

// Push adds the item for number End. A window of 4,096 items forgets its first.
func (w *Window[T]) Push(item T) {
	if w.end-w.tailFrom == tailSize {
		w.halveTail()
	}
	w.tail[w.end&(tailSize-1)] = item
	w.end++
	w.first = max(w.first, w.end-maxSize)
}

// halveTail moves its older half to the ring.
func (w *Window[T]) halveTail() {
	end := w.tailFrom + tailSize/2
	if int(end-w.first) > len(w.items) {
		w.grow()
	}
	for n := max(w.first, w.tailFrom); n < end; n++ {
		w.items[n&int64(len(w.items)-1)] = w.tail[n&(tailSize-1)]
	}
	w.tailFrom = end
}

func (w *Window[T]) grow() {
	items := make([]T, max(minSize, 2*len(w.items)))
	for n := w.first; n < w.tailFrom; n++ {
		items[n&int64(len(items)-1)] = *w.At(n)
	}
	w.items = items
}

// Pop forgets the first item. The window must not be empty.
func (w *Window[T]) Pop() { w.first++ }

// ForgetBefore forgets the items of lower numbers.
func (w *Window[T]) ForgetBefore(n int64) { w.first = min(max(w.first, n), w.end) }

// Restart empties the window, and makes n its next number.
func (w *Window[T]) Restart(n int64) { w.first, w.tailFrom, w.end = n, n, n }

// Warm prepares the cache for the ring's items from a number on.
func (w *Window[T]) Warm(from int64) { w.warm(max(from, w.first), w.end) }

// WarmOldest prepares it for the items that one upkeep usually forgets.
func (w *Window[T]) WarmOldest() {
	const upkeepsHeld = 5 // at least
	w.warm(w.first, w.first+(w.end-w.first)/upkeepsHeld)
}

func (w *Window[T]) warm(first, last int64) {
	if last = min(last, w.tailFrom-1); first > last {
		return
	}
	mask := int64(len(w.items) - 1)
	start, end := first&mask, last&mask+1
	if start >= end {
		prefetch.Slice(w.items[start:])
		start = 0
	}
	prefetch.Slice(w.items[start:end])
}

// Tail is where the items in the Window itself begin. It is only for prefetch.AddBefore.
func (w *Window[T]) Tail() *T { return &w.tail[0] }

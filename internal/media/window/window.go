// Package window is a ring buffer that is indexed by extended sequence numbers.
package window

import "github.com/brightbay/brightrelay/internal/dataplane/prefetch"

const (
	// MinSize is the first size of a Window: enough for a second of audio.
	MinSize = 64
	// maxSize is what the largest age limit needs at the highest bitrate.
	maxSize = 4096
)

// Window holds an item for each number from First up to, but not including, End.
// The zero Window is empty, and its next number is zero.
type Window[T any] struct {
	items      []T // a power of two long
	first, end int64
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
func (w *Window[T]) At(n int64) *T { return &w.items[n&int64(len(w.items)-1)] }

// Push adds the item for number End. A window of 4,096 items forgets its first.
func (w *Window[T]) Push(item T) {
	if int(w.end-w.first) == len(w.items) {
		w.makeRoom()
	}
	*w.At(w.end) = item
	w.end++
}

func (w *Window[T]) makeRoom() {
	if len(w.items) == maxSize {
		w.first++
		return
	}
	old := *w
	w.items = make([]T, max(MinSize, 2*len(old.items)))
	for n := w.first; n < w.end; n++ {
		*w.At(n) = *old.At(n)
	}
}

// Pop forgets the first item. The window must not be empty.
func (w *Window[T]) Pop() { w.first++ }

// ForgetBefore forgets the items of lower numbers.
func (w *Window[T]) ForgetBefore(n int64) { w.first = min(max(w.first, n), w.end) }

// Restart empties the window, and makes n its next number.
func (w *Window[T]) Restart(n int64) { w.first, w.end = n, n }

// Warm prepares the cache for the items from a number on, and for the next Push.
func (w *Window[T]) Warm(from int64) { w.warm(min(max(from, w.first), w.end), w.end) }

// WarmOldest prepares it for the items that one upkeep usually forgets.
func (w *Window[T]) WarmOldest() {
	const upkeepsHeld = 5 // at least
	w.warm(w.first, w.first+(w.end-w.first)/upkeepsHeld)
}

func (w *Window[T]) warm(first, last int64) {
	if len(w.items) == 0 {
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

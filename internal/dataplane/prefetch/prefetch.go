// Package prefetch asks the processor for memory shortly before it is used. Code that meets cold cache
// lines waits for each in turn, whereas these requests overlap: journal/room-order.md.
//
// An address is only a hint and is never read through, so a stale, wrong or missing one costs only time.
package prefetch

import "unsafe"

// span is no pointer, so it keeps nothing alive.
type span struct{ from, size uintptr }

func spanOf[T any](first *T, count int) span {
	return span{uintptr(unsafe.Pointer(first)), uintptr(count) * unsafe.Sizeof(*first)} //nolint:gosec // It is never made a pointer again.
}

func (s span) warm() { prefetch(s.from, s.size) }

// Value warms all of a value, but not what it points to.
func Value[T any](v *T) { spanOf(v, 1).warm() }

// Head warms the first cache line of a value.
func Head[T any](v *T) { prefetch(spanOf(v, 1).from, 1) }

// Slice warms the items of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		spanOf(&s[0], len(s)).warm()
	}
}

// From warms a value from one of its fields on.
func From[T, F any](v *T, field *F) {
	whole, from := spanOf(v, 1), spanOf(field, 1).from
	prefetch(from, whole.from+whole.size-from)
}

const lineSize, linesInMask = 64, 64

// List is memory that is warmed again and again. Following pointers to find it would itself miss the cache.
type List []lines

// lines has a bit for each cache line from an address on.
type lines struct {
	from uintptr
	mask uint64
}

func (l *List) add(s span) {
	for at := s.from &^ (lineSize - 1); at < s.from+s.size; at += lineSize {
		if len(*l) == 0 || at-(*l)[len(*l)-1].from >= linesInMask*lineSize {
			*l = append(*l, lines{from: at})
		}
		last := &(*l)[len(*l)-1]
		last.mask |= 1 << ((at - last.from) / lineSize)
	}
}

// Add lists all of a value, but not what it points to.
func Add[T any](l *List, v *T) { l.add(spanOf(v, 1)) }

// AddSlice lists the items of a slice.
func AddSlice[T any](l *List, s []T) {
	if len(s) > 0 {
		l.add(spanOf(&s[0], len(s)))
	}
}

// AddBefore lists a value, or its fields from one on, up to a field.
func AddBefore[T, F any](l *List, v *T, field *F) {
	from := spanOf(v, 1).from
	l.add(span{from, spanOf(field, 1).from - from})
}

// Warm warms all that is listed.
func (l List) Warm() {
	for _, s := range l {
		prefetchMasked(s.from, s.mask)
	}
}

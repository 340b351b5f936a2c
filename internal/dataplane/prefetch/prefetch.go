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

// Slice warms the items of a slice.
func Slice[T any](s []T) {
	if len(s) > 0 {
		spanOf(&s[0], len(s)).warm()
	}
}

// List is memory that is warmed again and again. Following pointers to find it would itself miss the cache.
type List []span

// Add lists all of a value, but not what it points to.
func Add[T any](l *List, v *T) { *l = append(*l, spanOf(v, 1)) }

// AddSlice lists the items of a slice.
func AddSlice[T any](l *List, s []T) {
	if len(s) > 0 {
		*l = append(*l, spanOf(&s[0], len(s)))
	}
}

// Warm warms all that is listed.
func (l List) Warm() {
	for _, s := range l {
		s.warm()
	}
}

// AddBefore lists a value up to one of its fields.
func AddBefore[T, F any](l *List, v *T, field *F) {
	from := spanOf(v, 1).from
	*l = append(*l, span{from, spanOf(field, 1).from - from})
}

// From warms a value from one of its fields on.
func From[T, F any](v *T, field *F) {
	whole, from := spanOf(v, 1), spanOf(field, 1).from
	prefetch(from, whole.from+whole.size-from)
}

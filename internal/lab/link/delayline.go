package link

import "time"

// DelayLine holds values until they are due, and gives them back in that order.
// It allocates only to grow, and is fastest when values come nearly in order.
// The zero DelayLine is empty.
type DelayLine[T any] struct {
	ring        []delayed[T] // its length is a power of two
	head, count int
}

type delayed[T any] struct {
	due   time.Duration
	value T
}

func (d *DelayLine[T]) at(i int) *delayed[T] { return &d.ring[(d.head+i)&(len(d.ring)-1)] }

// Len is the number of values held.
func (d *DelayLine[T]) Len() int { return d.count }

// Push adds a value, behind those that are due at the same time.
func (d *DelayLine[T]) Push(due time.Duration, value T) {
	if d.count == len(d.ring) {
		grown := make([]delayed[T], max(8, 2*d.count))
		for i := range d.count {
			grown[i] = *d.at(i)
		}
		d.ring, d.head = grown, 0
	}
	i := d.count
	for ; i > 0 && d.at(i-1).due > due; i-- {
		*d.at(i) = *d.at(i - 1)
	}
	*d.at(i) = delayed[T]{due, value}
	d.count++
}

// Next is when the first value is due, or Never.
func (d *DelayLine[T]) Next() time.Duration {
	if d.count == 0 {
		return Never
	}
	return d.at(0).due
}

// Pop removes the first value if it is due by now.
func (d *DelayLine[T]) Pop(now time.Duration) (value T, due time.Duration, ok bool) {
	if d.count == 0 || d.at(0).due > now {
		return value, 0, false
	}
	first := *d.at(0)
	*d.at(0) = delayed[T]{}
	d.head = (d.head + 1) & (len(d.ring) - 1)
	d.count--
	return first.value, first.due, true
}

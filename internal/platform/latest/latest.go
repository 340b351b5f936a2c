// Package latest reads state that lies behind a busy lock, for callers that must answer in time.
package latest

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// Reading keeps the last result of a read that may block. It is safe for concurrent use.
type Reading[T any] struct {
	read   func() T
	within time.Duration
	flight singleflight.Group
	last   atomic.Pointer[dated[T]]
}

type dated[T any] struct {
	value T
	at    time.Time
}

// New makes the first read. Get waits for a later one only so long.
func New[T any](within time.Duration, read func() T) *Reading[T] {
	r := &Reading[T]{read: read, within: within}
	_, _ = r.refresh()
	return r
}

// Get reads afresh. If that takes too long, it returns the last result and its age, and the read goes on for the next caller.
func (r *Reading[T]) Get() (value T, age time.Duration) {
	select {
	case <-r.flight.DoChan("", r.refresh):
		return r.last.Load().value, 0
	case <-time.After(r.within):
		last := r.last.Load()
		return last.value, time.Since(last.at)
	}
}

func (r *Reading[T]) refresh() (any, error) {
	r.last.Store(&dated[T]{r.read(), time.Now()})
	return nil, nil
}

// Package wait sleeps for no longer than a context lasts.
package wait

import (
	"context"
	"time"
)

// Sleep returns after d, or when ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// After is time.After, but starts no timer that is due already. Under synctest, Go's race detector crashes if several threads run those at once.
func After(d time.Duration) <-chan time.Time {
	if d > 0 {
		return time.After(d)
	}
	due := make(chan time.Time, 1)
	due <- time.Now()
	return due
}

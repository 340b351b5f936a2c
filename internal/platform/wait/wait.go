// Package wait sleeps for no longer than a context lasts.
package wait

import (
	"context"
	"time"
)

// Sleep returns after d, or when ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

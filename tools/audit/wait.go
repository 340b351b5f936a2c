package main

import (
	"context"
	"time"
)

func sleep(ctx context.Context, length time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
}

// await reports whether holds came true within limit.
func await(ctx context.Context, limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); sleep(ctx, repeatPause) {
		if holds() {
			return true
		}
	}
	return false
}

package cluster

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// received reports whether the channel yielded before ctx ended.
func received[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// every runs do at once, and then at each interval until ctx ends.
func every(ctx context.Context, interval time.Duration, do func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ok := true; ok; ok = received(ctx, ticker.C) {
		do(ctx)
	}
}

// until polls, at first as fast as a peer can answer, and reports whether done came true.
func until(ctx context.Context, done func() bool) bool {
	for pause := time.Millisecond; !done(); pause = min(2*pause, detect.TickEvery) {
		if !wait.Sleep(ctx, pause) {
			return false
		}
	}
	return true
}

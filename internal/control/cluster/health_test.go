package cluster

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

func TestOnlyAFarStoreIsProbedAgainBeforeItHasAnswered(t *testing.T) {
	const read = 1800 * time.Millisecond
	for far, want := range map[bool]time.Duration{true: probeStoreEvery, false: read} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			var mu sync.Mutex
			var answers []time.Time
			keepProbing(ctx, func() bool { return far }, func(ctx context.Context) {
				if wait.Sleep(ctx, read) {
					mu.Lock()
					defer mu.Unlock()
					answers = append(answers, time.Now())
				}
			})
			if len(answers) < 10 {
				t.Fatalf("with far = %v, there were %d answers", far, len(answers))
			}
			for i, at := range answers[1:] {
				if gap := at.Sub(answers[i]); gap != want {
					t.Fatalf("with far = %v, two answers were %v apart", far, gap)
				}
			}
		})
	}
}

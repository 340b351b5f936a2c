package signal

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// turnstile lets one through for each value that it is sent.
type turnstile struct {
	open    chan struct{}
	charged chan time.Duration
}

func (t turnstile) Wait(ctx context.Context) error {
	select {
	case <-t.open:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turnstile) Charge(price time.Duration) { t.charged <- price }

func TestALessonPassesTheDoorTogetherAndARunningOneGoesRoundTheCrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowd, running := turnstile{make(chan struct{}), make(chan time.Duration, 9)}, turnstile{open: make(chan struct{})}
		close(running.open)
		d := &door{newLessons: crowd, running: running}
		var mu sync.Mutex
		var passed []string
		dial := func(ctx context.Context, roomID string, isHere bool) {
			go func() {
				if d.pass(ctx, roomID, isHere) {
					mu.Lock()
					defer mu.Unlock()
					passed = append(passed, roomID)
				}
			}()
			synctest.Wait()
		}
		impatient, giveUp := context.WithCancel(t.Context())
		dial(impatient, "maths", false)
		dial(t.Context(), "maths", false)
		giveUp()
		synctest.Wait()
		dial(t.Context(), "art", false)
		dial(t.Context(), "maths", false)
		dial(t.Context(), "music", true)
		crowd.open <- struct{}{}
		synctest.Wait()
		if !slices.Equal(passed, []string{"music", "maths", "maths"}) || len(crowd.charged) != 1 {
			t.Errorf("passed %q, and %d paid afterwards", passed, len(crowd.charged))
		}
	})
}

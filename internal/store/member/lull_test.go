package member

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARoutineCheckOfTheDiskWaitsOutARush(t *testing.T) {
	const never = 24 * time.Hour
	for name, c := range map[string]struct{ rush, doubt, want time.Duration }{
		"no rush":         {0, never, time.Minute},
		"a rush":          {90 * time.Second, never, 90*time.Second + lull},
		"an endless rush": {never, never, time.Minute + longestRush + lull},
		"a doubt":         {never, 72 * time.Second, 72 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, doubt := time.Now(), make(chan struct{})
			defer time.AfterFunc(c.doubt, func() { close(doubt) }).Stop()
			applied := func() uint64 { return uint64(min(time.Since(began), c.rush).Milliseconds()) }
			if !awaitLull(t.Context(), time.Minute, applied, doubt) || time.Since(began) != c.want {
				t.Errorf("%s: the check began after %v, not %v", name, time.Since(began), c.want)
			}
		})
	}
}

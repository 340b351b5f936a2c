package cluster

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
)

func TestAStopBeginsOnlyOnceTheRelayHasStoppedToo(t *testing.T) {
	stop := store.Stop{Stopped: time.Unix(100, 0), Resumed: time.Unix(900, 0)}
	for name, test := range map[string]struct{ ranUntil, want int64 }{
		"it ran on": {500, 500}, "an earlier outage": {50, 100}, "a later outage": {950, 100}, "no outage": {0, 100},
	} {
		dir := t.TempDir()
		if test.ranUntil != 0 {
			writeOwnPulse(dir, time.Unix(test.ranUntil, 0))
		}
		if got := withOwnPulse(stop, dir).Stopped.Unix(); got != test.want {
			t.Errorf("%s: it begins at %d", name, got)
		}
		if got := withOwnPulse(store.Stop{Resumed: stop.Resumed}, dir); !got.Stopped.IsZero() {
			t.Errorf("%s: an unknown beginning becomes %v", name, got.Stopped)
		}
	}
}

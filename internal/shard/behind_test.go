package shard

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

func TestOnlyAShardThatRunsLessThanHalfTheTimeFallsBehind(t *testing.T) {
	const ms = time.Millisecond
	// after plays two seconds in which the shard runs and is stopped by turns.
	after := func(runs, stopped time.Duration) (worst time.Duration) {
		var total time.Duration
		for range max(1, 2*time.Second/(runs+stopped)) {
			total = behind(total, stopped)
			worst = max(worst, total)
			for range runs / media.TickInterval {
				total = behind(total, 0)
			}
		}
		return worst
	}
	if got := after(10*ms, 90*ms); got != time.Second {
		t.Errorf("a tenth of the time: %v", got)
	}
	for name, got := range map[string]time.Duration{
		"two thirds of the time": after(100*ms, 50*ms), "long ticks": after(0, 20*ms), "one pause": after(time.Second, time.Minute),
	} {
		if got > 200*ms {
			t.Errorf("%s: %v", name, got)
		}
	}
}

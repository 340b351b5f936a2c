package capacity

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const ms = time.Millisecond

// starvedAfter plays a shard that is stopped and runs by turns. It returns zero if it is never taken for starved.
func starvedAfter(runs, stopped time.Duration, turns int) (elapsed time.Duration) {
	var behind Behind
	for range turns {
		if behind, elapsed = behind.After(stopped, media.TickInterval), elapsed+stopped; behind.Starved() {
			return elapsed
		}
		for range runs / media.TickInterval {
			behind = behind.After(0, media.TickInterval)
		}
		elapsed += runs
	}
	return 0
}

func TestStarvationShowsSoonAndHiccupsNever(t *testing.T) {
	for _, period := range []time.Duration{60 * ms, 100 * ms, 200 * ms} {
		for _, share := range []float64{0.02, 0.1, 0.25} {
			runs := time.Duration(float64(period) * share)
			if got := starvedAfter(runs, period-runs, 100); got == 0 || got > 750*ms {
				t.Errorf("running for %v of each %v showed after %v", runs, period, got)
			}
		}
	}
	for name, got := range map[string]time.Duration{
		"two thirds of the time": starvedAfter(100*ms, 50*ms, 100), "long ticks": starvedAfter(0, 20*ms, 100),
		"two pauses": starvedAfter(0, time.Minute, 2), "a hiccup each second": starvedAfter(time.Second, 300*ms, 100),
	} {
		if got != 0 {
			t.Errorf("%s was taken for starvation after %v", name, got)
		}
	}
}

func TestHiccupsLeaveAMarginAndStarvationIsBounded(t *testing.T) {
	worst := func(runs, stopped time.Duration) (worst Behind) {
		var behind Behind
		for range 100 {
			behind = behind.After(stopped, media.TickInterval)
			worst = max(worst, behind)
			for range runs / media.TickInterval {
				behind = behind.After(0, media.TickInterval)
			}
		}
		return worst
	}
	if got := worst(10*ms, 90*ms); got != Behind(time.Second) {
		t.Errorf("a tenth of the time: %v", time.Duration(got))
	}
	for name, got := range map[string]Behind{
		"two thirds of the time": worst(100*ms, 50*ms), "long ticks": worst(0, 20*ms), "lone pauses": worst(time.Second, time.Minute),
	} {
		if got > Behind(200*ms) {
			t.Errorf("%s: %v", name, time.Duration(got))
		}
	}
}

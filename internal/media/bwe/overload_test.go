package bwe

import (
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Both lose packets before every third arrival: a queue one at a time, and a radio in runs.
func TestOnlyScatteredLossIsAnOverload(t *testing.T) {
	for run, overloaded := range map[int]bool{1: true, 6: false} {
		var o overload
		for range overallMemory {
			o.count(run, 0)
			o.count(0, 0)
			o.count(0, 0)
		}
		if o.observe(time.Minute, unit.Upkeep, unit.Mbps, leastOverload, false); o.cap > 0 != overloaded {
			t.Errorf("runs of %d leave a cap of %v", run, o.cap)
		}
	}
}

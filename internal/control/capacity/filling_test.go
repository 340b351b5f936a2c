package capacity

import "testing"

func TestAShardStaysFillingThroughItsOwnSaving(t *testing.T) {
	var c Cadence
	for _, step := range []struct {
		worked  float64
		filling bool
	}{{0.24, false}, {0.26, true}, {0.26 * (1 - batchReserve), true}, {0.1, false}} {
		for range 30 {
			c.Follow(step.worked)
		}
		if c.Filling() != step.filling || c.Interval() != 0 {
			t.Errorf("at %.2f: filling is %v, and ticks are %v apart", step.worked, c.Filling(), c.Interval())
		}
	}
}

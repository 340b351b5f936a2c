package turn

import (
	"slices"
	"testing"
	"time"
)

func TestMoreConnectionsAreAskedForWhileStallsRecurAndEverLessOften(t *testing.T) {
	for name, c := range map[string]struct {
		every, until time.Duration
		size         int
		want         []float64
	}{
		"one bad second":          {10 * time.Millisecond, 2500 * time.Millisecond, 1, nil},
		"a stall now and then":    {5 * time.Second, time.Hour, 1, nil},
		"a whole bond":            {time.Second, time.Hour, bondSize, nil},
		"a bond that is worn":     {time.Second, 5 * time.Second, bondSize / 2, []float64{3}},
		"a bond that cannot grow": {time.Second, 10 * time.Minute, 1, []float64{3, 18, 63, 198}},
	} {
		var g growth
		var asked []float64
		for now := time.Second; now < c.until; now += c.every {
			if g.stalled(now, c.size) {
				asked = append(asked, now.Seconds())
			}
		}
		if !slices.Equal(asked, c.want) {
			t.Errorf("%s: asked at %v s, want %v", name, asked, c.want)
		}
	}
}

func TestABondThatGrewIsRefilledWithoutARest(t *testing.T) {
	var g growth
	for i, size := range []int{1, 1, 1, bondSize, bondSize / 2} {
		if asked := g.stalled(time.Duration(i+1)*time.Second, size); asked != (i == 2 || i == 4) {
			t.Errorf("at stall %d, with %d connections, asked is %v", i, size, asked)
		}
	}
}

// At 15% loss, many of the connections that are asked for come too late.
func TestABondThatGrewOnlyALittleIsRefilledOnceItWears(t *testing.T) {
	var g growth
	for i, size := range []int{1, 1, 1, 4, 4, 3, 3, 2, 2} {
		if asked := g.stalled(time.Duration(i+1)*time.Second, size); asked != (i == 2 || i == 5) {
			t.Errorf("at stall %d, with %d connections, asked is %v", i, size, asked)
		}
	}
}

package uptime

import (
	"testing"
	"time"
)

func TestTheClockCountsASuspendAndNoStepOfTheWallClock(t *testing.T) {
	suspended, wallLead := time.Hour, 1000*time.Hour
	count := newSuspendCount(func() time.Duration { return suspended })
	for _, c := range []struct{ suspend, step, want time.Duration }{
		{0, 0, 0}, {0, time.Hour, 0}, {time.Minute, 0, time.Minute}, {0, -time.Hour, time.Minute}, {time.Second, time.Hour, time.Minute + time.Second},
	} {
		suspended, wallLead = suspended+c.suspend, wallLead+c.suspend+c.step
		if got := count.total(wallLead); got != c.want {
			t.Errorf("after %+v, it counts %v", c, got)
		}
	}
}

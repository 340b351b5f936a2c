package bwe

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A cap rises by capEven a second, and by a share of itself that reaches capGrowth after capRamp.
const capEven, capGrowth, capRamp = 10 * unit.Kbps, 0.3, 20 * time.Second

// rateCap is a limit that loss has set. It outlasts the loss, since the estimate would be back in a second.
type rateCap struct {
	cap   unit.Rate // zero while there is none
	cutAt time.Duration
}

func (c *rateCap) relax(now, elapsed time.Duration) {
	if c.cap > 0 {
		ripe := min(1, float64(now-c.cutAt)/float64(capRamp))
		c.cap += (c.cap.Times(capGrowth*ripe*ripe) + capEven).Times(elapsed.Seconds())
	}
}

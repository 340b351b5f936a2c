package capacity

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

const (
	// tickShare of a shard's work is for each tick and message, whatever they hold: journal/short-of-cpu.md.
	tickShare = 1.0 / 3
	// longestCadence saves three quarters of that. Longer batches harm lossy links, and save next to nothing more.
	longestCadence = 20 * time.Millisecond
	// fillingFrom is well below the load at which any cluster stops admitting, so that lessons are priced with that saving.
	// The saving itself never brings a shard back to fillingDownTo.
	fillingFrom, fillingDownTo = targetBusy / 3, targetBusy / 4
	// stretchesIn is long enough that the saving which follows a longer batch does not set the cadence swinging.
	stretchesIn = 3 * Window
)

// Cadence spaces out the ticks of a shard that is past its limit. Larger batches take fewer messages and
// visits to each room, and cost a few milliseconds of delay, which is the cheapest harm that there is.
type Cadence struct {
	busy    float64
	filling bool
}

// Follow takes the share of its core that the shard Worked in a window. Waits for a processor
// do not count: a crowd of joins is paced, and must not delay media.
func (c *Cadence) Follow(worked float64) {
	approach(&c.busy, worked, Window, stretchesIn)
	c.filling = c.busy > fillingFrom || c.filling && c.busy > fillingDownTo
}

// Filling reports whether rooms on good links should take only every other tick.
func (c *Cadence) Filling() bool { return c.filling }

// Interval is the least time from one tick's start to the next, or zero for a shard within its limit.
func (c *Cadence) Interval() time.Duration {
	if c.busy <= targetBusy {
		return 0
	}
	stretch := min((c.busy-targetBusy)/(saturated-targetBusy), 1)
	return media.TickInterval + time.Duration(stretch*float64(longestCadence-media.TickInterval))
}

// Unbatched is how much more a shard's work would take at the usual tick than it does with ticks so far apart.
// Lessons are priced by that, so that what longer batches save stays in reserve.
func Unbatched(period time.Duration) float64 {
	return 1 / (1 - tickShare + tickShare*float64(media.TickInterval)/float64(max(period, media.TickInterval)))
}

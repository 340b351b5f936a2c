package turn

import (
	"math"
	"time"
)

// The kernel's own stamps do not say when a TCP stream's bytes came: segments that wait together get the time of the last.
// So bytes are dated by the last moment at which their socket was seen empty, however late their reader then runs.

// sweepEvery is how often all sockets are looked at, and so about the most by which a running node overstates an age.
const sweepEvery = 5 * time.Millisecond

// order dates the bytes that came behind a lost segment. They wake no reader, so they may
// have come at any time since the stream was last known to be in order.
type order struct {
	segments uint32        // that had come out of order, at the last read
	broken   bool          // some of them may not have been read yet
	keptAt   time.Duration // the last time at which none was waiting
}

// earliest returns when the bytes of a read can first have come. It takes the time before the read, and the kernel's count after it.
func (o *order) earliest(began time.Duration, segments uint32, holdsNothing func() bool) time.Duration {
	if !o.broken && segments == o.segments {
		o.keptAt = began
		return began
	}
	earliest := o.keptAt
	// One read may end at a second hole, behind which segments wait that have been counted already.
	if o.segments, o.broken = segments, !holdsNothing(); !o.broken {
		o.keptAt = began
	}
	return earliest
}

// nothingHeld is later than any heldSince.
const nothingHeld = time.Duration(math.MaxInt64)

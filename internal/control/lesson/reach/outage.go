package reach

import "time"

// ownerLagsBy is how much later than a standby the owner may hear that a client's outage has ended. TCP's pauses double, both to TURN and in a new dial.
func ownerLagsBy(outage time.Duration) time.Duration {
	return min(outage+unheardAfter+leastRepeat, DialLasts)
}

// Outage tells an outage that a room's members share from their owner's cut. In a cut they dial a standby within a second or so.
type Outage struct {
	reportedAt time.Time
	darkSince  time.Time // the last sign of a member here, or else the first report
	heldUntil  time.Time
}

// Ending takes an owner's report that it hears nobody, and whether a member has dialled this standby.
// It reports whether they have only just come back, so that the owner may have yet to hear them.
func (o *Outage) Ending(now time.Time, dialled bool) bool {
	if now.Sub(o.reportedAt) > slowAfter {
		o.darkSince = now
	}
	if o.reportedAt = now; dialled {
		if lasted := now.Sub(o.darkSince); lasted >= givesUpAfter {
			o.heldUntil = now.Add(ownerLagsBy(lasted))
		}
		o.darkSince = now
	}
	return now.Before(o.heldUntil)
}

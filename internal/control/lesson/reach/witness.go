package reach

import "time"

const (
	// lossyWeight is less than a silence's, in which the owner lacks the client's reports too.
	lossyWeight = 0.8
	// givesUpAfter is the shortest silence in which a client closes the owner's connection, and keeps the standbys'.
	givesUpAfter = 3 * time.Second
	// leastRepeat is TCP's first pause, on a long path.
	leastRepeat = 400 * time.Millisecond
	// reportsWithin is the longest that a browser which gets no media takes to show its new address, less unheardAfter.
	reportsWithin = 1300 * time.Millisecond
	// flowRecoversIn spans three of TCP's repeats, and leaves time to resume if the path is cut after all.
	flowRecoversIn = 1750 * time.Millisecond
)

// Witness is a standby's side of a Monitor. It probes in step with the owner, and compares their replies.
type Witness struct {
	comparison Comparison
	stalls     stalls
	answeredAt time.Time // here, in one of those
	stalledAt  time.Time // here too
	reportedAt time.Time
	own        uint64 // replies so far
	owners     int    // the same, or -1 before its first count

	silentSince time.Time // the first report of the owner's silence, or zero
	darkSince   time.Time // the last reply here, or else the first report
	heldUntil   time.Time // the owner may have yet to hear what this standby has
	queuedAt    time.Time // by the owner's last count that said so
}

// Report takes one of the owner's: its Count, or nil for a silence. It says whether to probe, and whether the owner is proven to fail the client.
func (w *Witness) Report(now time.Time, contact Contact, owner *Count) (probe, proven bool) {
	gap := now.Sub(w.reportedAt)
	if gap < Media.leastTurn || owner != nil && contact.Tunnelled { // TCP loses no probe
		return false, false
	}
	if w.reportedAt = now; gap > slowAfter { // an owner's reports can be late, so that one outage seems several
		w.darkSince = now
	}
	if w.hold(now, contact); gap > Media.lapse {
		w.comparison.turns, w.own, w.owners, w.silentSince = nil, contact.Replies, -1, time.Time{}
	}
	turn := replies{witness: float64(contact.Replies - w.own), weight: 1}
	if contact.Tunnelled {
		w.noteStall(now, gap, contact.RoundTrip, turn.witness > 0)
	}
	switch {
	case owner != nil:
		if turn.asker, turn.weight = float64(owner.Replies-w.owners), lossyWeight; w.owners < 0 || turn.asker < 0 || now.Before(w.heldUntil) {
			w.comparison.turns, turn.asker = nil, turn.witness // its earlier replies are unknown, or it has caught up
		}
		if turn.extra = float64(owner.PerTurn() - 1); owner.Queued {
			w.queuedAt = now
		}
		w.owners, w.silentSince = owner.Replies, time.Time{}
	case w.silentSince.IsZero():
		w.silentSince = now
	case now.Sub(w.silentSince) >= slowAfter && !isSlowTurn(now, w.comparison.at, now.Sub(w.darkSince)):
		return false, w.proven(now)
	}
	w.own = contact.Replies
	w.comparison.add(now, turn)
	return true, w.proven(now)
}

// Troubled reports whether the owner has lately missed the client.
func (w *Witness) Troubled(now time.Time) bool { return now.Sub(w.reportedAt) < slowAfter }

// MayBeItsFlow reports whether a proof may show only that the media's flow is worse off than an idle one: it fills a queue
// of its own, or its TCP connection has stalled. That would follow the client to any relay.
func (w *Witness) MayBeItsFlow(now time.Time, contact Contact) bool {
	return now.Sub(w.queuedAt) < flowRecoversIn || contact.Tunnelled && now.Sub(w.silentSince) < flowRecoversIn
}

func (w *Witness) proven(now time.Time) bool {
	return !now.Before(w.heldUntil) && w.comparison.proven(Media)
}

// hold gives the owner time where a client's own trouble ends here first.
func (w *Witness) hold(now time.Time, contact Contact) {
	until := now
	if lasted := now.Sub(w.silentSince); lasted < reportsWithin && contact.SinceMove < lasted+unheardAfter {
		until = w.silentSince.Add(reportsWithin)
	}
	if contact.Replies != w.own {
		missed, isFirst := now.Sub(w.darkSince), !w.darkSince.After(w.silentSince)
		if w.darkSince = now; missed >= givesUpAfter || contact.Tunnelled && (isFirst || missed >= unheardAfter) {
			until = now.Add(ownerLagsBy(missed))
		}
	}
	if until.After(w.heldUntil) {
		w.heldUntil = until
	}
}

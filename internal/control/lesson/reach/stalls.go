package reach

import "time"

// On TURN a flap loses no probe. It makes one stall of TCP after another, each too short for a proof.
const (
	// They add up to stallsFrom, less stallLeak of the time that passes.
	stallsFrom, stallLeak = time.Second, 0.25
	// One stall may be the client's own outage.
	leastStalls = 2
	// A client is lossy for lossyFor after its connection with the standby has stalled. Chance gives it a second of stalls with the owner alone.
	lossyFor, lossyStallsFrom = time.Minute, 2 * time.Second
)

// stalls adds up an owner's silences, for as long as the standby's own connection has none.
type stalls struct {
	sum   time.Duration
	count int
}

// add takes a report of a silence, the time since the last, and for how long the standby's probes have gone unanswered.
func (s *stalls) add(gap, unanswered time.Duration) {
	if s.sum -= time.Duration(stallLeak * float64(gap)); s.sum <= 0 || unanswered >= unheardAfter {
		*s = stalls{}
	}
	if gap > Media.lapse {
		s.count, gap = s.count+1, unheardAfter
	}
	s.sum = min(s.sum+gap, lossyStallsFrom)
}

func (w *Witness) noteStall(now time.Time, gap, roundTrip time.Duration, answered bool) {
	if answered {
		w.answeredAt = now
	}
	var unanswered time.Duration
	if !w.silentSince.IsZero() {
		unanswered = min(now.Sub(w.silentSince), now.Sub(w.answeredAt))
	}
	if min(unanswered, now.Sub(w.silentSince)-roundTrip) >= unheardAfter {
		w.stalledAt = now
	}
	w.stalls.add(gap, unanswered)
}

// KeepsStalling reports whether a client's TURN connection with the owner does, while that with this standby is sound.
func (w *Witness) KeepsStalling(now time.Time) bool {
	bar := stallsFrom
	if now.Sub(w.stalledAt) < lossyFor {
		bar = lossyStallsFrom
	}
	return w.stalls.count >= leastStalls && w.stalls.sum >= bar && now.Sub(w.answeredAt) < slowAfter
}

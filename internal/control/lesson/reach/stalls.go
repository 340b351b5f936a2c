package reach

import "time"

// On TURN a flap loses no probe. It makes one stall of TCP after another, each too short for a proof.
const (
	// They add up to stallsFrom, less stallLeak of the time that passes.
	stallsFrom, stallLeak = time.Second, 0.25
	// One stall may be the client's own outage.
	leastStalls = 2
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
	s.sum = min(s.sum+gap, 2*stallsFrom)
}

func (w *Witness) noteStall(now time.Time, gap time.Duration, answered bool) {
	if answered {
		w.answeredAt = now
	}
	var unanswered time.Duration
	if !w.silentSince.IsZero() {
		unanswered = min(now.Sub(w.silentSince), now.Sub(w.answeredAt))
	}
	w.stalls.add(gap, unanswered)
}

// KeepsStalling reports whether a client's TURN connection with the owner does, while that with this standby is sound.
func (w *Witness) KeepsStalling(now time.Time) bool {
	return w.stalls.count >= leastStalls && w.stalls.sum >= stallsFrom && now.Sub(w.answeredAt) < slowAfter
}

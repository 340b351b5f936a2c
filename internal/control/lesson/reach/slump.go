package reach

import "time"

// A lossy client's usual loss spends the budget of runs, and hides a flap from one probe a turn for over 3 s.
// So a slump in its media, far below what is usual for it, gets a denser run from a ration of its own.
const (
	// A client is lossy if less than lossyBelow of its packets are confirmed, over about usualOver samples.
	lossyBelow, usualOver = 0.95, 32
	// A slump is when less than slumpShare of the usual are, in each of two samples.
	slumpShare = 0.7
	// slumpProbes a turn last for slumpFor at most. A client is owed slumpsInARow, and earns their time back in slumpEarnedIn times as long.
	slumpProbes, slumpFor       = 3, 2500 * time.Millisecond
	slumpsInARow, slumpEarnedIn = 2, 80
)

// slump follows the share of a client's packets that its reports confirm.
type slump struct {
	usual    float64
	samples  int
	lossy    bool // before this slump
	low      int  // samples in a row
	turns    int  // of this slump's run
	earnedBy time.Time
}

func (s *slump) sample(share float64) {
	if s.low++; share >= slumpShare*s.usual && (s.turns == 0 || share >= (1+slumpShare)/2*s.usual) {
		s.low, s.turns, s.lossy = 0, 0, s.samples >= usualOver/4 && s.usual < lossyBelow
	}
	s.samples = min(s.samples+1, usualOver)
	s.usual += (share - s.usual) / float64(s.samples)
}

// runs reports whether this turn belongs to a dense run, and pays for it.
func (s *slump) runs(now time.Time) bool {
	owed := max(0, s.earnedBy.Sub(now))
	spent := owed.Seconds() / (slumpEarnedIn * slumpFor).Seconds()
	if s.turns == 0 && (s.low < 2+int(2*spent) || !s.lossy || spent > slumpsInARow-1) {
		return false
	}
	s.earnedBy = now.Add(owed + slumpEarnedIn*UnheardEvery)
	if s.turns++; s.turns >= int(slumpFor/UnheardEvery) {
		s.low, s.turns = 0, 0
	}
	return true
}

package reach

import "time"

const (
	// briskFor is the most probing between silences in a row: time for several proofs. Silences
	// that go on for longer are no cut of the owner's, and the probes may be what causes them.
	briskFor = 2 * time.Second
	// Such probing is earned back in earnedIn times as long. Once it is spent, it rests for restFor.
	earnedIn = 16
	restFor  = 10 * time.Second
	// restingUnheardAfter replaces unheardAfter meanwhile, so that a cut is still found in time.
	restingUnheardAfter = 3 * unheardAfter
)

// probeBudget rations the probes between one client's silences, on an owner or a standby.
type probeBudget struct{ earnedBy, restsUntil time.Time }

// spend takes one such probe.
func (v *probeBudget) spend(now time.Time) {
	owed := max(0, v.earnedBy.Sub(now)) + earnedIn*UnheardEvery
	if v.earnedBy = now.Add(owed); owed > earnedIn*briskFor {
		v.restsUntil = now.Add(restFor)
	}
}

func (v *probeBudget) rests(now time.Time) bool { return now.Before(v.restsUntil) }

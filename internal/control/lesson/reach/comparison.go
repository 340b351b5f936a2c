package reach

import (
	"math"
	"slices"
	"time"
)

const (
	// provingContrast is a G-test's statistic that chance gives about once in a million spans.
	provingContrast = 24
	// ProvingTurns is the fewest that reach it: those in which only the witness is answered.
	ProvingTurns = 9
	// mostShare of the witness's replies may have reached the asker. A smaller difference is not worth a move.
	mostShare = 0.6
	// mostTurns bounds the memory and the work.
	mostTurns = 100
)

// Comparison is the one rule. It holds the replies that a client has given two relays, which probed it once a turn each:
// the asker, which misses the client, and the witness, which keeps this. The client's own link treats both alike.
type Comparison struct {
	turns []replies
	at    time.Time // of the latest
}

type replies struct{ asker, witness int }

// add takes one turn's replies. After a gap of more than lapse, the asker may have heard the client, so the comparison starts afresh.
func (c *Comparison) add(now time.Time, lapse time.Duration, turn replies) {
	if now.Sub(c.at) > lapse {
		c.turns = nil
	}
	c.at, c.turns = now, append(slices.Delete(c.turns, 0, max(0, len(c.turns)+1-mostTurns)), turn)
}

// proven reports whether, over some span up to the latest turn, the witness has had far more replies than chance explains.
func (c *Comparison) proven() bool {
	var sum replies
	for i, turn := range slices.Backward(c.turns) {
		sum = replies{sum.asker + turn.asker, sum.witness + turn.witness}
		probes := float64(len(c.turns) - i)
		asker, witness := min(float64(sum.asker)/probes, 1), min(float64(sum.witness)/probes, 1)
		contrast := 2 * probes * (2*entropy((asker+witness)/2) - entropy(asker) - entropy(witness))
		if asker <= mostShare*witness && contrast >= provingContrast {
			return true
		}
	}
	return false
}

// entropy is that of one probe, in nats, if this share of them is answered.
func entropy(share float64) float64 {
	if share == 0 || share == 1 {
		return 0
	}
	return -share*math.Log(share) - (1-share)*math.Log(1-share)
}

// Missed takes an asker's report that it has nothing from the client on a way, and whether the witness has. It reports whether that is now a proof.
func (c *Comparison) Missed(now time.Time, way Way, answered bool) bool {
	if now.Sub(c.at) >= way.leastTurn {
		var turn replies
		if answered {
			turn.witness = 1
		}
		c.add(now, way.lapse, turn)
	}
	return c.proven()
}

// Lapsed reports whether the next report on a way would start afresh.
func (c *Comparison) Lapsed(now time.Time, way Way) bool { return now.Sub(c.at) > way.lapse }

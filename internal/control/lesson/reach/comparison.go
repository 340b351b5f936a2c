package reach

import (
	"math"
	"slices"
	"time"
)

const (
	// mostShare of the witness's replies may have reached the asker. A smaller difference is not worth a move.
	mostShare = 0.6
	// mostTurns bounds the memory and the work.
	mostTurns = 100
	// Extra probes add to a proof only over so many turns. In fewer, a relay whose replies merely trail the other's would seem to lack them.
	extraAfter, extraWeight = 20, 0.7
	// A lossy client is compared often, and chance would prove something in the end. So the bar rises each time that
	// the turns so far have doubled, by what halves the odds. mostRaise keeps a proof in time for the resume.
	raise, mostRaise = 0.4, 2.4
)

// Comparison is the one rule. It holds the replies that a client has given two relays, which probed it once a turn each:
// the asker, which misses the client, and the witness, which keeps this. The client's own link treats both alike.
type Comparison struct {
	turns []replies
	at    time.Time // of the latest
	ever  int       // turns so far, of all spans
}

// replies are those of one turn, which counts for weight turns. It had extra probes beside the one.
type replies struct{ asker, witness, weight, extra float64 }

func (c *Comparison) add(now time.Time, turn replies) {
	c.ever++
	c.at, c.turns = now, append(slices.Delete(c.turns, 0, max(0, len(c.turns)+1-mostTurns)), turn)
}

// proven reports whether, over some span up to the latest turn, the witness has had far more replies than chance explains.
// That is a G-test, scaled so that a turn in which only the witness is answered counts as one.
func (c *Comparison) proven(way Way) bool {
	bar := way.provingTurns + min(raise*math.Log2(max(float64(c.ever)/mostTurns, 1)), mostRaise)
	var sum replies
	for i, turn := range slices.Backward(c.turns) {
		sum = replies{sum.asker + turn.weight*turn.asker, sum.witness + turn.weight*turn.witness, sum.weight + turn.weight, sum.extra + turn.weight*turn.extra}
		probes, weight := sum.weight+sum.extra, sum.weight
		if len(c.turns)-i >= extraAfter {
			weight += extraWeight * sum.extra
		}
		asker, witness := min(sum.asker/probes, 1), min(sum.witness/probes, 1)
		contrast := weight * (entropy((asker+witness)/2) - (entropy(asker)+entropy(witness))/2)
		if asker <= mostShare*witness && contrast >= bar {
			return true
		}
	}
	return false
}

// entropy is that of one probe, in bits, if this share of them is answered.
func entropy(share float64) float64 {
	if share == 0 || share == 1 {
		return 0
	}
	return -share*math.Log2(share) - (1-share)*math.Log2(1-share)
}

// Missed takes an asker's report that it has nothing from the client on a way, and whether the witness has. It reports whether that is now a proof.
func (c *Comparison) Missed(now time.Time, way Way, answered bool) bool {
	if c.Lapsed(now, way) {
		c.at, c.turns = now, nil
	} else if now.Sub(c.at) >= way.leastTurn {
		turn := replies{weight: 1}
		if answered {
			turn.witness = 1
		}
		if last := len(c.turns) - 1; way.lostTurn > 0 && last >= 0 && c.turns[last].witness == turn.witness {
			turn.weight = float64(max(1, now.Sub(c.at)/way.lostTurn))
		}
		c.add(now, turn)
	}
	return answered && c.proven(way)
}

// SinceTurn is the time since the last report that counted.
func (c *Comparison) SinceTurn(now time.Time) time.Duration { return now.Sub(c.at) }

// Lapsed reports whether the next report on a way starts afresh, since the asker may have heard the client meanwhile.
func (c *Comparison) Lapsed(now time.Time, way Way) bool { return now.Sub(c.at) > way.lapse }

package bottleneck

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
)

const (
	// Chance moves a round's wait by about waitNoise, and its loss by lossNoise.
	waitNoise, lossNoise = ms, 0.04
	// leastRounds are the fewest that are compared.
	leastRounds = window / 4
)

// signs are the waits and the losses of the last rounds, the newest first, in units of their noise.
type signs struct{ waits, losses [window]float32 }

func (s *signs) push(wait, loss float32) {
	copy(s.waits[1:], s.waits[:])
	copy(s.losses[1:], s.losses[:])
	s.waits[0], s.losses[0] = wait, loss
}

func (s *signs) wait(ago int) time.Duration { return time.Duration(s.waits[ago] * float32(waitNoise)) }

func (s *signs) loss(ago int) float64 { return float64(s.losses[ago]) * lossNoise }

func (s *signs) recentLoss() float64 { return (s.loss(0) + s.loss(1) + s.loss(2)) / 3 }

func (s *signs) before(rounds int) (older signs) {
	copy(older.waits[:], s.waits[rounds:])
	copy(older.losses[:], s.losses[rounds:])
	return older
}

// steps are the changes from round to round. Any two queues that fill slowly rise alike, but they do not drain at the same moments.
func (s *signs) steps() signs {
	steps := *s
	for ago := range window - 1 {
		steps.waits[ago] -= s.waits[ago+1]
	}
	return steps
}

// likeness is how two series move: their variances, and the covariance. Their levels are
// left out, since whoever joins behind a queue takes it for the link's own delay.
type likeness struct{ own, other, both float32 }

func compare(own, other []float32) (l likeness) {
	var a, b float32
	for i := range own {
		x, y := own[i]-own[0], other[i]-other[0] // Large squares would drown small moves.
		a, b = a+x, b+y
		l.own, l.other, l.both = l.own+x*x, l.other+y*y, l.both+x*y
	}
	n := float32(len(own))
	return likeness{(l.own - a*a/n) / n, (l.other - b*b/n) / n, (l.both - a*b/n) / n}
}

func (l likeness) moves() bool { return l.other > 1 }

// agrees reports moves that are alike in time and in size: a concordance of over two thirds.
func (l likeness) agrees() bool { return l.moves() && 3*l.both > l.own+l.other }

// feels reports that the other's moves show in this one, beside any of its own.
func (l likeness) feels() bool { return l.moves() && 3*l.both > l.other }

// either tests the waits and the losses of the newest rounds.
func (s *signs) either(other *signs, rounds int, test func(likeness) bool) bool {
	return rounds >= leastRounds && (test(compare(s.waits[:rounds], other.waits[:])) || test(compare(s.losses[:rounds], other.losses[:])))
}

// agree reports the same moves, or loss in both that is beyond any radio's. A buffer that always overflows has nothing else to show.
func (s *signs) agree(other *signs, rounds int) bool {
	return s.either(other, rounds, likeness.agrees) || s.swamped(rounds) && other.swamped(rounds)
}

// agreeTwice is agree for each half of those rounds. Among many strangers, some have any one spike in common.
func (s *signs) agreeTwice(other *signs, rounds int) bool {
	older, othersOlder := s.before(rounds/2), other.before(rounds/2)
	return s.agree(other, rounds/2) && older.agree(&othersOlder, rounds/2)
}

// miss reports that the other moves clearly, and these do not feel it. The ripple on a full queue is no such move, nor is less than one link's own loss varies.
func (s *signs) miss(other *signs, rounds int) bool {
	if rounds < leastRounds {
		return false
	}
	wait, loss, ripple := compare(s.waits[:rounds], other.waits[:]), compare(s.losses[:rounds], other.losses[:]), other.waits[0]/8
	return (wait.moves() && wait.other > ripple*ripple || loss.moves() && loss.other > loss.own) && !wait.feels() && !loss.feels()
}

func (s *signs) missSteps(other *signs, rounds int) bool {
	own, others := s.steps(), other.steps()
	return own.miss(&others, rounds-1)
}

func (s *signs) swamped(rounds int) bool {
	heavy := 0
	for ago := range rounds {
		if s.loss(ago) > meter.WorstChance {
			heavy++
		}
	}
	return rounds >= leastRounds && heavy > rounds*3/4
}

// common is what some members have had in common. No one member's own trouble moves it.
func common(members []*member) (s signs) {
	for ago := range window {
		s.waits[ago], s.losses[ago] = commonWait(members, ago), commonLoss(members, ago)
	}
	return s
}

// commonWait is the lower median among the first to come, who saw the link before it was full.
func commonWait(members []*member, ago int) float32 {
	const seniors = 9
	waits := firstSorted(make([]float32, 0, seniors), members, ago, func(s *signs) float32 { return s.waits[ago] })
	if len(waits) == 0 {
		return 0
	}
	return waits[(len(waits)-1)/2]
}

// commonLoss is the mean without the worst tenth.
func commonLoss(members []*member, ago int) (mean float32) {
	const enough = 128
	losses := firstSorted(make([]float32, 0, enough), members, ago, func(s *signs) float32 { return s.losses[ago] })
	kept := losses[:min(len(losses), max(1, len(losses)*9/10))]
	for _, loss := range kept {
		mean += loss / float32(len(kept))
	}
	return mean
}

// loseTogether reports that when one member has lately lost packets, most of the others have too.
// That is 9 in 10 behind a policer or a short buffer, and 5 or 6 on the worst radios.
func loseTogether(members []*member) bool {
	const most = 0.7
	var all, shared float32
	for ago := range window / 2 {
		var loss, losers, heard float32
		for _, m := range members {
			if ago < m.rounds {
				heard++
			}
			if own := m.signs.losses[ago]; own > 0 {
				loss, losers = loss+own, losers+1
			}
		}
		all, shared = all+loss, shared+loss*(losers-1)/max(heard-1, 1)
	}
	return shared > most*all
}

// firstSorted fills values from the first members that were there so many rounds ago.
func firstSorted(values []float32, members []*member, ago int, value func(*signs) float32) []float32 {
	for _, m := range members {
		if len(values) == cap(values) {
			break
		}
		if ago < m.rounds {
			values = append(values, value(&m.signs))
		}
	}
	slices.Sort(values)
	return values
}

package repair

import (
	"cmp"
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/counter"
)

const (
	// hedgeSilence is how overdue feedback is when the worst is assumed. In an outage,
	// which many may share, it is not: their keyframes would be the next storm.
	hedgeSilence = 180 * ms
)

// onCopiesLost takes word that these copies did not arrive, and reports whether that leaves none.
func (t *Track) onCopiesLost(now time.Duration, seq int64, record *delivery, copies Copies) bool {
	t.onTrouble(now, seq)
	if !record.ruleOut(copies) {
		return false
	}
	record.state = lost
	if now > t.link.budget.Deadline(t.born(seq)) {
		t.giveUp(now, seq, counter.RefusedLate)
	} else {
		t.hedge(now, seq, 1)
	}
	return true
}

// hedge tells the flow how likely a packet that is missing with this risk is to stay so.
func (t *Track) hedge(now time.Duration, seq int64, risk float64) {
	l := t.link
	if !t.stream.Video || seq <= t.stream.Keyframes.Newest() {
		return
	}
	if l.path.Overdue() > hedgeSilence && !l.path.Outage() {
		risk = 1
	}
	left := l.budget.Deadline(t.born(seq)) - now
	t.flow.Doubt(now, risk*math.Exp(-float64(left)/l.odds.fading))
}

func (t *Track) giveUp(now time.Duration, seq int64, why counter.Counter) {
	t.settle(t.deliveries.record(seq), skipped, why)
	t.link.refusals++
	if t.stream.Video {
		t.spoiledFor = why
		t.flow.Break(now, seq)
		t.spoiledFor = counter.RefusedUnsent
	}
}

// Starvation is what has broken for lack of tokens.
type Starvation uint8

// The kinds, from the mildest.
const (
	NotStarved Starvation = iota
	StarvedChain
	StarvedKeyframe
)

// TakeStarved returns the worst since the last call.
func (t *Track) TakeStarved() (starved Starvation) {
	starved, t.starved = t.starved, NotStarved
	return starved
}

// debt is a stream's lost video so far, from the first such packet.
type debt struct {
	first int64
	bytes int
}

// giveUpIfHopeless takes a packet that the subscriber lacks, and reports whether it will never be sent.
func (t *Track) giveUpIfHopeless(now time.Duration, seq int64, owed *debt) bool {
	l, p, video := t.link, t.stream.Packets.At(seq), t.stream.Video
	left, tokens := l.budget.Deadline(p.AgedFrom())-now, l.bucket.Bytes()
	var why counter.Counter
	switch {
	case t.deliveries.record(seq).state == queued:
		if t.stream.Packets.Holds(p) {
			return false
		}
		why = counter.DroppedQueued
	case left < 0 && tokens < wire.LinkSize(p.Size())+t.keptFrom(seq, 0):
		why = counter.RefusedBudget
	case left < 0, !video && l.Congested && now-p.Born() > audioDeadline:
		why = counter.RefusedBandwidth // Late audio would only push out audio that need not be.
	case !video:
		return false
	default:
		// A gap is repaired whole or not at all, from the tokens held and those earned in time.
		*owed = debt{first: cmp.Or(owed.first, seq), bytes: owed.bytes + p.Size()}
		if float64(owed.bytes-tokens) <= l.budget.Ratio*l.Demand.BytesIn(left) {
			return false
		}
		// Giving up a later frame would stop the flow, which earns the tokens for the keyframe.
		if !t.stream.Keyframes.Has(seq) && t.MendsKeyframe(now) {
			return false
		}
		why, seq, *owed = counter.RefusedBudget, owed.first, debt{}
	}
	t.deliveries.record(seq).asked = true // A loss that only a report has shown is counted too.
	if video && why == counter.RefusedBudget {
		if t.starved = max(t.starved, StarvedChain); t.stream.Keyframes.Has(seq) {
			t.starved = StarvedKeyframe
		}
	}
	t.giveUp(now, seq, why)
	return true
}

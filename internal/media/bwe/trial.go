package bwe

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/media/meter"
)

// trial tells a radio that drops packets one by one from a queue that was full before the call. At one rate they look
// alike. But a crowd's loss and delay move as its members slow down, and a radio's do not. See journal/overload.md.
type trial struct {
	free, held losses        // with no cap, and under it since beganAt
	beganAt    time.Duration // of the present trial, or of the one that cleared the link
	least      time.Duration // the link's least delay then
	restUntil  time.Duration
	cleared    bool
}

func (t *trial) count(skipped int, capped bool) {
	if capped {
		t.held.count(skipped, math.MaxInt)
	} else {
		t.free.count(skipped, comparedMemory)
	}
}

// clears reports that the loss is the link's own. It takes the least delay so far.
// Each trial has one verdict: a crowd's loss that was watched as it falls would pass at some moment.
func (t *trial) clears(now, least time.Duration, capped, queueless bool) bool {
	switch fell := t.least - least; {
	case t.cleared && (fell > standingWait || t.free.exceeds(&t.held, dropSigmas)): // It was a queue after all.
		t.cleared, t.restUntil = false, now+limitMemory
	case t.cleared && !t.held.exceeds(&t.free, dropSigmas):
		return queueless
	case t.cleared || !capped || !queueless || 2*fell > standingWait:
		t.cleared = false
	case now-t.beganAt < rivalAfter:
		return false
	case t.swamped():
		t.restUntil = now + limitMemory
	case now > t.restUntil && t.unmoved():
		t.cleared, t.free = true, losses{}
		return true
	}
	t.beganAt, t.least, t.held = now, least, losses{}
	return false
}

// swamped reports more loss than a radio's. One that lost in runs at the full rate may lose up to half,
// and the few packets under a cap are too far apart to show its runs.
func (t *trial) swamped() bool {
	return t.held.share() > swampedLoss && (t.free.scattered() || t.held.skipped.Mean > 1)
}

// unmoved reports heavy loss that the cap has not changed.
func (t *trial) unmoved() bool {
	return t.held.share() > meter.WorstChance && !t.free.exceeds(&t.held, overloadSigmas) && !t.held.exceeds(&t.free, overloadSigmas)
}

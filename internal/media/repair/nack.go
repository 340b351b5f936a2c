package repair

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// A subscriber who has lately NACKed over maxFalseNACKs packets that it had already
	// confirmed is repaired from its reports alone. Each upkeep keeps falseNACKMemory of the count.
	maxFalseNACKs   = 4
	falseNACKMemory = 0.98
	// crossingSlack is the time that a receiver may take to strike a packet off its list.
	crossingSlack = 5 * ms
)

// nackTrust is judged at each upkeep, so that one NACK does not discredit itself.
type nackTrust struct {
	falseNACKs float64
	distrusted bool
}

func (t *nackTrust) upkeep() {
	t.distrusted = t.falseNACKs > maxFalseNACKs
	t.falseNACKs = min(t.falseNACKs, 4*maxFalseNACKs) * falseNACKMemory
}

// trustsNACKs reports whether the subscriber's NACKs, or the lack of any, say what became of a packet.
func (l *Link) trustsNACKs(record *delivery) bool {
	return !l.path.Reports() || !l.nackTrust.distrusted && !l.trustFor(record).distrusted
}

// trustFor keeps packets that were resent apart. pion goes on NACKing one that has come as RTX, but is right about all others.
func (l *Link) trustFor(record *delivery) *nackTrust {
	if record.last > FirstCopy {
		return &l.resentTrust
	}
	return &l.nackTrust
}

// OnNACK queues a resend, or says why not.
func (t *Track) OnNACK(now time.Duration, seq int64) (reason counter.Counter, refused bool) {
	if seq < t.stream.Packets.First() {
		return counter.RefusedLate, true
	}
	if !t.knows(seq) {
		return counter.RefusedUnsent, true
	}
	record := t.deliveries.record(seq)
	if record == nil {
		record = &delivery{state: delivered, last: FirstCopy}
	}
	late := now > t.link.budget.Deadline(t.born(seq))
	switch record.state {
	case sent:
		// With its report lost, only a NACK can save a first keyframe. Believing a false one costs little.
		onlyWord := t.opens(seq) && record.flying == 0 && !late
		if !t.link.trustsNACKs(record) && !onlyWord {
			if reason = counter.RefusedDistrusted; late && record.flying == 0 {
				t.disputed = max(t.disputed, seq)
			}
			break
		}
		// It is too late to resend, so believing a NACK that crossed the packet could only break a sound chain.
		if late && record.flying != 0 && t.reported() && t.flow.Patient() {
			break
		}
		if t.believeNACK(now, seq, record) {
			record.asked = !late
			return counter.RefusedLate, late
		}
		reason = counter.RefusedDuplicate
	case lost, queued:
		reason = counter.RefusedDuplicate
	case awaited:
		reason = counter.RefusedAwaited
	case delivered:
		reason = counter.RefusedDelivered
		t.link.trustFor(record).falseNACKs++
	case skipped:
		reason = counter.RefusedUnsent
	}
	if late {
		reason = counter.RefusedLate
	}
	return reason, true
}

// settle ends a packet's repair. A NACK that still waits for it is counted as refused.
func (t *Track) settle(record *delivery, as deliveryState, why counter.Counter) {
	if record.asked {
		t.link.counts[why]++
	}
	record.state, record.asked = as, false
}

// Disputed is the newest packet that no report has settled, and that a distrusted NACK missed after its last chance.
// If the subscriber then asks for a keyframe too, it did not arrive.
func (t *Track) Disputed() int64 { return t.disputed }

// believeNACK reports whether the NACK shows every copy of the packet to be lost.
func (t *Track) believeNACK(now time.Duration, seq int64, record *delivery) bool {
	if record.flying&FirstCopy != 0 && !record.overtaken && t.reported() {
		t.link.path.SuspectNeighbours(now, record.transportSeq)
	}
	return t.onCopiesLost(now, seq, record, record.nacked(now, t.crossingTime()))
}

// crossingTime is how long after a copy's send a NACK may come that left before the copy arrived. One TCP connection stalls both
// for any time, and a needless resend that it then holds too long costs the connection. So there the report is awaited.
func (t *Track) crossingTime() time.Duration {
	path := t.link.path
	if path.Ordered && !path.Spread && t.reported() {
		return unit.Never
	}
	return path.RTT() + crossingSlack
}

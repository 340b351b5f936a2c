package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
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

func (d *downlink) trustsNACKs() bool { return !d.nackTrust.distrusted || d.ledger.reportedAt == 0 }

func (d *downlink) onNACK(now time.Duration, nack wire.RTCP) {
	sub := d.subscriptionTo(nack.MediaSSRC())
	if sub == nil {
		d.core.count(DroppedUnknownStream)
		return
	}
	newest := sub.stream.packets.end - 1
	for seq := range nack.NACKed {
		if reason, refused := sub.onNACK(now, wire.Extend(newest, seq)); refused {
			d.core.count(reason)
		}
	}
}

// onNACK queues a resend, or says why not.
func (sub *subscription) onNACK(now time.Duration, seq int64) (reason Counter, refused bool) {
	packets := &sub.stream.packets
	if seq < packets.first {
		return RefusedLate, true
	}
	record := sub.delivery(seq)
	if record == nil {
		return RefusedUnsent, true
	}
	late := now > sub.down.peer.room.resendDeadline(packets.at(seq).born)
	switch record.state {
	case sent:
		// With its report lost, only a NACK can save a first keyframe. Believing a false one costs little.
		onlyWord := sub.opens(seq) && record.flying == 0 && !late
		if !sub.down.trustsNACKs() && !onlyWord {
			reason = RefusedDistrusted
			break
		}
		if sub.believeNACK(now, seq, record) {
			return RefusedLate, late
		}
		reason = RefusedDuplicate
	case lost, queued:
		reason = RefusedDuplicate
	case awaited:
		reason = RefusedAwaited
	case delivered:
		reason = RefusedDelivered
		sub.down.nackTrust.falseNACKs++
	case skipped:
		reason = RefusedUnsent
	}
	if late {
		reason = RefusedLate
	}
	return reason, true
}

// believeNACK reports whether the NACK shows every copy of the packet to be lost.
func (sub *subscription) believeNACK(now time.Duration, seq int64, record *delivery) bool {
	d := sub.down
	if record.flying&firstCopy != 0 && !record.overtaken && d.reported(sub) {
		d.suspectNeighbours(now, record.transportSeq)
	}
	return sub.onCopiesLost(now, seq, record, record.nacked(now, d.ledger.rtt+crossingSlack))
}

// onKeyframeRequest passes on a subscriber's request, unless a keyframe has just gone to it.
func (d *downlink) onKeyframeRequest(now time.Duration, ssrc uint32) {
	sub := d.subscriptionTo(ssrc)
	if sub == nil || !sub.stream.video {
		d.core.count(DroppedUnknownStream)
		return
	}
	s := sub.stream
	// Nothing more can be done for a first keyframe that is past repair, and not known to be whole.
	failed := sub.opening && now > d.peer.room.resendDeadline(s.keyframeAt)
	if !sub.flowing || s.packets.has(s.keyframe) && s.keyframe > sub.brokenAt && !failed {
		d.core.count(KeyframeRequestsLimited)
		return
	}
	sub.askForKeyframe(now)
}

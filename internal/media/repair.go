package media

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

const (
	// distrustFor is how long a subscriber's late NACKs break no chain, once one has proved false.
	distrustFor = 5 * time.Second
	keyframeRisk = 0.1
	viewersPerRisk = 3.0
)

// repair is one packet that is due to be sent out of order.
type repair struct {
	sub  *subscription
	seq  int64
	rank time.Duration
}

func (d *downlink) onNACK(now time.Duration, nack wire.RTCP) {
	sub := d.subscriptionTo(nack.MediaSSRC())
	if sub == nil {
		d.core.count(DroppedUnknownStream)
		return
	}
	for seq := range nack.NACKed {
		if reason, refused := sub.onNACK(now, wire.Extend(sub.stream.packets.end-1, seq)); refused {
			d.core.count(reason)
		}
	}
}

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
		if late && now < sub.distrustUntil {
			break
		}
		if record.flying&firstCopy != 0 && !record.overtaken && sub.down.reported(sub) && now > sub.distrustUntil {
			sub.down.inferNeighbours(now, record.transportSeq)
		}
		if record.ruleOut(record.nacked(now, sub.down.ledger.rtt)) {
			sub.onLost(now, seq, record)
			return RefusedLate, late
		}
		sub.needRepair(now, seq)
		reason = RefusedDuplicate
	case lost, queued:
		reason = RefusedDuplicate
	case awaited:
		reason = RefusedAwaited
	case delivered:
		if reason = RefusedDelivered; now-record.sentAt > 3*sub.down.ledger.rtt {
			sub.distrustUntil = now + distrustFor
		}
	case skipped:
		reason = RefusedUnsent
	}
	if late {
		reason = RefusedLate
	}
	return reason, true
}

func (sub *subscription) onCopyLost(now time.Duration, seq int64, record *delivery, copy copySet) {
	if record.ruleOut(copy) {
		sub.onLost(now, seq, record)
	} else {
		sub.needRepair(now, seq)
	}
}

// onLost takes word that no copy of a packet arrived.
func (sub *subscription) onLost(now time.Duration, seq int64, record *delivery) {
	record.state = lost
	born := sub.stream.packets.at(seq).born
	if now > sub.down.peer.room.resendDeadline(born) {
		sub.giveUp(now, seq, record)
		return
	}
	sub.hedge(now, seq, 1)
	sub.needRepair(now, seq)
}

// hedge asks for a keyframe before the deadline, when repair has become likely to
// fail. Every viewer pays for a keyframe, so it takes more in a class than in a pair.
func (sub *subscription) hedge(now time.Duration, seq int64, risk float64) {
	s, d := sub.stream, sub.down
	if !s.video || seq <= s.keyframe {
		return
	}
	left := d.peer.room.resendDeadline(s.packets.at(seq).born) - now
	if risk*math.Exp(-float64(left)/d.odds.tryTime) > keyframeRisk*(1+float64(len(s.subscriptions)-1)/viewersPerRisk) {
		sub.askForKeyframe(now)
	}
}

func (sub *subscription) giveUp(now time.Duration, seq int64, record *delivery) {
	record.state = skipped
	sub.down.totals.Refusals++
	sub.breakAt(now, seq)
}

func (sub *subscription) needRepair(at time.Duration, seq int64) {
	sub.settled = min(sub.settled, seq)
	sub.repairAt = min(sub.repairAt, at)
	sub.down.dueAt = min(sub.down.dueAt, at)
}

// dueRepairs returns the repairs that are due, the most urgent first.
func (d *downlink) dueRepairs(now time.Duration) []repair {
	repairs := d.core.repairs[:0]
	for _, sub := range d.subscriptions {
		if now >= sub.repairAt {
			repairs = sub.appendDue(now, repairs)
		}
	}
	if len(repairs) > 1 {
		slices.SortStableFunc(repairs, func(a, b repair) int {
			return cmp.Compare(a.rank, b.rank)
		})
	}
	return repairs
}

// appendDue looks over the unsettled packets, and sets when to look again.
func (sub *subscription) appendDue(now time.Duration, repairs []repair) []repair {
	s, d := sub.stream, sub.down
	sub.repairAt = never
	from := max(sub.settled, sub.deliveries.first, s.packets.first)
	sub.settled = sub.deliveries.end
	lostBytes, firstLost, firstDeadline := 0, int64(0), never
	for seq := from; seq < sub.deliveries.end; seq++ {
		record := sub.deliveries.at(seq)
		if record.state == delivered || record.state == skipped || record.state == awaited {
			continue
		}
		p := s.packets.at(seq)
		deadline := d.peer.room.resendDeadline(p.born)
		due, rank := now, p.born
		if !s.video {
			rank -= audioLead
		}
		switch {
		case record.state == queued:
			if s.bytes(p) == nil {
				d.core.count(DroppedQueued)
				sub.giveUp(now, seq, record)
				continue
			}
		case record.state == lost && now > deadline:
			d.core.count(d.shortOf(int(p.size)))
			sub.giveUp(now, seq, record)
			continue
		case record.state == lost:
			if lostBytes == 0 {
				firstLost, firstDeadline = seq, deadline
			}
			if lostBytes += int(p.size); s.video && !d.canAfford(lostBytes, deadline-now) && firstDeadline != never {
				d.core.count(RefusedBudget)
				sub.giveUp(now, firstLost, sub.deliveries.at(firstLost))
				lostBytes = 0
				continue
			}
		case now > deadline:
			continue
		default:
			var risk float64
			if due, risk = sub.blindCopy(now, record, p.born); due > deadline {
				continue
			}
			if due <= now {
				sub.hedge(now, seq, risk)
			}
			if deadline-now < 2*lastCall {
				rank -= lastCallLead
			}
			rank += time.Duration(float64(blindHandicap)*min(1, 2*(1-risk))) - time.Duration(float64(rankTime)*math.Log(risk))
		}
		sub.settled, sub.repairAt = min(sub.settled, seq), min(sub.repairAt, due)
		if due <= now && len(repairs) < cap(repairs) {
			repairs = append(repairs, repair{sub: sub, seq: seq, rank: rank})
		}
	}
	return repairs
}

// canAfford reports whether the tokens held, and those that media will earn in time, cover bytes.
func (d *downlink) canAfford(bytes int, within time.Duration) bool {
	return float64(bytes) <= float64(d.bucket.bytes())+d.peer.room.budget.Ratio*d.demand.bytesIn(within)
}

// shortOf names the limit that kept a packet of this size from being resent.
func (d *downlink) shortOf(size int) Counter {
	if d.bucket.bytes() < linkSize(size) {
		return RefusedBudget
	}
	return RefusedBandwidth
}

// sendRepairs sends from the head of repairs up to the given urgency, and returns the rest.
func (d *downlink) sendRepairs(now time.Duration, repairs []repair, upTo time.Duration) []repair {
	for ; len(repairs) > 0 && repairs[0].rank <= upTo && d.pacer.open(); repairs = repairs[1:] {
		r := repairs[0]
		switch record := r.sub.delivery(r.seq); {
		case record == nil:
		case record.state == queued:
			d.sendFirst(now, r.sub, r.seq, record)
		case record.state == lost:
			d.resend(now, r.sub, r.seq, 0, ResentLost)
		case record.state == sent:
			reserve := min(int(d.demand.bytesIn(blindReserve)), d.peer.room.budget.BurstBytes/2)
			d.resend(now, r.sub, r.seq, reserve, ResentBlind)
		}
	}
	return repairs
}

// onKeyframeRequest passes on a subscriber's request, unless a keyframe is on its way.
func (d *downlink) onKeyframeRequest(now time.Duration, ssrc uint32) {
	sub := d.subscriptionTo(ssrc)
	if sub == nil || !sub.stream.video {
		d.core.count(DroppedUnknownStream)
		return
	}
	if s := sub.stream; !sub.flowing || s.packets.has(s.keyframe) && s.keyframe > sub.brokenAt {
		d.core.count(KeyframeRequestsLimited)
		return
	}
	sub.askForKeyframe(now)
}

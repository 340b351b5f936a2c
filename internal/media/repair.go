package media

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Repairs and new video leave in the order of their rank, which is the time of
// their birth, moved by these.
const (
	// audioLead makes up for audio's earlier deadline.
	audioLead = 130 * ms
	// A copy that may not be needed takes the link from those that are. It waits
	// blindHandicap, riskHandicap more each time that its risk falls by e, and half as
	// long again as new video is waiting.
	blindHandicap = 130 * ms
	riskHandicap  = 50 * ms
	// lastCallLead is for a packet that will have no other chance.
	lastCallLead = 80 * ms
)

const (
	// hedgeRisk is the chance of a failed repair at which a keyframe is asked for
	// before the deadline. Every viewer pays for it, so the threshold rises by as
	// much again for each hedgeViewers.
	hedgeRisk    = 0.15
	hedgeViewers = 3
	// hedgeSilence is how overdue feedback is when the worst is assumed. In an outage,
	// which many may share, it is not: their keyframes would be the next storm.
	hedgeSilence = 180 * ms
)

// repair is one packet that is due to be sent out of order.
type repair struct {
	sub  *subscription
	seq  int64
	rank time.Duration
}

// onCopiesLost takes word that these copies did not arrive, and reports whether that leaves none.
func (sub *subscription) onCopiesLost(now time.Duration, seq int64, record *delivery, copies copySet) bool {
	sub.needRepair(now, seq)
	if !record.ruleOut(copies) {
		return false
	}
	record.state = lost
	if now > sub.down.peer.room.resendDeadline(sub.stream.packets.at(seq).born) {
		sub.giveUp(now, seq)
	} else {
		sub.hedge(now, seq, 1)
	}
	return true
}

// hedge asks for a keyframe when a packet that is missing with this risk is likely to stay so.
func (sub *subscription) hedge(now time.Duration, seq int64, risk float64) {
	s, d := sub.stream, sub.down
	if !s.video || seq <= s.keyframe {
		return
	}
	if d.silence.overdue > hedgeSilence && !d.silence.outage {
		risk = 1
	}
	left := d.peer.room.playDeadline(s.packets.at(seq).born) - now
	if risk*math.Exp(-float64(left)/d.odds.fading) > hedgeRisk*(1+float64(len(s.subscriptions)-1)/hedgeViewers) {
		sub.askForKeyframe(now)
	}
}

func (sub *subscription) giveUp(now time.Duration, seq int64) {
	sub.deliveries.at(seq).state = skipped
	sub.down.totals.Refusals++
	if sub.stream.video {
		sub.breakAt(now, seq)
	}
}

// needRepair has a packet looked at again by the given time.
func (sub *subscription) needRepair(at time.Duration, seq int64) {
	sub.settled = min(sub.settled, seq)
	sub.repairAt = min(sub.repairAt, at)
	sub.down.dueAt = min(sub.down.dueAt, at)
}

// dueRepairs returns the repairs that are due, by rank.
func (d *downlink) dueRepairs(now time.Duration) []repair {
	repairs := d.core.repairs[:0]
	for _, sub := range d.subscriptions {
		if now >= sub.repairAt {
			repairs = sub.appendDue(now, repairs)
		}
	}
	if len(repairs) > 1 {
		slices.SortStableFunc(repairs, func(a, b repair) int { return cmp.Compare(a.rank, b.rank) })
	}
	return repairs
}

// appendDue looks over the unsettled packets, and sets when to look again.
func (sub *subscription) appendDue(now time.Duration, repairs []repair) []repair {
	from := max(sub.settled, sub.deliveries.first, sub.stream.packets.first)
	sub.settled, sub.repairAt = sub.deliveries.end, never
	var owed debt
	for seq := from; seq < sub.deliveries.end; seq++ {
		due, rank := now, sub.stream.packets.at(seq).born
		switch record := sub.deliveries.at(seq); record.state {
		case delivered, skipped, awaited:
			continue
		case queued, lost:
			if sub.giveUpIfHopeless(now, seq, &owed) {
				continue
			}
		case sent:
			if due, rank = sub.insurance(now, seq, record); due == never {
				continue
			}
		}
		sub.settled, sub.repairAt = min(sub.settled, seq), min(sub.repairAt, due)
		if !sub.stream.video {
			rank -= audioLead
		}
		if due <= now && len(repairs) < cap(repairs) {
			repairs = append(repairs, repair{sub: sub, seq: seq, rank: rank})
		}
	}
	return repairs
}

// debt is a stream's lost video so far, from the first such packet.
type debt struct {
	first int64
	bytes int
}

// giveUpIfHopeless takes a packet that the subscriber lacks, and reports whether it will never be sent.
func (sub *subscription) giveUpIfHopeless(now time.Duration, seq int64, owed *debt) bool {
	s, d := sub.stream, sub.down
	p := s.packets.at(seq)
	left, tokens := d.peer.room.resendDeadline(p.born)-now, d.bucket.bytes()
	var why Counter
	switch {
	case sub.deliveries.at(seq).state == queued:
		if s.bytes(p) != nil {
			return false
		}
		why = DroppedQueued
	case left < 0 && tokens < linkSize(int(p.size))+sub.keptFrom(seq, 0):
		why = RefusedBudget
	case left < 0, !s.video && d.estimator.congested && now-p.born > audioDeadline:
		why = RefusedBandwidth // Late audio would only push out audio that need not be.
	case !s.video:
		return false
	default:
		// A gap is repaired whole or not at all, from the tokens held and those earned in time.
		*owed = debt{first: cmp.Or(owed.first, seq), bytes: owed.bytes + int(p.size)}
		if float64(owed.bytes-tokens) <= d.peer.room.budget.Ratio*d.demand.bytesIn(left) {
			return false
		}
		why, seq, *owed = RefusedBudget, owed.first, debt{}
	}
	d.core.count(why)
	sub.giveUp(now, seq)
	return true
}

// insurance returns when a packet that may have arrived is due again, and its rank then.
func (sub *subscription) insurance(now time.Duration, seq int64, record *delivery) (due, rank time.Duration) {
	born := sub.stream.packets.at(seq).born
	deadline := sub.down.peer.room.playDeadline(born)
	if now > deadline {
		return never, 0
	}
	due, risk := sub.insure(now, record, born)
	if due > now {
		return due, 0
	}
	sub.hedge(now, seq, risk)
	handicap := float64(blindHandicap)*min(1, (1-risk)/likelyLost) - float64(riskHandicap)*math.Log(risk)
	rank = born + time.Duration(handicap) + sub.down.waited/2
	if deadline-now < 2*lastCall {
		rank -= lastCallLead
	}
	return due, rank
}

// sendRepairs sends from the head of repairs up to the given rank, and returns the rest.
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
			d.resend(now, r.sub, r.seq, d.odds.reserve, ResentBlind)
		}
	}
	return repairs
}

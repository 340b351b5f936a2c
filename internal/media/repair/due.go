package repair

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Repairs and new video leave in the order of their rank, which is the time of
// their birth, moved by these.
const (
	// audioLead makes up for audio's earlier deadline.
	audioLead = 130 * ms
	// smallLead is for a small encoding. It takes little of the link, and is what moves while a large one waits.
	smallLead = 300 * ms
	// A copy that may not be needed takes the link from those that are. It waits
	// blindHandicap, less if it is likelier to be needed than not, riskHandicap more
	// each time that its risk falls by e, and half as long again as new video is waiting.
	blindHandicap = 130 * ms
	riskHandicap  = 50 * ms
	// lastCallLead is for a packet that will have no other chance.
	lastCallLead = 80 * ms
)

// Due is one packet that should be sent out of order.
type Due struct {
	Seq   int64
	Rank  time.Duration // new video's is its time of birth
	Track int           // as AppendDue was told
}

// Need is why a packet should be sent.
type Need uint8

// The needs.
const (
	None      Need = iota
	Unsent         // the uplink repaired it, and this is its first send
	Lost           // the subscriber lacks it
	Insurance      // the subscriber may
)

// Need says what a packet that was due needs by now, and how many tokens its resend must leave.
func (t *Track) Need(seq int64) (need Need, reserve int) {
	switch record := t.delivery(seq); {
	case record == nil:
	case record.state == queued:
		return Unsent, 0
	case record.state == lost:
		return Lost, t.keptFrom(seq, 0)
	case record.state == sent && (!t.link.mending || !t.stream.Video):
		return Insurance, t.keptFrom(seq, t.link.odds.reserve)
	}
	return None, 0
}

// Lead is how much sooner than a large video's the track's packets leave a queue.
func (t *Track) Lead() time.Duration {
	switch {
	case !t.stream.Video && t.link.CarriesSmall: // Audio stays ahead of every video.
		return audioLead + smallLead
	case !t.stream.Video:
		return audioLead
	case t.stream.Small:
		return smallLead
	}
	return 0
}

// Sort puts the due packets of a link's tracks in the order of sending.
func Sort(due []Due) {
	slices.SortStableFunc(due, func(a, b Due) int { return cmp.Compare(a.Rank, b.Rank) })
}

// AppendDue looks over the unsettled packets, gives up those that are hopeless, and
// appends those that are due, as far as the list has capacity. They stay due until they are sent.
func (t *Track) AppendDue(now time.Duration, track int, list []Due) []Due {
	d := &t.deliveries
	from := max(t.settled, d.first, t.stream.Packets.First())
	t.settled, t.dueAt = t.Next(), unit.Never
	var owed debt
	for seq := from; seq < d.end; seq++ {
		record := d.nextOpen(seq)
		if record == nil {
			if seq = max(seq, d.plainFrom); seq == d.end || t.quietFrom(now, seq) {
				break
			}
			plain := d.plainAt(seq).record(seq)
			record = &plain
		}
		var due, rank time.Duration
		if seq = record.seq; record.state == sent {
			if due, rank = t.insurance(now, seq, record); due == unit.Never {
				continue
			}
		} else if due, rank = now, t.born(seq); t.giveUpIfHopeless(now, seq, &owed) {
			continue
		}
		t.lookAgain(due, seq)
		if seq > t.troubled && now < t.quietUntil(record.sentAt, record.untroubled()) {
			break // Those after it were sent later, and are just as quiet.
		}
		if due <= now && len(list) < cap(list) {
			list = append(list, Due{Seq: seq, Rank: rank - t.Lead(), Track: track})
		}
	}
	return list
}

// quietFrom reports whether the plain packets from one on need no insurance yet, and then sets the time to look again.
func (t *Track) quietFrom(now time.Duration, seq int64) bool {
	oldest := t.deliveries.plainAt(seq)
	until := t.quietUntil(oldest.at, true)
	if until == unit.Never {
		return true
	}
	if now >= until || now > t.link.insuredUntil(oldest.born()) {
		return false
	}
	t.lookAgain(until, seq)
	return true
}

// insurance returns when a packet that may have arrived is due again, and its rank then.
func (t *Track) insurance(now time.Duration, seq int64, record *delivery) (due, rank time.Duration) {
	born := t.born(seq)
	deadline := t.link.insuredUntil(born)
	if now > deadline {
		return unit.Never, 0
	}
	due, risk := t.insure(now, seq, record)
	if due > now {
		return due, 0
	}
	t.hedge(now, seq, risk)
	handicap := float64(blindHandicap)*min(1, 2*(1-risk)) - float64(riskHandicap)*math.Log(risk)
	rank = born + time.Duration(handicap) + t.link.Waited/2
	if deadline-now < 2*lastCall {
		rank -= lastCallLead
	}
	return due, rank
}

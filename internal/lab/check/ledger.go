package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
)

// entry is a packet that was sent to a member.
type entry struct {
	at     time.Duration
	mark   uint64
	packet packetID
	size   int
}

type packetID struct {
	ssrc   uint32
	number int64
}

// Retime judges the budget afresh, by when each copy of each packet really left. It needs Mark.
// The times may be on any clock: the quickest passage counts as instant, which can only make a departure later.
func (r *Room) Retime(departures func(mark uint64) []time.Duration) {
	r.promises.Budget = report.Promise{}
	for _, m := range r.members {
		m.retime(departures)
		var account account
		sent := map[packetID]bool{}
		for _, e := range m.ledger {
			budget := account.advance(e.at, r.budgets.periods)
			if !sent[e.packet] {
				sent[e.packet] = true
				account.earn(budget.Ratio * float64(e.size))
			} else {
				m.spend(&account, e.at, packet{ssrc: e.packet.ssrc, seq: uint16(e.packet.number)}, e.size, budget)
			}
		}
	}
}

func (m *Member) retime(departures func(mark uint64) []time.Duration) {
	left, copies := map[int]time.Duration{}, map[uint64]int{}
	var offset time.Duration
	for i, e := range m.ledger {
		if times := departures(e.mark); copies[e.mark] < len(times) {
			left[i] = times[copies[e.mark]]
			if copies[e.mark]++; len(left) == 1 || e.at-left[i] < offset {
				offset = e.at - left[i]
			}
		}
	}
	for i, at := range left {
		m.ledger[i].at = at + offset
	}
	slices.SortStableFunc(m.ledger, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
}

package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const largestPacket = 1500

// charge is what one packet does to a person's budget.
type charge struct {
	at            record.Time
	media, resent int
}

// budget checks every window within the time for which one budget was certainly in force.
func (t *trial) budget() *Check {
	c := &Check{Name: "budget", Unit: "resends"}
	charges := map[record.Person][]charge{}
	unseen := 0
	for _, session := range t.Sessions {
		eachCopy(session, func(packet *record.Packet, resend bool) {
			// What the real network lost may all have been media.
			next := charge{at: packet.At, media: int(packet.Unseen) * largestPacket}
			unseen += int(packet.Unseen)
			if resend {
				next.resent = int(packet.Size)
			} else if isMedia(*packet) {
				next.media += int(packet.Size)
			}
			member := record.Person{Room: session.Room, Member: session.Member} // All their devices share it.
			charges[member] = append(charges[member], next)
		})
	}
	closest := 0.0
	for who, all := range charges {
		slices.SortStableFunc(all, func(a, b charge) int { return cmp.Compare(a.at, b.at) })
		writes := t.writes[register{who.Room, record.BudgetKey}]
		for i, write := range writes {
			budget, span := write.Value.Budget, t.inForce(writes, i)
			// excess is the most by which any window that ends here is over the ratio.
			excess := 0.0
			first, _ := slices.BinarySearchFunc(all, span.From, func(c charge, at record.Time) int { return cmp.Compare(c.at, at) })
			for _, next := range all[first:] {
				if next.at > span.To {
					break
				}
				excess = max(0, excess-budget.Ratio*float64(next.media)) + float64(next.resent)
				if next.resent == 0 {
					continue
				}
				c.Checked++
				closest = max(closest, excess/float64(max(budget.Burst, 1)))
				if excess > float64(budget.Burst)+1e-6 {
					c.fail(next.at, "%v was resent %.0f bytes above the ratio of %+v, acknowledged at %v", who, excess, budget, write.Acked)
					excess = 0
				}
			}
		}
	}
	c.Note = fmt.Sprintf("; at most %.1f%% of a burst used; %d packets unseen", 100*closest, unseen)
	return c
}

package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// hopAdds is the most that a relay adds to a packet: its transport-wide number, and the header of RTX.
const hopAdds = 8 + 2

// charge is what one packet does to a person's budget.
type charge struct {
	at            record.Time
	session       *record.Session
	media, resent int
}

// budget checks every window within the time for which one budget was certainly in force.
func (t *trial) budget() *Check {
	c := &Check{Name: "budget", Unit: "resends"}
	charges := map[record.Person][]charge{}
	unseen := 0
	for _, session := range t.Sessions {
		got, last := map[record.ID]bool{}, session.Opened
		eachCopy(session, func(packet *record.Packet, resend bool) {
			next := charge{at: packet.At, session: session, media: t.mostUnseen(session, got, int(packet.Unseen), record.Span{From: last, To: packet.At})}
			got[packet.ID], last = true, packet.At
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
			span := t.inForce(writes, i)
			first, _ := slices.BinarySearchFunc(all, span.From, func(c charge, at record.Time) int { return cmp.Compare(c.at, at) })
			// excesses are, for each bucket, the most by which any window that ends here is over the ratio.
			excesses := map[bool]float64{}
			budget, spell := write.Value.Budget, t.pendingRestore(writes, i)
			for _, next := range all[first:] {
				if next.at > span.To {
					break
				}
				bucket := next.leftBehind(spell)
				excess := max(0, excesses[bucket]-budget.Ratio*float64(next.media)) + float64(next.resent)
				if excesses[bucket] = excess; next.resent == 0 {
					continue
				}
				c.Checked++
				closest = max(closest, excess/float64(max(budget.Burst, 1)))
				if excess > float64(budget.Burst)+1e-6 {
					c.fail(next.at, "%v was resent %.0f bytes above the ratio of %+v, acknowledged at %v, the last by %s",
						who, excess, budget, write.Acked, next.session.Relay)
					excesses[bucket] = 0
				}
			}
		}
	}
	c.Note = fmt.Sprintf("; at most %.1f%% of a burst used; %d packets unseen", 100*closest, unseen)
	return c
}

// mostUnseen is the most media that so many packets can have held, which the network lost in a gap:
// the largest of those that the relay then had for the session, and that it had not got.
func (t *trial) mostUnseen(to *record.Session, got map[record.ID]bool, packets int, gap record.Span) (bytes int) {
	if packets == 0 {
		return 0
	}
	sizes := map[record.ID]int{}
	for _, from := range t.Sessions {
		if !feeds(from, to) {
			continue
		}
		for _, p := range from.Sent {
			if p.At != 0 && p.At > gap.From-ResumeLimit && p.Began <= gap.To && !got[p.ID] {
				sizes[p.ID] = max(sizes[p.ID], int(p.Size)+hopAdds)
			}
		}
	}
	for _, size := range slices.Sorted(maps.Values(sizes))[max(0, len(sizes)-packets):] {
		bytes += size
	}
	return bytes
}

// pendingRestore gives the spell of the relay for which writes[i] stayed pending, if that is a rebuild's restore.
func (t *trial) pendingRestore(writes []record.Write, i int) record.Spell {
	for _, spell := range t.Awaited {
		if i > 0 && writes[i-1].Began < spell.From && spell.From <= writes[i].Began && writes[i].Began <= spell.To {
			return spell
		}
	}
	return record.Spell{}
}

// leftBehind reports whether the awaited relay sent this to a device from before the rebuild. No acknowledged
// change has ended that device's stay, so it has a bucket there beside its member's in the restored room.
func (c charge) leftBehind(awaited record.Spell) bool {
	return c.session.Relay == awaited.Node && c.session.Since < awaited.From && c.at <= awaited.To
}

package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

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
		eachCopy(session, func(packet record.Packet, resend bool) {
			// What the real network lost may all have been media.
			next := charge{at: packet.At, media: int(packet.Unseen) * largestPacket}
			unseen += int(packet.Unseen)
			if resend {
				next.resent = int(packet.Size)
			} else if isMedia(packet) {
				next.media += int(packet.Size)
			}
			charges[session.Person] = append(charges[session.Person], next)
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

// ageLimit is the longest limit that may have been in force.
func (t *trial) ageLimit(room string, at record.Time) (limit time.Duration) {
	for _, write := range possible(t.writes[register{room, record.BudgetKey}], record.Span{From: at - t.Transit, To: at}) {
		limit = max(limit, time.Duration(write.Value.Budget.MaxAgeMS)*time.Millisecond)
	}
	return limit
}

// bornBefore is the latest time from which the relay can have counted a packet's age.
func (t *trial) bornBefore(sent *original, resent record.Time) record.Time {
	born := sent.born
	if t.Transit > 0 { // A real network may have lost any copy.
		for _, packet := range sent.copies {
			if packet.At < resent {
				born = max(born, packet.At)
			}
		}
	}
	return born
}

func (t *trial) age() *Check {
	c := &Check{Name: "age", Unit: "resends"}
	closest, excused := -time.Hour, 0
	allowances := t.gapAllowances()
	for _, session := range t.Sessions {
		eachCopy(session, func(packet record.Packet, resend bool) {
			sent := t.published[packet.ID]
			if !resend || sent == nil {
				return
			}
			c.Checked++
			age, limit := packet.At-t.bornBefore(sent, packet.At), t.ageLimit(session.Room, packet.At)
			switch {
			case age <= limit+t.Transit:
				closest = max(closest, age-limit)
			case spend(allowances[session.Relay], packet.At):
				excused++
			default:
				c.fail(packet.At, "%s resent %+v to %v at the age of %v, past %v", session.Relay, packet.ID, session.Person, age, limit)
			}
		})
	}
	c.Note = fmt.Sprintf("; the oldest had %v left; %d more were late but counted as in the gap", -closest.Round(10*time.Microsecond), excused)
	return c
}

// allowance is a number of late resends that a relay owned up to, between two scrapes.
type allowance struct {
	record.Span
	left float64
}

func (t *trial) gapAllowances() map[string][]allowance {
	allowances, last := map[string][]allowance{}, map[string]record.Scrape{}
	for _, scrape := range t.Scrapes {
		before := last[scrape.Relay]
		if rise := scrape.InGap - before.InGap; rise > 0 {
			// A counter may be published some time after the send.
			span := record.Span{From: before.From - time.Second, To: scrape.To}
			allowances[scrape.Relay] = append(allowances[scrape.Relay], allowance{span, rise})
		}
		last[scrape.Relay] = scrape
	}
	return allowances
}

func spend(allowances []allowance, at record.Time) bool {
	for i := range allowances {
		if a := &allowances[i]; a.left > 0 && a.From <= at && at <= a.To {
			a.left--
			return true
		}
	}
	return false
}

// lateCounted relies on pion, which repeats a NACK for seconds: a relay that resent much has had late ones.
func (t *trial) lateCounted() *Check {
	const manyResends = 1000
	c := &Check{Name: "late", Unit: "relays' counts of late NACKs"}
	resends, counted := map[string]int{}, map[string]float64{}
	for _, session := range t.Sessions {
		eachCopy(session, func(_ record.Packet, resend bool) {
			if resend {
				resends[session.Relay]++
			}
		})
	}
	for _, scrape := range t.Scrapes {
		counted[scrape.Relay] = max(counted[scrape.Relay], scrape.LateNACKs)
	}
	for relay, late := range counted {
		if late > 0 || resends[relay] >= manyResends {
			if c.Checked++; late == 0 {
				c.fail(t.Measured.To, "%s counted no late NACK", relay)
			}
		}
	}
	return c
}

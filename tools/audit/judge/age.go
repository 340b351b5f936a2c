package judge

import (
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// oneBatch is the most that a relay hands to one system call, and so the most that a pause in it can make late.
const oneBatch = 64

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
	closest, inGap, captured := -time.Hour, 0, 0
	allowances, ages := t.gapAllowances(), t.capturedAges()
	for _, session := range t.Sessions {
		eachCopy(session, func(packet *record.Packet, resend bool) {
			sent := t.published[packet.ID]
			if !resend || sent == nil {
				return
			}
			c.Checked++
			age, limit := packet.At-t.bornBefore(sent, packet.At), t.ageLimit(session.Room, packet.At)
			slack, where := t.Transit, "at the tap"
			if exact, ok := ages[packet]; ok {
				age, slack, where = exact, 0, "on its machine"
				captured++
			}
			switch {
			case age <= limit+slack:
				closest = max(closest, age-limit)
			case inGap < oneBatch && spend(allowances[session.Relay], packet.At):
				inGap++
			default:
				c.fail(packet.At, "%s resent %+v to %v at the age of %v %s, past %v", session.Relay, packet.ID, session.Person, age, where, limit)
			}
		})
	}
	c.Note = fmt.Sprintf("; the oldest had %v left", -closest.Round(10*time.Microsecond))
	if inGap > 0 { // That is only the relay's own word, so it is no pass.
		t.doubt("%d resends were late, and their relays say that they were paused inside a system call", inGap)
	}
	if len(t.Captures) > 0 {
		c.Note += fmt.Sprintf("; %d timed by a capture", captured)
		if captured == 0 {
			t.doubt("the captures timed no resend")
		}
	}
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
		if rise := scrape.InGap - before.InGap; rise > 0 && !scrape.Filtered {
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
		eachCopy(session, func(_ *record.Packet, resend bool) {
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

package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	never record.Time = math.MaxInt64 / 2
	// The times under "Calls that get no answer" in docs/api.md.
	pauseLimit = time.Second
	cutLimit   = 3 * time.Second
)

// register is one thing that can be changed: a room's budget, or one of its members.
type register struct{ room, key string }

// indexWrites orders each register's writes, after one that stands for its absence.
func (t *trial) indexWrites() {
	t.writes = map[register][]record.Write{}
	for _, write := range t.Writes {
		name := register{write.Room, write.Key}
		if t.writes[name] == nil {
			t.writes[name] = []record.Write{{Began: -never, Acked: -never}}
		}
		write.Acked = cmp.Or(write.Acked, never)
		t.writes[name] = append(t.writes[name], write)
	}
	// A write that was given up may take effect until the next is acknowledged.
	for _, writes := range t.writes {
		for i := len(writes) - 2; i > 0; i-- {
			if writes[i].GivenUp {
				writes[i].Acked = writes[i+1].Acked
			}
		}
	}
}

// bounds gives the writes whose value may hold at some time in span: from the last that was
// acknowledged before it, up to the last that began within it.
func bounds(writes []record.Write, span record.Span) (from, to int) {
	from = sort.Search(len(writes), func(i int) bool { return writes[i].Acked >= span.From })
	to = sort.Search(len(writes), func(i int) bool { return writes[i].Began > span.To })
	return max(from-1, 0), to
}

func possible(writes []record.Write, span record.Span) []record.Write {
	from, to := bounds(writes, span)
	return writes[from:to]
}

// inForce is when packets that arrive were certainly sent under writes[i].
func (t *trial) inForce(writes []record.Write, i int) record.Span {
	span := record.Span{From: writes[i].Acked + t.Transit, To: never}
	if i+1 < len(writes) {
		span.To = writes[i+1].Began
	}
	return span
}

func (t *trial) stored() *Check {
	c := &Check{Name: "stored", Unit: "reads of a budget or member", Note: fmt.Sprintf("; %d changes", len(t.Writes))}
	c.Checked = t.linearizable(c, false)
	return c
}

// voided wants a change that was given up to stay without effect, once a later one is acknowledged.
func (t *trial) voided() *Check {
	c := &Check{Name: "voided", Unit: "changes that were given up"}
	for _, write := range t.Writes {
		if write.GivenUp {
			c.Checked++
		}
	}
	c.Note = fmt.Sprintf("; %d reads of them", t.linearizable(c, true))
	return c
}

// held wants a node to refuse a change without a deadline that its pause or a cut has held up.
func (t *trial) held() *Check {
	c := &Check{Name: "held", Unit: "changes held up by a pause or a cut"}
	for _, held := range t.Held {
		lay, limit, by := held.To-held.From, pauseLimit, "pause"
		if held.Cut {
			limit, by = cutLimit, "cut"
		}
		if lay < limit {
			continue
		}
		if c.Checked++; held.Stored || held.Status/100 == 2 {
			c.fail(held.From, "%s was made (status %d) after %v in a %s", held.Room, held.Status, lay.Round(time.Millisecond), by)
		}
	}
	return c
}

// linearizable judges the registers with a write that was given up, or the others, and counts their reads. With one writer to a
// register, a read shows no write older than one acknowledged or read before it began, and none that had not begun when it ended.
func (t *trial) linearizable(c *Check, givenUp bool) (checked int) {
	reads := map[string][]record.Read{}
	for _, read := range t.Reads {
		reads[read.Room] = append(reads[read.Room], read)
	}
	for name, writes := range t.writes {
		if slices.ContainsFunc(writes, func(w record.Write) bool { return w.GivenUp }) != givenUp {
			continue
		}
		inOrder := reads[name.room]
		slices.SortFunc(inOrder, func(a, b record.Read) int { return cmp.Compare(a.To, b.To) })
		newestSeen := make([]int, 1, len(inOrder)+1) // By the number of reads that have ended.
		for i, read := range inOrder {
			checked++
			from, to := bounds(writes, read.Span)
			from = max(from, newestSeen[sort.Search(i, func(j int) bool { return inOrder[j].To >= read.From })])
			value := read.Values[name.key]
			found := slices.IndexFunc(writes[from:to], func(w record.Write) bool { return w.Value == value })
			if found < 0 {
				c.fail(read.From, "%s read %s of %s as %+v, not %+v%s", read.URL, name.key, name.room, value, writes[from].Value, history(writes[:from], value))
			}
			newestSeen = append(newestSeen, max(newestSeen[i], from+found))
		}
	}
	return checked
}

func history(writes []record.Write, value record.Value) string {
	for _, write := range slices.Backward(writes) {
		if write.Value == value && write.GivenUp {
			return fmt.Sprintf(" (that was tried once, at %.3fs, and given up)", write.Began.Seconds())
		}
		if write.Value == value && write.Began > 0 {
			return fmt.Sprintf(" (that was acknowledged at %.3fs, after %d unanswered tries)", write.Acked.Seconds(), write.Abandoned)
		}
	}
	return ""
}

// removal is when the first removal of a session's member after it opened was acknowledged.
func (t *trial) removal(session *record.Session) record.Time {
	writes := t.writes[register{session.Room, session.Member}]
	for _, write := range possible(writes, record.Span{From: session.Opened, To: never}) {
		if write.Value.Name == "" {
			return write.Acked
		}
	}
	return never
}

// removed wants no media to or from a member once their removal is acknowledged.
func (t *trial) removed() *Check {
	c := &Check{Name: "removed", Unit: "sessions of removed members"}
	removals := map[*record.Session]record.Time{}
	for _, session := range t.Sessions {
		if removals[session] = t.removal(session); removals[session] != never {
			c.Checked++
		}
	}
	for _, session := range t.Sessions {
		for _, packet := range session.Received {
			sent, source := t.published[packet.ID], t.sources[packet.SSRC]
			if sent == nil || !isMedia(packet) {
				continue
			}
			if packet.At > removals[session]+t.Transit {
				c.fail(packet.At, "%s sent media to %v, %v after the removal", session.Relay, session.Person, packet.At-removals[session])
				break
			}
			if sent.born > removals[source]+t.Transit {
				c.fail(packet.At, "%s forwarded what %v sent %v after the removal", session.Relay, source.Person, sent.born-removals[source])
				break
			}
		}
	}
	return c
}

func (t *trial) tokens() *Check {
	c := &Check{Name: "tokens", Unit: "tries of a void token", Checked: len(t.Replays)}
	for _, replay := range t.Replays {
		if replay.Welcomed {
			c.fail(replay.At, "%s welcomed a void token of %v", replay.URL, replay.Person)
		}
	}
	return c
}

// admitted wants no stay to be ended but by its member's removal, or its room's deletion.
func (t *trial) admitted() *Check {
	c := &Check{Name: "admitted", Unit: "sessions", Checked: len(t.Sessions)}
	for _, refusal := range t.Refusals {
		key := map[string]string{"removed": refusal.Member, "no_room": record.BudgetKey}[refusal.Code]
		writes := possible(t.writes[register{refusal.Room, key}], record.Span{From: refusal.At, To: refusal.At})
		if !slices.ContainsFunc(writes, func(w record.Write) bool { return w.Value == record.Value{} }) {
			c.fail(refusal.At, "%v was sent away with %q", refusal.Person, refusal.Code)
		}
	}
	return c
}

func (t *trial) oneOwner() *Check {
	c := &Check{Name: "one owner", Unit: "epochs"}
	owners := map[record.Route]string{}
	for _, route := range t.Routes {
		if route.Owner == "" {
			continue
		}
		epoch := record.Route{Room: route.Room, Epoch: route.Epoch}
		if owner, known := owners[epoch]; !known {
			c.Checked++
		} else if owner != route.Owner {
			c.fail(route.At, "epoch %d of %s has the owners %s and %s", route.Epoch, route.Room, owner, route.Owner)
		}
		owners[epoch] = route.Owner
	}
	if len(t.Faults) > 0 {
		c.Note = fmt.Sprintf("; %d lessons left a relay that no fault hit", t.needlessMoves())
	}
	return c
}

// needlessMoves are counted, and are no violation: no promise says that a room stays.
func (t *trial) needlessMoves() (count int) {
	last := map[string]record.Route{}
	for _, route := range t.Routes {
		former := last[route.Room]
		if route.Epoch <= former.Epoch || !slices.ContainsFunc(t.Regulars, func(p record.Person) bool { return p.Room == route.Room }) {
			continue
		}
		last[route.Room] = route
		moment := record.Span{From: route.At - ResumeLimit, To: route.At}
		explains := func(f record.Fault) bool { return f.Overlaps(moment) && (f.Double || f.Node == former.Owner) }
		if former.Owner != "" && t.Measured.Overlaps(record.Span{From: route.At, To: route.At}) && !slices.ContainsFunc(t.Faults, explains) {
			count++
		}
	}
	return count
}

package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const never record.Time = math.MaxInt64 / 2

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

// stored wants reads to be linearizable. With one writer to a register, that is: a read shows no
// write older than one acknowledged or read before it began, and none that had not begun when it ended.
func (t *trial) stored() *Check {
	c := &Check{Name: "stored", Unit: "reads of a budget or member", Note: fmt.Sprintf("; %d changes", len(t.Writes))}
	reads := map[string][]record.Read{}
	for _, read := range t.Reads {
		reads[read.Room] = append(reads[read.Room], read)
	}
	for name, writes := range t.writes {
		inOrder := reads[name.room]
		slices.SortFunc(inOrder, func(a, b record.Read) int { return cmp.Compare(a.To, b.To) })
		newestSeen := make([]int, 1, len(inOrder)+1) // By the number of reads that have ended.
		for i, read := range inOrder {
			c.Checked++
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
	return c
}

func history(writes []record.Write, value record.Value) string {
	for _, write := range slices.Backward(writes) {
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

// admitted wants no stay to be ended but by its member's removal.
func (t *trial) admitted() *Check {
	c := &Check{Name: "admitted", Unit: "sessions", Checked: len(t.Sessions)}
	for _, refusal := range t.Refusals {
		writes := possible(t.writes[register{refusal.Room, refusal.Member}], record.Span{From: refusal.At, To: refusal.At})
		if refusal.Code != "removed" || !slices.ContainsFunc(writes, func(w record.Write) bool { return w.Value.Name == "" }) {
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
	return c
}

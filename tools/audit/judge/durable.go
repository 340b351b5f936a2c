package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// The times under "Calls that get no answer" in docs/api.md.
	pauseLimit = time.Second
	cutLimit   = 3 * time.Second
)

func (t *trial) stored() *Check {
	c := &Check{Name: "stored", Unit: "reads of a budget or member", Note: fmt.Sprintf("; %d changes", len(t.Writes))}
	c.Checked = t.linearizable(c, false)
	return c
}

// voided wants a change that was given up to stay without effect, once a later one is acknowledged.
func (t *trial) voided() *Check {
	c := &Check{Name: "voided", Unit: "changes that were given up", optional: true}
	for _, write := range t.Writes {
		if write.GivenUp {
			c.Checked++
		}
	}
	c.Note = fmt.Sprintf("; %d reads of them", t.linearizable(c, true))
	return c
}

// quorum wants no change to be acknowledged while most of the store is down.
func (t *trial) quorum() *Check {
	c := &Check{Name: "quorum", Unit: "changes tried without one", optional: true}
	for _, span := range t.NoQuorum {
		for _, write := range t.Writes {
			tried := record.Span{From: write.Began, To: cmp.Or(write.Acked, never)}
			if write.GivenUp || !span.Overlaps(tried) {
				continue
			}
			if c.Checked++; span.Holds(tried) {
				c.fail(write.Acked, "a change to %s of %s was acknowledged with most of the store down", write.Key, write.Room)
			}
		}
	}
	return c
}

// held wants a node to refuse a change without a deadline that its pause or a cut has held up.
func (t *trial) held() *Check {
	c := &Check{Name: "held", Unit: "changes held up by a pause or a cut", optional: true}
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

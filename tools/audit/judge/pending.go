package judge

import (
	"cmp"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// PendingLimit is how long a change may wait while no fault is in force and every node is ready.
// It allows for one call that was lost in the fault, and for the wait after a former owner's clients have left.
const PendingLimit = 10 * time.Second

// pending lets a change wait for as long as a fault lasts, and wants it acknowledged soon afterwards.
func (t *trial) pending() *Check {
	c := &Check{Name: "pending", Unit: "changes"}
	var calm []record.Span
	from := -never
	for _, f := range t.Faults {
		calm, from = append(calm, record.Span{From: from, To: f.From}), cmp.Or(f.Ready, never)
	}
	if t.Transit == 0 { // Others' faults are not on record.
		calm = append(calm, record.Span{From: from, To: never})
	}
	var longest, longestCalm time.Duration
	for _, write := range t.Writes {
		if write.GivenUp {
			continue
		}
		c.Checked++
		tried := record.Span{From: write.Began, To: cmp.Or(write.Acked, t.Measured.To)}
		longest = max(longest, tried.To-tried.From)
		for _, span := range calm {
			took := min(span.To, tried.To) - max(span.From, tried.From)
			if longestCalm = max(longestCalm, took); took > PendingLimit {
				c.fail(write.Began, "a change to %s of %s was not acknowledged for %v without a fault", write.Key, write.Room, took.Round(time.Millisecond))
			}
		}
	}
	c.Note = fmt.Sprintf("; the slowest took %.1f s, and %.1f s without a fault", longest.Seconds(), longestCalm.Seconds())
	return c
}

// recovery wants the cluster to mend itself.
func (t *trial) recovery() *Check {
	c := &Check{Name: "recovery", Unit: "faults and changes", Checked: len(t.Faults) + len(t.Writes), Note: fmt.Sprintf("; %d faults", len(t.Faults))}
	for _, mishap := range t.Mishaps {
		// The audit carries every packet, so no cluster can work while it is behind.
		stalled := t.stalled(record.Span{From: mishap.At - mishap.Waited, To: mishap.At}) > mishap.Waited/2
		t.failUnlessStalled(c, stalled, mishap.At, "%s", mishap.What)
	}
	return c
}

package judge

import (
	"cmp"
	"fmt"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// answerLimit is how long a change may go unacknowledged. Only a node that is kept away is out for half as long, and that time is not counted.
const answerLimit = 40 * time.Second

// recovery wants the cluster to mend itself, and every change to be acknowledged in the end.
func (t *trial) recovery() *Check {
	c := &Check{Name: "recovery", Unit: "faults and changes", Checked: len(t.Faults) + len(t.Writes)}
	for _, mishap := range t.Mishaps {
		c.fail(mishap.At, "%s", mishap.What)
	}
	var longest time.Duration
	for _, write := range t.Writes {
		if write.GivenUp {
			continue
		}
		took := cmp.Or(write.Acked, t.Measured.To) - write.Began
		tried := record.Span{From: write.Began, To: write.Began + took}
		for _, fault := range t.Faults {
			took -= max(0, min(fault.Away.To, tried.To)-max(fault.Away.From, tried.From))
		}
		if longest = max(longest, took); took > answerLimit {
			c.fail(write.Began, "a change to %s of %s was not acknowledged for %v", write.Key, write.Room, took)
		}
	}
	c.Note = fmt.Sprintf("; %d faults; the slowest change took %.1f s", len(t.Faults), longest.Seconds())
	return c
}

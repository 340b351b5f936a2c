package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// PendingLimit is the promised wait for a relay that does not come back, in a room that someone has followed to the next.
const PendingLimit = 30 * time.Second

// pending judges the changes that were tried while a node was kept away for longer than that.
func (t *trial) pending() *Check {
	c := &Check{Name: "pending", Unit: "changes while a node stayed away"}
	drills, slowest := map[string]record.Drill{}, map[string]time.Duration{}
	for _, drill := range t.Drills {
		drills[drill.Room] = drill
	}
	for _, fault := range t.Faults {
		for _, write := range t.Writes {
			tried := record.Span{From: write.Began, To: cmp.Or(write.Acked, t.Measured.To)}
			drill, lesson := drills[write.Room], t.hasRegulars(write.Room)
			if fault.Away.To == 0 || !fault.Away.Overlaps(tried) || drill.Cast == "" && !lesson {
				continue
			}
			cast, took := cmp.Or(drill.Cast, "lessons"), tried.To-max(tried.From, fault.From)
			slowest[cast] = max(slowest[cast], took)
			if !lesson && !drill.Deserted {
				continue
			}
			if c.Checked++; took > PendingLimit {
				c.fail(write.Began, "a change to %s of %s (%s) was pending for %v (%s)", write.Key, write.Room, cast, took.Round(time.Millisecond), fault.Kind)
			}
		}
	}
	for _, cast := range slices.Sorted(maps.Keys(slowest)) {
		c.Note += fmt.Sprintf("; %s %.1f s", cast, slowest[cast].Seconds())
	}
	return c
}

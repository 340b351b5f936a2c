package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

const (
	// drainLimit is the 3 s for which a standby waits, and time to store its takeover.
	drainLimit = 3500 * time.Millisecond
	// fatalPause is the shortest that can cost a node its rooms: 350 ms of silence, less the time between two pings.
	fatalPause = 250 * time.Millisecond
)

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
	if len(t.Faults)+len(t.Copies) > 0 {
		needless, byCopy := t.movesWithoutFault()
		c.Note = fmt.Sprintf("; %d lessons left a relay that no fault hit", len(needless))
		// A run that passes keeps no record, so this is all that is left to trace them by.
		c.Examples = append(c.Examples, needless[:min(len(needless), examples)]...)
		var longest time.Duration
		for _, pause := range t.Copies {
			longest = max(longest, pause.To-pause.From)
		}
		if longest > 0 {
			c.Note += fmt.Sprintf("; pauses of up to %.3f s to copy disks moved %d", longest.Seconds(), byCopy)
		}
	}
	return c
}

// movesWithoutFault lists the needless moves, and counts those that the audit's own pauses caused.
// They are no violation: no promise says that a room stays.
func (t *trial) movesWithoutFault() (needless []string, byCopy int) {
	last := map[string]record.Route{}
	for _, route := range t.Routes {
		former := last[route.Room]
		if route.Epoch <= former.Epoch || !t.hasRegulars(route.Room) {
			continue
		}
		last[route.Room] = route
		moment := record.Span{From: route.At - ResumeLimit, To: route.At}
		explains := func(f record.Fault) bool { return f.Overlaps(moment) && (f.Double || f.Node == former.Owner) }
		switch {
		case former.Owner == "" || !t.Measured.Overlaps(record.Span{From: route.At, To: route.At}) || slices.ContainsFunc(t.Faults, explains):
		case t.hitByCopy(former.Owner, moment):
			byCopy++
		default:
			needless = append(needless, fmt.Sprintf("%.3fs %s left %s for %s, which is only counted", route.At.Seconds(), route.Room, former.Owner, route.Owner))
		}
	}
	return needless, byCopy
}

// hitByCopy reports whether the audit's own pause of a node had become a fault within span.
// Such pauses are kept apart from Faults, which would restart the clock of a gap.
func (t *trial) hitByCopy(node string, span record.Span) bool {
	return slices.ContainsFunc(t.Copies, func(pause record.Copy) bool {
		fatal := record.Span{From: pause.From + fatalPause, To: pause.To}
		return pause.Node == node && fatal.From <= fatal.To && fatal.Overlaps(span)
	})
}

func (t *trial) hasRegulars(room string) bool {
	return slices.ContainsFunc(t.Regulars, func(p record.Person) bool { return p.Room == room })
}

// drained wants a relay that drains to give its lessons up. One that kept them would pass every other check.
func (t *trial) drained() *Check {
	c := &Check{Name: "drained", Unit: "reads of a lesson after a drain"}
	for _, fault := range t.Faults {
		due := record.Span{From: fault.Draining.From + drainLimit, To: fault.Draining.To}
		for _, read := range t.Reads {
			if due.Holds(read.Span) && t.hasRegulars(read.Room) {
				if c.Checked++; read.Owner == fault.Node {
					c.fail(read.From, "%s still owns %s after %v of its drain", read.Owner, read.Room, read.From-fault.Draining.From)
				}
			}
		}
	}
	return c
}

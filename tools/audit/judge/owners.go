package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// drainLimit is the 3 s for which a standby waits, and time to store its takeover.
const drainLimit = 3500 * time.Millisecond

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
		if route.Epoch <= former.Epoch || !t.hasRegulars(route.Room) {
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

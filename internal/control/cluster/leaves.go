package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// forwardLeaves tells each room's owner, which would otherwise take its member for present until their silence has lasted.
func (c *Cluster) forwardLeaves(ctx context.Context, leaves []room.Departure) {
	byRoom := map[string][]room.Departure{}
	for _, d := range leaves {
		byRoom[d.Room] = append(byRoom[d.Room], d)
	}
	for id, leaves := range byRoom {
		go func() {
			var r room.Room
			var held bool
			if c.with(func(p *plan.Planner, _ time.Duration) { r, held = p.Room(id) }); !held {
				r, _ = c.config.Store.Peek(ctx, id) // if it fails, storeDepartures tries again
			}
			c.tellOwnerOfLeaves(r, leaves)
		}()
	}
}

// tellOwnerOfLeaves passes on those of a room's departures that are leaves. A client that is not listed may have a dial under way.
func (c *Cluster) tellOwnerOfLeaves(r room.Room, departures []room.Departure) {
	leaves := slices.DeleteFunc(slices.Clone(departures), func(d room.Departure) bool { return d.Below != room.EveryEpoch })
	if len(leaves) > 0 && r.Owner != "" {
		c.tellOnce(tell{addressee: addressee{r.Owner}, Leaves: leaves})
	}
}

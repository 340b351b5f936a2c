package cluster

import (
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

// localStats returns this relay's samples of a room's members, and the move that brought each of them here.
func (c *Cluster) localStats(roomID string) []api.PersonStats {
	people := c.config.Hub.Stats(roomID)
	c.with(func(p *plan.Planner, now time.Duration) {
		arrival, moved := p.Arrival(roomID)
		if !moved {
			return
		}
		move := &api.Move{Time: time.Now().Add(arrival.At - now).UTC().Truncate(time.Millisecond), From: arrival.From, Cause: string(arrival.Cause)}
		for i, person := range people {
			if slices.ContainsFunc(arrival.Clients, func(client string) bool { return strings.HasPrefix(client, person.ID+"/") }) {
				people[i].Moved = move
			}
		}
	})
	return people
}

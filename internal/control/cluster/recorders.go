package cluster

import (
	"maps"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// claimLasts is a recorder's time to join. After it the lesson is offered again, and the later recorder replaces the earlier.
const claimLasts = 2 * time.Second

// claims holds when each of this relay's lessons was last given to a recorder.
type claims struct {
	mu sync.Mutex
	at map[string]time.Time
}

func (c *Cluster) toRecord() []string {
	now := c.config.Clock.Now()
	return c.heldRooms(func(r *room.Room) bool { return r.Owner == c.name && r.NeedsRecorder(now) })
}

// ClaimUnrecorded implements api.Cluster.
func (c *Cluster) ClaimUnrecorded(limit int) (rooms []room.Room, relays []string) {
	c.with(func(p *plan.Planner, _ time.Duration) {
		for _, relay := range p.Relays() {
			relays = append(relays, relay.URL)
		}
	})
	c.claims.mu.Lock()
	defer c.claims.mu.Unlock()
	maps.DeleteFunc(c.claims.at, func(_ string, at time.Time) bool { return time.Since(at) > claimLasts })
	for _, id := range c.toRecord() {
		if _, claimed := c.claims.at[id]; claimed || len(rooms) >= limit || !c.config.Hub.Recording(id).LacksRecorder {
			continue
		}
		if r := c.ownedRecord(id); r.Record && !r.Closed {
			c.claims.at[id], rooms = time.Now(), append(rooms, r)
		}
	}
	return rooms, relays
}

// Unrecorded counts this relay's lessons that lack their recorder, and the members of recorded ones who have not been told.
func (c *Cluster) Unrecorded() (lessons, untold int) {
	for _, id := range c.toRecord() {
		recording := c.config.Hub.Recording(id)
		if untold += recording.Untold; recording.LacksRecorder {
			lessons++
		}
	}
	return lessons, untold
}

package cluster

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// toRecord returns the running take of each of this relay's lessons that is to be recorded.
func (c *Cluster) toRecord() map[string]room.Millis {
	now, takes := c.config.Clock.Now(), map[string]room.Millis{}
	c.heldRooms(func(r *room.Room) bool {
		if r.Owner == c.name && r.NeedsRecorder(now) {
			takes[r.ID] = r.Take.Running()
		}
		return false
	})
	return takes
}

// ClaimUnrecorded implements api.Cluster.
func (c *Cluster) ClaimUnrecorded(recorder string, limit int) (rooms []room.Room, relays []string) {
	c.with(func(p *plan.Planner, _ time.Duration) {
		for _, relay := range p.Relays() {
			relays = append(relays, relay.URL)
		}
	})
	var lessons []recorders.Lesson
	for id, take := range c.toRecord() {
		lacks := c.config.Hub.Recording(id).LacksRecorder || c.holdings.Overrun(id, int64(take))
		lessons = append(lessons, recorders.Lesson{Room: id, Take: int64(take), LacksRecorder: lacks, Stayed: c.holdings.Stayed(recorder, id, int64(take))})
	}
	for _, id := range c.claims.Claim(recorder, limit, lessons) {
		if r := c.ownedRecord(id); r.Record && !r.Closed {
			rooms = append(rooms, r)
		}
	}
	return rooms, relays
}

// Holdings implements api.Cluster.
func (c *Cluster) Holdings() *recorders.Holdings { return &c.holdings }

// spoolsFile is where version 0.6 saved what recorders had yet to store.
const spoolsFile = "spools"

// Unrecorded counts this relay's lessons that lack their recorder, the members of recorded ones who have not been told,
// and the whole cluster's takes whose files do not reach the archive.
func (c *Cluster) Unrecorded() (lessons, untold, unstored int) {
	for id := range c.toRecord() {
		recording := c.config.Hub.Recording(id)
		if untold += recording.Untold; recording.LacksRecorder {
			lessons++
		}
	}
	return lessons, untold, c.holdings.Unstored()
}

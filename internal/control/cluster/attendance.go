package cluster

import (
	"context"
	"slices"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// observes reports whether a presence speaks for a record. An owner with no lesson has the zero presence, and nobody there.
func (c *Cluster) observes(r *room.Room, present room.Presence) bool {
	return r.Owner == c.name && (present.Epoch == r.Epoch || present.Epoch == 0) && c.config.Store.Version() >= store.Attendance.Since
}

// toObserve lists the rooms whose attendance needs a write, apart from those that get one anyway.
func (c *Cluster) toObserve(presence map[string]room.Presence, written []string) []string {
	now := c.config.Clock.Now()
	return c.heldRooms(func(r *room.Room) bool {
		present, seen := presence[r.ID]
		return (seen || len(r.Clients) == 0) && c.observes(r, present) && r.NeedsObserving(present, now) && !slices.Contains(written, r.ID)
	})
}

// RoomsWithEvents returns this relay's rooms whose outboxes are not empty.
func (c *Cluster) RoomsWithEvents() (rooms []room.Room) {
	for _, id := range c.heldRooms(func(r *room.Room) bool { return r.Owner == c.name && len(r.Outbox.Events) > 0 }) {
		rooms = append(rooms, c.ownedRecord(id))
	}
	return rooms
}

// staysRequest asks a room's owner for its stays up to now.
type staysRequest struct {
	addressee
	Room record `json:"room"`
}

// Stays implements api.Cluster.
func (c *Cluster) Stays(ctx context.Context, r room.Room) []room.Stay {
	request := staysRequest{addressee{r.Owner}, record{r, r.Revision}}
	if r.Attendance.AnyoneThere() && r.Owner != c.name {
		ctx, cancel := context.WithTimeout(ctx, tellWithin)
		defer cancel()
		if stays, err := call[[]room.Stay](ctx, c, staysPath, request); err == nil {
			return stays
		}
	}
	stays, _ := c.onStays(request)
	return stays
}

// onStays estimates the open stays of a room that another relay owns.
func (c *Cluster) onStays(request staysRequest) ([]room.Stay, error) {
	r := request.Room.room()
	if own := c.ownedRecord(r.ID); own.Revision > r.Revision && own.Attendance.Pages == r.Attendance.Pages && own.Created.Equal(r.Created) {
		r = own
	}
	present := c.config.Hub.Presence(r.ID)
	if !c.observes(&r, present) {
		present = room.Presence{}
	}
	r = r.Clone()
	r.Observe(present, c.config.Clock.Now())
	return r.Attendance.Stays, nil
}

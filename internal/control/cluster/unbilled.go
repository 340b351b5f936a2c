package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: what an owner has heard is dropped only once a stored visit covers it, or its room is gone.

// lateVisits is what this relay heard in a room, and that the store may lack. It never changes.
type lateVisits struct {
	Room     string      `json:"room"`
	Identity string      `json:"identity"`
	Created  time.Time   `json:"created"`
	Spans    []room.Span `json:"spans"`
	// Standby says that the room's owner may know how those visits went on, and so must have time to store them first.
	Standby bool `json:"standby,omitempty"`

	due time.Duration
}

func (c *Cluster) unstored(r room.Room) lateVisits {
	return lateVisits{Room: r.ID, Identity: r.Identity, Created: r.Created, Spans: r.Unstored(c.config.Hub.Heard(r.ID)), Standby: r.Owner != c.name}
}

// keepUnbilled comes before a record is applied. A relay that was cut off may have served a room long after it moved.
func (c *Cluster) keepUnbilled(next room.Room) {
	owned := c.ownedRecord(next.ID)
	if len(owned.Attendance.Stays) == 0 || owned.Tenure() == next.Tenure() {
		return
	}
	late, next := c.unstored(owned), next.Clone()
	if adds, undecided := next.AddLate(late.Spans, nil); adds {
		c.unbilled.Store(&late, nil)
	} else {
		c.putOff(late, undecided)
	}
}

// putOff gives the room's owner time to hear the members, or to end their visits.
func (c *Cluster) putOff(late lateVisits, undecided []room.Span) {
	if late.Spans, late.Standby, late.due = undecided, false, c.now()+room.LeaveAfter; len(undecided) > 0 {
		c.unbilled.Store(&late, nil)
	}
}

// billLate stores what keepUnbilled has kept. What fails waits for the next round.
func (c *Cluster) billLate(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	var due []*lateVisits
	for key := range c.unbilled.Range {
		if late := key.(*lateVisits); late.Standby {
			c.putOff(*late, late.Spans)
			c.unbilled.Delete(late)
		} else if late.due <= c.now() {
			due = append(due, late)
		}
	}
	inParallel(due, func(late *lateVisits) {
		var undecided []room.Span
		_, err := c.config.Store.Update(ctx, late.Room, func(r *room.Room) (err error) {
			undecided, err = c.addLate(ctx, r, late)
			return err
		})
		if err == nil {
			c.putOff(*late, undecided)
		} else if !errors.Is(err, store.ErrNotFound) {
			c.count("writes_failed", 1)
		}
		if err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnreadable) {
			c.unbilled.Delete(late)
		}
	})
}

// addLate reads the room's earlier lessons only if its record does not cover the visits.
func (c *Cluster) addLate(ctx context.Context, r *room.Room, late *lateVisits) ([]room.Span, error) {
	if !r.IsSame(room.Room{Identity: late.Identity, Created: late.Created}) {
		return nil, store.ErrNotFound
	}
	if adds, undecided := new(r.Clone()).AddLate(late.Spans, nil); !adds {
		return undecided, nil
	}
	earlier, err := c.config.Store.EarlierStays(ctx, *r, 0)
	_, undecided := r.AddLate(late.Spans, earlier)
	return undecided, err
}

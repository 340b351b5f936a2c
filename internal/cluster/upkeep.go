package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	upkeepEvery = 250 * time.Millisecond
	// Releasing idle rooms yields to a busy store, for this long at most. One hour's
	// lessons end just before the next hour's begin.
	releaseLatest = 10 * releaseAfter
	// releasesPerRound fill a transaction, and keep a backlog from making the store busy again at once.
	releasesPerRound = 25
)

// upkeep brings the records of this relay's rooms into line with what it sees.
func (c *Cluster) upkeep(ctx context.Context) {
	c.expireReservations()
	c.mu.Lock()
	rooms := slices.AppendSeq(make([]held, 0, len(c.rooms.held)), maps.Values(c.rooms.held))
	c.mu.Unlock()
	standbys := c.newStandbys(rooms)

	var changed, closed []string
	release := c.roomsToRelease(rooms)
	applied := map[string]uint64{}
	tend := func(r *room.Room) bool {
		didChange := c.tend(r, applied[r.ID], release[r.ID])
		if standby, ok := standbys[r.ID]; ok && r.Owner == c.name {
			r.Standby, didChange = standby, true
		}
		return didChange
	}
	for _, r := range rooms {
		applied[r.ID] = r.Epoch
		_, replacesStandby := standbys[r.ID]
		switch {
		case r.Owner != c.name && len(r.Former) == 0:
		case r.Closed && silent(r.Room):
			closed = append(closed, r.ID)
		case silent(r.Room) && !release[r.ID] && !replacesStandby:
		case tend(new(r.Clone())):
			changed = append(changed, r.ID)
		}
	}
	c.write(ctx, changed, func(r *room.Room) { tend(r) })
	c.deleteExpired(ctx, closed)
}

// roomsToRelease chooses the idle rooms that give up their relays in this round.
func (c *Cluster) roomsToRelease(rooms []held) map[string]bool {
	now, busy := c.config.Clock.Now(), c.config.Store.Busy()
	release := map[string]bool{}
	for i := range rooms {
		r := &rooms[i].Room
		if r.Owner != c.name || len(r.Clients) > 0 {
			continue
		}
		idle := unusedFor(*r, now)
		if idle > releaseLatest || idle > releaseAfter && !busy && len(release) < releasesPerRound {
			release[r.ID] = true
		}
	}
	return release
}

// tend edits a record, given the epoch that is in force here, and reports whether it did.
func (c *Cluster) tend(r *room.Room, applied uint64, release bool) bool {
	changed := dropFormer(r, c.name, applied)
	if r.Owner != c.name || r.Epoch != applied {
		return changed
	}
	now := c.config.Clock.Now()
	changed = dropDeparted(r, c.config.Hub.Presence(r.ID), now) || changed
	if release && len(r.Clients) == 0 && unusedFor(*r, now) > releaseAfter {
		r.MoveTo("")
		return true
	}
	return changed
}

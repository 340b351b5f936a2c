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
	// standbysPerRound bounds the handshakes that new standbys cause: 200 rooms a second.
	standbysPerRound = 50
	// settleFor keeps those handshakes away from the moment when everyone resumes.
	settleFor = time.Second
	// replaceStandbyAfter is unhurried, since a silent standby harms nobody yet.
	replaceStandbyAfter = 1500 * time.Millisecond
	// rebalanceAfter is how long the peers must have been steady before standbys are
	// evened out, one room a round. A room has no warm standby while it changes.
	rebalanceAfter = 30 * time.Second
	// Releasing idle rooms yields to a busy store, for this long at most. It doubles
	// the writes when rooms are made ahead of their lessons.
	releaseLatest = 10 * releaseAfter
	// releasesPerRound fill a transaction, and keep a backlog from making the store busy again at once.
	releasesPerRound = 25

	// The sweep for expired rooms reads a page a second while it runs.
	sweepPage      = 1000
	sweepPageEvery = time.Second
)

// upkeep brings the records of this relay's rooms into line with what it sees.
func (c *Cluster) upkeep(ctx context.Context) {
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

// newStandbys chooses this round's changes of standby, by room.
func (c *Cluster) newStandbys(rooms []held) map[string]string {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	candidates := c.standbysOf(c.name, c.accepts)
	if !slices.Equal(candidates, c.standbys) {
		c.standbys, c.standbysSince = candidates, now
	}
	var settled []room.Room
	changes := map[string]string{}
	for _, r := range rooms {
		if r.Owner != c.name || now-r.since < settleFor {
			continue
		}
		settled = append(settled, r.Room)
		if len(changes) < standbysPerRound && c.needsStandby(r.Room, candidates) {
			changes[r.ID] = pickStandby(r.ID, candidates)
		}
	}
	if len(changes) == 0 && now-c.standbysSince > rebalanceAfter && !c.config.Store.Busy() {
		if id, standby := rebalance(settled, candidates); id != "" {
			changes[id] = standby
		}
	}
	return changes
}

// needsStandby reports whether a room should get one of the candidates in place
// of its standby. Only a draining standby is worse than none. It needs mu held.
func (c *Cluster) needsStandby(r room.Room, candidates []string) bool {
	standby, isAlive := c.detector.reportOf(c.now(), r.Standby)
	useless := r.Standby == "" || c.detector.silence(c.now(), r.Standby) > replaceStandbyAfter ||
		isAlive && min(standby.Storeless, c.detector.storeSteadyFor()) > storelessAfter
	return standby.Draining || useless && len(candidates) > 0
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

func (c *Cluster) deleteExpired(ctx context.Context, ids []string) {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	inParallel(ids, func(id string) {
		err := c.config.Store.Delete(ctx, id, func(r room.Room) bool { return expired(r, c.config.Clock.Now(), c.config.RoomExpiry) })
		if err != nil {
			c.count("writes_failed", 1)
		}
	})
}

// expireRooms deletes the rooms that nobody has used for RoomExpiry. No relay
// watches those, so one node pages through the store now and then.
func (c *Cluster) expireRooms(ctx context.Context) {
	// A tenth of the expiry is precise enough.
	every(ctx, min(c.config.RoomExpiry/10, time.Minute), func(ctx context.Context) {
		if !c.sweeps(ctx) || !c.sureOfTime() {
			return
		}
		for after := ""; ; {
			page, err := c.config.Store.List(ctx, after, sweepPage, 0)
			var ids []string
			for _, r := range page.Rooms {
				if after = r.ID; expired(r, c.config.Clock.Now(), c.config.RoomExpiry) {
					ids = append(ids, r.ID)
				}
			}
			c.deleteExpired(ctx, ids)
			if err != nil || !page.More || !wait(ctx, time.After(sweepPageEvery)) {
				return
			}
		}
	})
}

// sureOfTime reports whether a second node, if there is any, confirms the time of day.
func (c *Cluster) sureOfTime() bool {
	_, agreeing := c.config.Clock.Vote()
	c.mu.Lock()
	defer c.mu.Unlock()
	return agreeing >= min(2, len(c.ring.relays))
}

// sweeps reports whether this is the first relay on the ring that answers.
// Two nodes that both think so only repeat each other's work.
func (c *Cluster) sweeps(ctx context.Context) bool {
	c.mu.Lock()
	relays := c.ring.relays
	c.mu.Unlock()
	for _, relay := range relays {
		if relay.Name == c.name {
			return true
		}
		if len(c.reports(ctx, relay.Name)) > 0 {
			break
		}
	}
	return false
}

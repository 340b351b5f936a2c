package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// drainPerRound spreads a drain's keyframes over time. A round is at least
	// each ping, so a standby takes 500 rooms a second.
	drainPerRound = 50
	// drainWaitsFor is how long a drain waits for a room's clients to connect to
	// the standby. Those that have not by then reconnect cold.
	drainWaitsFor = 3 * time.Second
	// unreachedFor is how long one room's complaint counts for all rooms of a deaf
	// owner. So no room depends on its own members' TCP getting through in time.
	unreachedFor = time.Second
)

// cause is why a standby takes a room. It names a counter.
type cause string

const (
	ownerDead      cause = "dead"
	ownerStarved   cause = "starved"
	ownerStoreless cause = "storeless"
	ownerDeaf      cause = "deaf"
	ownerDraining  cause = "drain"
	complaint      cause = "complaint"
)

// gradual reports whether the owner still forwards, so that its rooms are drained:
// a few at a time, each once its clients are ready, and never past this relay's capacity.
func (why cause) gradual() bool { return why == ownerDraining || why == ownerStarved }

// enoughReady reports whether a gradual takeover need wait for no more of a room's clients.
// A starved owner's pictures are frozen, so two who could see each other wait for no third.
func (why cause) enoughReady(clients, ready []string) bool {
	count := 0
	for _, client := range clients {
		if slices.Contains(ready, client) {
			count++
		}
	}
	return count == len(clients) || why == ownerStarved && count >= 2
}

// standsAs reports whether a takeover begun for this cause may go on, given the owner's
// present failure. A starved owner seems dead and alive by turns.
func (why cause) standsAs(present cause) bool {
	return present == why || present == ownerDead || why == ownerDead && present == ownerStarved
}

// Complained implements signal.Directory.
func (c *Cluster) Complained(roomID string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.complaints[roomID] {
		c.complaints[roomID] = true
		c.wakeTakeovers()
	}
}

// runTakeovers takes, one batch at a time, the rooms whose owners have failed them.
func (c *Cluster) runTakeovers(ctx context.Context) {
	drainSeen := map[string]time.Duration{} // when each room was first found waiting to be drained
	for received(ctx, c.takeoverDue) {
		causes := c.roomsToTake(drainSeen)
		var ids []string
		for id := range causes {
			ids = append(ids, id)
		}
		epochs := map[string]uint64{}
		records := c.write(ctx, ids, func(r *room.Room) {
			delete(epochs, r.ID)
			if c.take(r, causes[r.ID]) {
				epochs[r.ID] = r.Epoch
			}
		})
		taken, relieved := map[cause]int{}, false
		for _, r := range records {
			if r.Owner == c.name && r.Epoch == epochs[r.ID] {
				taken[causes[r.ID]]++
				relieved = relieved || causes[r.ID] == ownerStarved && len(r.Clients) > 1 // fewer are no load
			}
		}
		if relieved {
			c.mu.Lock()
			c.starvation.relieved = c.now()
			c.mu.Unlock()
		}
		for why, rooms := range taken {
			c.count("takeovers_"+string(why), rooms)
			c.config.Log.Info("took over rooms", "rooms", rooms, "cause", why)
		}
	}
}

// roomsToTake looks through the rooms that this relay stands by for.
func (c *Cluster) roomsToTake(drainSeen map[string]time.Duration) map[string]cause {
	failing, complaints := c.troubledRooms()
	causes := map[string]cause{}
	drained := 0
	for _, r := range failing {
		switch {
		case !r.cause.gradual():
			causes[r.ID] = r.cause
		case drained < drainPerRound && c.readyToDrain(r, drainSeen):
			causes[r.ID] = r.cause
			drained++
		}
	}
	if len(failing) == 0 {
		clear(drainSeen)
	}
	for _, r := range complaints {
		if causes[r.ID] != "" {
			continue
		}
		if heed(new(r.Clone()), c.config.Hub.Presence(r.ID).Complaining, c.config.Clock.Now()) {
			causes[r.ID] = complaint
		} else {
			c.count("complaints_ignored", 1)
		}
	}
	return causes
}

type failingRoom struct {
	room.Room
	cause cause
}

// troubledRooms returns the rooms whose owner is failing, and those with a new complaint.
func (c *Cluster) troubledRooms() (failing []failingRoom, complaints []room.Room) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id := range c.complaints {
		if r := c.rooms.held[id]; r.Standby == c.name {
			complaints = append(complaints, r.Room)
		}
	}
	clear(c.complaints)

	causes := map[string]cause{}
	for partner := range c.rooms.partners {
		if why := c.failure(partner); why != "" {
			causes[partner] = why
		}
	}
	if len(causes) == 0 {
		return nil, complaints
	}
	space := c.config.Self.Capacity - c.rooms.running
	for _, r := range c.rooms.held {
		why := causes[r.Owner]
		if r.Standby != c.name || why == "" {
			continue
		}
		if why.gradual() && len(r.Clients) > 0 {
			if cost(r.Room) > space {
				continue
			}
			space -= cost(r.Room)
		}
		failing = append(failing, failingRoom{r.Room, why})
	}
	return failing, complaints
}

// failure says why a peer should lose its rooms to this relay, if it should. It needs mu held.
func (c *Cluster) failure(owner string) cause {
	now := c.now()
	r, isAlive := c.detector.reportOf(now, owner)
	switch {
	case c.detector.verdict(now, owner) == dead:
		return ownerDead
	case !isAlive || c.draining():
		return ""
	case r.Starved && c.starvation.mayRelieve(now) && !c.checkShards().busy:
		return ownerStarved
	case r.Deaf && now-c.unreached[owner] < unreachedFor:
		return ownerDeaf
	case r.Draining:
		return ownerDraining
	case min(r.Storeless, c.detector.storeSteadyFor()) > storelessAfter:
		return ownerStoreless
	}
	return ""
}

func (c *Cluster) readyToDrain(r failingRoom, drainSeen map[string]time.Duration) bool {
	if _, seen := drainSeen[r.ID]; !seen {
		drainSeen[r.ID] = c.now()
	}
	return r.cause.enoughReady(r.Clients, c.config.Hub.Presence(r.ID).Ready) || c.now()-drainSeen[r.ID] > drainWaitsFor
}

// take makes this relay a room's owner, if the cause still holds. It is checked
// again here because the store may have kept the write waiting through a whole cut.
func (c *Cluster) take(r *room.Room, why cause) bool {
	if r.Standby != c.name {
		return false
	}
	c.mu.Lock()
	holds := why == complaint || why.standsAs(c.failure(r.Owner))
	c.mu.Unlock()
	presence := c.config.Hub.Presence(r.ID)
	if !holds || why == complaint && (presence.Epoch != r.Epoch || !heed(r, presence.Complaining, c.config.Clock.Now())) {
		return false
	}
	if why == complaint {
		c.blame(r.Owner)
	}
	r.MoveTo(c.name)
	r.Clients = presence.Clients
	return true
}

// blame takes a complaint as proof against the whole relay, if that hears no client either.
func (c *Cluster) blame(owner string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r, isAlive := c.detector.reportOf(c.now(), owner); isAlive && (r.Deaf || r.People == 0) {
		c.unreached[owner] = c.now()
		c.wakeTakeovers()
	}
}

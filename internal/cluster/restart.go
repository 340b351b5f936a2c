package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// yieldWithin covers a standby's verdict and an election in the store.
	yieldWithin = 2 * time.Second
	// lastNodeAfter is how long a node must reach the store, and no peer, to believe that it is the only one left.
	lastNodeAfter = 10 * time.Second
	// warnOfClockEvery keeps a long wait from filling the log.
	warnOfClockEvery = 10 * time.Second
)

// settleClock waits until the peers could outvote this node's clock, which a restart
// may have reset. It returns false if ctx ends first.
func (c *Cluster) settleClock(ctx context.Context) bool {
	clock, began := c.config.Clock, c.now()
	lastStoreless, warnAt := began, began+yieldWithin
	settled := until(ctx, func() bool {
		c.mu.Lock()
		now, nodes, storeless := c.now(), max(len(c.planner.Relays()), c.config.StoreMembers), c.planner.Storeless(c.now())
		c.mu.Unlock()
		if storeless > yieldWithin {
			lastStoreless = now
		}
		if now > warnAt {
			warnAt = now + warnOfClockEvery
			c.config.Log.Warn("waiting for another node to confirm the time; check this clock, the other nodes and their peer ports",
				"hears_a_peer", !clock.Alone())
		}
		switch {
		case nodes <= 1 || clock.Corroborated():
			return true
		case nodes == 2: // neither can outvote the other
			return !clock.Alone() || now-began > detect.DeadAfter
		default: // a store of several members answers only while a peer runs
			return c.config.StoreMembers <= 1 && clock.Alone() && now-lastStoreless > lastNodeAfter
		}
	})
	if settled {
		clock.Settle()
	}
	return settled
}

// yieldLessons keeps a relay that has just started as good as dead, until standbys have
// taken the lessons of its earlier process. If it were back before they noticed, it would
// keep those rooms, and everyone would reconnect cold beside a warm session.
func (c *Cluster) yieldLessons(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, yieldWithin)
	defer cancel()
	alive := c.reports(ctx, c.lessonStandbys()...)
	until(ctx, func() bool {
		return !slices.ContainsFunc(c.lessonStandbys(), func(name string) bool { _, ok := alive[name]; return ok })
	})
}

// lessonStandbys lists the standbys of this relay's rooms that have people in them.
func (c *Cluster) lessonStandbys() (names []string) {
	c.heldRooms(func(r *room.Room) bool {
		if r.Owner == c.name && len(r.Clients) > 0 && r.Standby != "" && !slices.Contains(names, r.Standby) {
			names = append(names, r.Standby)
		}
		return false
	})
	return names
}

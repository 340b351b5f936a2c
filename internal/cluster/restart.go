package cluster

import (
	"context"
	"slices"
	"time"
)

// yieldWithin covers a standby's verdict and an election in the store.
const yieldWithin = 2 * time.Second

// settleClock gives the peers time to outvote this node's clock, which a restart may have reset.
func (c *Cluster) settleClock(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	until(ctx, c.sureOfTime)
	c.config.Clock.Settle()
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
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.rooms.held {
		if r.Owner == c.name && len(r.Clients) > 0 && r.Standby != "" && !slices.Contains(names, r.Standby) {
			names = append(names, r.Standby)
		}
	}
	return names
}

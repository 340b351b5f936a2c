package cluster

import (
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
)

// A relay is jammed while connections or joins queue for its processors. It may have space for streams all the same, but each
// newcomer would wait there for seconds, and ask for tickets meanwhile. See journal/here-or-not-now.md.
const (
	// jammedAfter is longer than the queues that come and go at relays which are all busy. Redirects would only add to those.
	jammedAfter = time.Second
	// jamLasts lets those finish who were let in, before more are.
	jamLasts = 2 * time.Second
)

type jam struct {
	// The last ticks at which nothing queued, and at which a queue had stood for jammedAfter.
	clearAt, stoodAt time.Duration
	// sendsOn is the planner's last word, for which a whole crowd asks.
	sendsOn atomic.Bool
}

func (j *jam) tick(now time.Duration, queueing bool) (jammed bool) {
	if !queueing || j.clearAt == 0 {
		j.clearAt = now
	} else if now-j.clearAt >= jammedAfter {
		j.stoodAt = now
	}
	return now-j.stoodAt < jamLasts
}

// noteJam is for the heartbeats' ticks alone.
func (c *Cluster) noteJam() (jammed bool) {
	jammed = c.jam.tick(c.now(), c.config.Engine.Joins().Waiting() || c.config.ConnectionsWait != nil && c.config.ConnectionsWait())
	c.jam.sendsOn.Store(jammed && ask(c, (*plan.Planner).SendsOn))
	return jammed
}

// SendsOn implements signal.Directory.
func (c *Cluster) SendsOn(roomID string) bool {
	return c.jam.sendsOn.Load() && len(c.ownedRecord(roomID).Clients) == 0
}

// Package wallclock tells the time of day by the word of most nodes. Tokens and
// the expiry of rooms go by it, so one node's wrong clock neither locks people
// out nor deletes their rooms. Durations need none of this: they are monotonic.
package wallclock

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tolerance is how far two clocks may differ and still agree. It is far above a
	// heartbeat's delay, and far below the minutes in which tokens are renewed.
	tolerance = 5 * time.Second
	// rememberFor keeps a dead peer's vote through the failover that its death causes.
	rememberFor = 10 * time.Minute
	// maxPeers outvote any few wrong clocks, and keep the cost of Now from growing with the cluster.
	maxPeers = 16
)

// Clock is safe for concurrent use. A nil Clock is the system's.
type Clock struct {
	system  func() time.Time
	settled atomic.Bool

	mu    sync.Mutex
	peers map[string]reading
}

// reading is what a peer's clock said. It is carried forward on the monotonic clock.
type reading struct{ said, at time.Time }

// New returns a Clock that has only the given one to go by, until it hears of others.
func New(system func() time.Time) *Clock { return &Clock{system: system, peers: map[string]reading{}} }

// System is this node's own time, which is its vote.
func (c *Clock) System() time.Time { return c.system().Round(0) }

// Observe takes what a peer's System has just said.
func (c *Clock) Observe(peer string, said time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.peers[peer] = reading{said, time.Now()}
	if len(c.peers) > maxPeers {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(c.peers)), func(a, b string) int { return c.peers[a].at.Compare(c.peers[b].at) })
		delete(c.peers, oldest)
	}
}

// Settle says that the other nodes have had their chance to vote.
func (c *Clock) Settle() { c.settled.Store(true) }

// Settled reports whether Now may be written into a token or a record.
func (c *Clock) Settled() bool { return c == nil || c.settled.Load() }

// Now is this node's time, unless that is far from the median of all that it knows.
func (c *Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	now, _ := c.Vote()
	return now
}

// Vote is Now, with the number of clocks that agree with it.
func (c *Clock) Vote() (now time.Time, agreeing int) {
	now = c.System()
	votes := []time.Time{now}
	c.mu.Lock()
	maps.DeleteFunc(c.peers, func(_ string, r reading) bool { return time.Since(r.at) > rememberFor })
	for _, r := range c.peers {
		votes = append(votes, r.said.Add(time.Since(r.at)))
	}
	c.mu.Unlock()

	slices.SortFunc(votes, time.Time.Compare)
	// An even number of votes has two medians, and anything between them will do.
	if low, high := votes[(len(votes)-1)/2], votes[len(votes)/2]; low.Sub(now) > tolerance {
		now = low
	} else if now.Sub(high) > tolerance {
		now = high
	}
	for _, vote := range votes {
		if vote.Sub(now).Abs() <= tolerance {
			agreeing++
		}
	}
	return now, agreeing
}

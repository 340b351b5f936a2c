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
	// maxOffset is how far a clock may be from the median and still be used. Nodes compare each
	// other's times of removals and restores, so it is small.
	maxOffset = 250 * time.Millisecond
	// roughly is how far two clocks may differ without either spoiling a token of the usual length.
	roughly = time.Minute
	// rememberFor is how long a silent peer's vote counts, if enough others are left to outvote a wrong clock.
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
	// tieBreaker is a peer that has left, but whose vote counts until another can decide between this node and its one peer.
	tieBreaker string
	// confirmed is this node's clock when a peer's last roughly agreed with it.
	confirmed reading
	// own is this node's clock when it was last looked at. Jump is what it has gained on the monotonic clock
	// up to jumpedAt, and no peer has yet explained: it was set, or the machine was suspended.
	own      reading
	jump     time.Duration
	jumpedAt time.Time
}

// reading is what a peer's clock said. It is carried forward on the monotonic clock.
type reading struct{ said, at time.Time }

func (r reading) now() time.Time { return r.said.Add(time.Since(r.at)) }

// New returns a Clock that has only the given one to go by, until it hears of others.
func New(system func() time.Time) *Clock { return &Clock{system: system, peers: map[string]reading{}} }

// System is this node's own time, which is its vote.
func (c *Clock) System() time.Time { return c.system().Round(0) }

// Observe takes what a peer's System said at some moment in the last roundTrip. As far as
// that delay can explain a difference, the peer counts as agreeing with this node.
func (c *Clock) Observe(peer string, said time.Time, roundTrip time.Duration) {
	said = said.Add(min(max(c.System().Sub(said), 0), roundTrip))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.noteJump(); c.jump > 0 && time.Since(c.jumpedAt) < roundTrip {
		return // it may have waited out a suspend
	}
	c.explainJump(peer, said)
	c.peers[peer] = reading{said, time.Now()}
	if c.own.said.Sub(said).Abs() <= roughly {
		c.confirmed = c.own
	}
	if peer == c.tieBreaker {
		c.tieBreaker = ""
	} else if c.tieBreaker != "" && len(c.peers) > 2 {
		delete(c.peers, c.tieBreaker)
		c.tieBreaker = ""
	}
	if len(c.peers) > maxPeers {
		delete(c.peers, c.oldest())
	}
}

// noteJump needs mu held.
func (c *Clock) noteJump() {
	before, now := c.own, reading{c.System(), time.Now()}
	if gain := now.said.Sub(before.said) - now.at.Sub(before.at); gain > maxOffset && len(c.peers) > 0 {
		c.jump, c.jumpedAt = c.jump+gain, now.at
	}
	c.own = now
}

// explainJump carries every reading forward by as much of the jump as a peer's clock has made too. It needs mu held.
func (c *Clock) explainJump(peer string, said time.Time) {
	before, known := c.peers[peer]
	if !known && slices.ContainsFunc(slices.Collect(maps.Values(c.peers)), func(r reading) bool { return r.at.Before(c.jumpedAt) }) {
		return // the earlier readings are still in doubt
	}
	if suspended := min(c.jump, said.Sub(before.said)-time.Since(before.at)); known && suspended > 0 {
		for name, r := range c.peers {
			if r.at.Before(c.jumpedAt) {
				c.peers[name] = reading{r.said.Add(suspended), r.at}
			}
		}
	}
	if !known || before.at.Before(c.jumpedAt) {
		c.jump = 0
	}
}

// Latest is Now, or as much later as it may be just after a suspend, in which the monotonic clock stands still.
// Until a peer has answered, that cannot be told from a clock that was set forward.
func (c *Clock) Latest() time.Time {
	if c == nil {
		return time.Now()
	}
	now := c.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.noteJump()
	return now.Add(max(0, min(c.jump, c.own.said.Sub(now))))
}

// oldest needs mu held.
func (c *Clock) oldest() (name string) {
	for peer, r := range c.peers {
		if name == "" || r.at.Before(c.peers[name].at) {
			name = peer
		}
	}
	return name
}

// Retain drops the votes of peers that have left for good. If one peer stays, so does the latest of those votes, since two clocks cannot outvote a wrong one.
func (c *Clock) Retain(isPeer func(string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var name string
	var latest reading
	for peer, r := range c.peers {
		if !isPeer(peer) {
			if delete(c.peers, peer); r.at.After(latest.at) {
				name, latest = peer, r
			}
		}
	}
	if c.tieBreaker = ""; name != "" && len(c.peers) == 1 {
		c.tieBreaker, c.peers[name] = name, latest
	}
}

// Alone reports whether no peer has voted.
func (c *Clock) Alone() bool { return len(c.votes(c.System())) == 1 }

// Corroborated reports whether no one wrong clock can have decided Now.
func (c *Clock) Corroborated() bool {
	votes := c.votes(c.System())
	return len(votes) > 2 || len(votes) == 2 && votes[1].Sub(votes[0]) <= roughly
}

// Behind reports whether Now is clearly before a time that has passed.
func (c *Clock) Behind(past time.Time) bool { return past.Sub(c.Now()) > roughly }

// Foremost is the latest that Now is at any node, so a token that is dated from it has expired at none.
// It differs from Now only between two clocks that have never agreed.
func (c *Clock) Foremost() time.Time {
	now := c.Now()
	if c != nil {
		if _, high := c.medians(c.votes(c.System())); high.Sub(now) > roughly {
			return high
		}
	}
	return now
}

// Settle says that Now is corroborated, or that no node is there to do so.
func (c *Clock) Settle() { c.settled.Store(true) }

// Settled reports whether Now may be written into a token or a record.
func (c *Clock) Settled() bool { return c == nil || c.settled.Load() }

// Now is this node's time, unless that is off the median of all that it knows.
func (c *Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	now := c.System()
	if !c.mostAgree(now) {
		now, _ = c.Vote()
	}
	return now
}

// mostAgree spares Now a sort, since each lesson calls it in each tick. With most votes near this node's, so is the median.
func (c *Clock) mostAgree(own time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, near := time.Now(), 1
	for _, r := range c.peers {
		if age := at.Sub(r.at); age <= rememberFor && (r.said.Sub(own)+age).Abs() <= maxOffset {
			if near++; 2*near > len(c.peers)+1 {
				return true
			}
		}
	}
	return false
}

// Vote is Now, with the number of clocks that agree with it.
func (c *Clock) Vote() (now time.Time, agreeing int) {
	now = c.System()
	votes := c.votes(now)
	if low, high := c.medians(votes); low.Sub(now) > maxOffset {
		now = low
	} else if now.Sub(high) > maxOffset {
		now = high
	}
	for _, vote := range votes {
		if vote.Sub(now).Abs() <= tolerance {
			agreeing++
		}
	}
	return now, agreeing
}

// medians returns the middle of an even number of votes, where anything between the two will do, or the middle one twice.
// If the only two clocks have parted, the time on which they last agreed shows which one was set.
func (c *Clock) medians(votes []time.Time) (low, high time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(votes) == 2 && votes[1].Sub(votes[0]) > roughly && !c.confirmed.at.IsZero() {
		votes = []time.Time{votes[0], votes[1], c.confirmed.now()}
		slices.SortFunc(votes, time.Time.Compare)
	}
	return votes[(len(votes)-1)/2], votes[len(votes)/2]
}

// votes returns the time by each known clock, in order.
func (c *Clock) votes(own time.Time) []time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.peers) > 2 && time.Since(c.peers[c.oldest()].at) > rememberFor {
		delete(c.peers, c.oldest())
	}
	votes := []time.Time{own}
	for _, r := range c.peers {
		votes = append(votes, r.now())
	}
	slices.SortFunc(votes, time.Time.Compare)
	return votes
}

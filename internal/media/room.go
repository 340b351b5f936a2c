package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

const (
	// maxQueued is how long a packet waits for its first send. Later, its frame is
	// late anyway, and a keyframe is the quicker way back.
	maxQueued = 460 * ms
	// longestQueued bounds the wait behind a large keyframe. A relay that wakes from a
	// pause of a second must have nothing left to send.
	longestQueued = 950 * ms
)

// Room is one lesson.
type Room struct {
	core     *Core
	budget   Budget
	peers    []*Peer  // in the order of joining
	fewPeers [8]*Peer // their memory, up to a full class

	videoLimit VideoLimit

	tickedAt, releaseAt time.Duration
	burst               time.Duration // how much of its pace a downlink may send in this tick

	advanced int64 // numbers, over all streams, since its viewers were last kept in step
	stepDue  bool

	history history.History
}

// NewRoom returns an empty room.
func (c *Core) NewRoom(b Budget) *Room {
	r := &Room{core: c, budget: b, history: c.pages.NewHistory()}
	r.peers = r.fewPeers[:0]
	return r
}

// SetBudget binds at once, banked tokens and queued resends included.
func (r *Room) SetBudget(b Budget) {
	r.budget = b
	for _, p := range r.peers {
		p.down.bucket.Configure(b)
	}
}

// Tick sends what is due. Every packet for an Output is sent inside it.
func (r *Room) Tick(now time.Duration) {
	r.burst, r.tickedAt = burstAfter(now-r.tickedAt), now
	keep := max(r.budget.MaxAge, maxQueued)
	for _, p := range r.peers {
		p.tick(now)
		keep = max(keep, p.down.backlog+unit.Upkeep)
	}
	if r.stepDue {
		r.keepViewersInStep(now)
	}
	r.history.ForgetBefore(now - keep)
	if now >= r.releaseAt {
		r.release(now)
	}
}

// burstAfter is the burst of a tick that came so long after the last. A busy relay's ticks stretch, and its
// bursts must too, or the pacers would take its own delay for their links'. A pause ends in no burst.
func burstAfter(gap time.Duration) time.Duration {
	const longestBurst, pausedAfter = 50 * ms, 100 * ms
	if gap > pausedAfter {
		return TickInterval
	}
	return min(max(gap, TickInterval), longestBurst)
}

// Close removes every peer and gives the room's memory back to the Core.
func (r *Room) Close() {
	for len(r.peers) > 0 {
		r.peers[0].Leave()
	}
	r.history.ForgetBefore(unit.Never)
}

// Join adds a peer with an empty bucket. Video needs an RTX SSRC. No present peer may have
// had or been sent any of the SSRCs: streams are never renumbered, so two under one
// SSRC would share SRTP nonces.
func (r *Room) Join(now time.Duration, config PeerConfig) *Peer {
	p := newPeer(now, r, config)
	r.peers = append(r.peers, p)
	return p
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

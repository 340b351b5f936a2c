package media

import (
	"slices"
	"time"
)

const (
	// ageMargin is left between the core's last resend and the age limit, for the
	// way from a Tick to the socket.
	ageMargin = 4 * ms
	// maxQueued is how long a packet waits for its first send. Later, its frame is
	// late anyway, and a keyframe is the quicker way back.
	maxQueued = 460 * ms
	// longestQueued bounds the wait behind a large keyframe. A relay that wakes from a
	// pause of a second must have nothing left to send.
	longestQueued = 950 * ms
)

// Room is one lesson.
type Room struct {
	core    *Core
	budget  Budget
	history history
	peers   []*Peer // in the order of joining

	videoLimit VideoLimit

	tickedAt time.Duration
	burst    time.Duration // how much of its pace a downlink may send in this tick
}

// NewRoom returns an empty room.
func (c *Core) NewRoom(b Budget) *Room {
	return &Room{core: c, budget: b, history: history{pool: &c.pages}}
}

// SetBudget binds at once, banked tokens and queued resends included.
func (r *Room) SetBudget(b Budget) {
	r.budget = b
	for _, p := range r.peers {
		p.down.bucket.configure(b)
	}
}

// Tick sends what is due. Every packet for an Output is sent inside it.
func (r *Room) Tick(now time.Duration) {
	r.burst, r.tickedAt = burstAfter(now-r.tickedAt), now
	keep := max(r.budget.MaxAge, maxQueued)
	for _, p := range r.peers {
		p.tick(now)
		keep = max(keep, p.down.backlog+upkeepInterval)
	}
	r.history.forgetBefore(now - keep)
}

// Close removes every peer and gives the room's memory back to the Core.
func (r *Room) Close() {
	for len(r.peers) > 0 {
		r.peers[0].Leave()
	}
	r.history.forgetBefore(never)
}

// Join adds a peer with an empty bucket. Video needs an RTX SSRC. No present peer may have
// had or been sent any of the SSRCs: streams are never renumbered, so two under one
// SSRC would share SRTP nonces.
func (r *Room) Join(now time.Duration, config PeerConfig) *Peer {
	p := newPeer(now, r, config)
	r.peers = append(r.peers, p)
	return p
}

// resendDeadline is the last time at which the core resends a packet.
func (r *Room) resendDeadline(born time.Duration) time.Duration {
	return born + r.budget.MaxAge - ageMargin
}

// playDeadline is what repair plans for. A higher age limit allows resends after
// it, which keep the chain whole but come too late for their own frame.
func (r *Room) playDeadline(born time.Duration) time.Duration {
	const usefulAge = 400 * ms
	return born + min(r.budget.MaxAge, usefulAge) - ageMargin
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

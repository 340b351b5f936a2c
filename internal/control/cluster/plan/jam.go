package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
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
	// A whole crowd asks SendsOn, whose answer changes only with the reports.
	askedAt time.Duration
	sendsOn bool
}

func (j *jam) tick(now time.Duration, queueing bool) {
	if !queueing || j.clearAt == 0 {
		j.clearAt = now
	} else if now-j.clearAt >= jammedAfter {
		j.stoodAt = now
	}
}

func (j *jam) present(now time.Duration) bool { return now-j.stoodAt < jamLasts }

// closeJammed closes each jammed candidate while one that is as near, and is not jammed, has space.
func (p *Planner) closeJammed(candidates []candidate, cost int) {
	for i, jammed := range candidates {
		candidates[i].closed = jammed.closed || jammed.jammed && p.hasCalmer(jammed, candidates, cost)
	}
}

func (p *Planner) hasCalmer(than candidate, among []candidate, cost int) bool {
	return slices.ContainsFunc(among, func(c candidate) bool {
		return !c.jammed && !c.closed && !p.hostsStore(c.name) && c.distance <= than.distance && c.reserved+cost <= c.limit
	})
}

// SendsOn reports whether a new lesson would go to a peer because this relay is jammed. Its dials then need not wait for the time to open a session.
func (p *Planner) SendsOn(now time.Duration) bool {
	if j := &p.jam; now-j.askedAt >= detect.PingEvery {
		var pair room.Room
		j.askedAt, j.sendsOn = now, j.present(now) && p.hasCalmer(candidate{}, p.candidates(now, pair, p.accepts), cost(pair))
	}
	return p.jam.sendsOn
}

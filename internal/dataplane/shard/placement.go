package shard

import (
	"slices"
	"sync"

	"github.com/brightbay/brightrelay/internal/control/capacity"
)

// cohort is the rooms that carry media at the same time: the active ones, or
// the standbys that wait for the same relays to fail.
type cohort struct {
	standby bool
	behind  string
}

// weight is what a room is expected to hold. A room of n costs about n streams in and n(n-1) out, and n more for each watcher.
type weight struct {
	cohort           cohort
	people, watchers int
}

// placement spreads each cohort evenly over the shards, so that they stay even whichever takes over.
type placement struct {
	// opening is held from a choice until its room is weighed.
	opening sync.Mutex

	mu       sync.Mutex
	byCohort map[cohort][]int // by shard
	total    []int
	active   capacity.Lessons
	onTrial  []int // the shard for the next standby room, if any
}

func newPlacement(shards int) *placement {
	return &placement{byCohort: map[cohort][]int{}, total: make([]int, shards)}
}

func (p *placement) choose(c cohort) (best int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.standby && len(p.onTrial) > 0 {
		best, p.onTrial = p.onTrial[0], nil
		return best
	}
	own := p.of(c)
	for i := range own {
		if own[i] < own[best] || own[i] == own[best] && p.total[i] < p.total[best] {
			best = i
		}
	}
	return best
}

func (p *placement) replace(shard int, before, after weight) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(shard, after, 1)
	p.add(shard, before, -1)
}

// booked is the active rooms with every member present.
func (p *placement) booked() capacity.Lessons {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.active
}

func (p *placement) add(shard int, w weight, sign int) {
	c, cost := w.cohort, sign*w.people*(w.people+w.watchers)
	if !c.standby {
		p.active.People += float64(sign * w.people)
		p.active.Streams += float64(cost - sign*w.people)
	}
	own := p.of(c)
	own[shard] += cost
	p.total[shard] += cost
	if p.byCohort[c] = own; slices.Max(own) == 0 {
		delete(p.byCohort, c)
	}
}

func (p *placement) of(c cohort) []int {
	if own, ok := p.byCohort[c]; ok {
		return own
	}
	return make([]int, len(p.total))
}

// TryShard puts the next standby room on a shard, so that its clients try that port.
func (e *Engine) TryShard(shard int) {
	e.placement.mu.Lock()
	defer e.placement.mu.Unlock()
	e.placement.onTrial = []int{shard}
}

// OpenRoom puts a room on the shard that has the least of its cohort.
func (e *Engine) OpenRoom(config RoomConfig) *Room {
	e.placement.opening.Lock()
	defer e.placement.opening.Unlock()
	return newRoom(e.shards[e.placement.choose(cohortOf(config.Standby, config.Behind))], config)
}

func cohortOf(standby bool, behind string) cohort {
	if !standby {
		return cohort{}
	}
	return cohort{standby, behind}
}

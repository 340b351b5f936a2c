package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// resumeWithin is the promise. A lesson whose standbys were connected must leave two seconds
	// of it to the media. An election in the store adds only what it really lasts beyond that, and afterElection.
	resumeWithin, warmResumeWithin, afterElection = 3 * time.Second, time.Second, 400 * ms
	// zoneResumeWithin replaces warmResumeWithin when a whole zone is lost, which only its clients can tell from a blip.
	zoneResumeWithin = 1300 * ms
	// blameLasts is how long after its fault a relay may still lose rooms for it.
	blameLasts = 2 * time.Second
)

// checks holds what a run has found.
type checks struct {
	violations []string
	// promised is false while faults overlap in ways that may move any room, and for which nobody is promised to resume in time.
	promised   bool
	warmResume time.Duration
	// load is each relay's streams, by the store's records of running rooms.
	load map[string]int

	moves            map[plan.Cause]int
	mistaken         int // of those: from a relay without a fault, as dead
	resumes          []time.Duration
	pings            int
	acknowledgements int
	// reassignedAt is when a running room last got another owner or standby.
	reassignedAt time.Duration
	lineups      int // changes of standby alone
	work         work
}

// work counts what a cluster and its clients have done.
type work struct {
	dials, connections, reads, writes, mirrors int
	// bytes are those of the keys that are written. They are counted only while weighs is set.
	bytes  int
	weighs bool
}

// store counts a write of a value under some keys.
func (k *work) store(value any, keys int) {
	if k.writes++; k.weighs {
		data, _ := json.Marshal(value) // it is one that the store encodes
		k.bytes += keys * len(data)
	}
}

func newChecks() checks {
	return checks{promised: true, warmResume: warmResumeWithin, load: map[string]int{}, moves: map[plan.Cause]int{}}
}

func (w *world) violate(kind, format string, args ...any) {
	w.violations = append(w.violations, fmt.Sprintf("%s at %v: ", kind, w.now)+fmt.Sprintf(format, args...))
	w.log("VIOLATION "+kind+": "+format, args...)
}

func streamsOf(r room.Room) int {
	if len(r.Clients) == 0 {
		return 0
	}
	return len(r.Members) * (len(r.Members) - 1)
}

func (w *world) stored(before, r room.Room, by string) {
	w.log("%s writes %s@%d: epoch %d on %s %v, clients %v, former %v", by, r.ID, r.Revision, r.Epoch, r.Owner, r.Standbys(), r.Clients, r.Former)
	w.load[before.Owner] -= streamsOf(before)
	w.load[r.Owner] += streamsOf(r)
	if len(before.Clients) > 0 && (r.Owner != before.Owner || !slices.Equal(r.Standbys(), before.Standbys())) {
		if w.reassignedAt = w.now; r.Owner == before.Owner {
			w.lineups++
		}
	}
	if r.Epoch < before.Epoch || r.Epoch == before.Epoch && before.Owner != "" && r.Owner != before.Owner {
		w.violate("epoch", "%s went from %s at %d to %s at %d", r.ID, before.Owner, before.Epoch, r.Owner, r.Epoch)
	}
}

// took checks that a move has a cause.
func (w *world) took(p *process, r room.Room, from string, why plan.Cause) {
	w.log("%s takes %s from %s at epoch %d: %s", p.name, r.ID, from, r.Epoch, why)
	w.moves[why]++
	l, loser := w.byID[r.ID], w.byName[from]
	if why == plan.Dead && loser.faults == 0 && w.now-loser.faultEnded > blameLasts {
		w.mistaken++
	}
	switch {
	case why == plan.Uneven:
		l.evenings++
	case !w.promised, why == plan.Far:
	case why == plan.Overloaded && w.now-loser.overloadedAt < blameLasts+4*w.store.sync:
	case loser.faults == 0 && w.now-loser.faultEnded > blameLasts+4*w.store.sync && len(r.Clients) > 0:
		w.violate("needless", "%s took %s from %s as %s", p.name, r.ID, from, why)
	}
}

func (w *world) refused(c *client) {
	w.log("%s of %s is refused", c.key(), c.class.id)
	if c.playedAt > 0 {
		w.violate("refused", "%s was playing in %s", c.key(), c.class.id)
	}
}

// carries reports whether a relay passes media from one client to another.
func (h *host) carries() bool {
	if h.media == nil || !h.media.active {
		return false
	}
	people, publishers := 0, 0
	for _, p := range h.media.peers {
		if p.works() {
			if people++; p.remote == p.remote.client.used {
				publishers++
			}
		}
	}
	return people >= 2 && publishers > 0
}

func (w *world) checkMedia(l *class) {
	for _, h := range l.hosts {
		if !h.carries() {
			continue
		}
		if h.record.Revision < l.acknowledged || h.media.budget.BurstBytes < l.burst {
			w.violate("durable", "%s carries %s by revision %d, and %d is acknowledged", h.p.name, l.id, h.record.Revision, l.acknowledged)
			l.acknowledged, l.burst = 0, 0
		}
		if other := l.carriers[h.record.Epoch]; other != nil && other != h.p.node {
			w.violate("epoch", "%s and %s have both carried %s at epoch %d", other.name, h.p.name, l.id, h.record.Epoch)
		}
		l.carriers[h.record.Epoch] = h.p.node
	}
	limit := w.resumeLimit(l)
	for _, c := range l.clients {
		w.checkResume(c, limit)
	}
}

// resumeLimit is how long a lesson's people may be without media if its owner fails now.
func (w *world) resumeLimit(l *class) time.Duration {
	for _, c := range l.clients {
		if !c.present() {
			continue
		}
		standbys := c.machine.Route().Standbys
		if len(standbys) < room.MaxStandbys {
			return resumeWithin
		}
		for _, standby := range standbys {
			if n := w.byName[standby.ID]; !c.connectionWith(standby.ID).works() || n.faults > 0 || !n.running() || !n.process.joined {
				return resumeWithin
			}
		}
	}
	return w.warmResume
}

func (w *world) checkResume(c *client, limit time.Duration) {
	was := c.playing
	c.playing = c.used.hears()
	gap := w.now - c.playedAt
	if w.heirFailed(c) {
		c.limit = resumeWithin
	} else if w.store.electedAt > c.playedAt {
		c.limit = max(c.limit, w.store.electedAt-c.playedAt+afterElection)
	}
	switch {
	case c.offline || c.confinedTo != nil || !w.promised && !c.playing:
		c.playedAt = 0
	case c.playedAt > 0 && gap > min(c.limit+w.store.slowWrite(), resumeWithin):
		w.violate("resume", "%s of %s has had no media for %v", c.key(), c.class.id, gap)
		c.playedAt = 0
	case c.playing && !was && c.playedAt > 0:
		w.resumes = append(w.resumes, gap)
	}
	if c.playing {
		c.playedAt, c.playedOn, c.limit = w.now, c.used.relay, limit
	}
}

// heirFailed reports whether a second fault has hit the relay that took a client's room, before the client played there.
func (w *world) heirFailed(c *client) bool {
	if c.playing {
		return false
	}
	owner := w.store.rooms[c.class.id].Owner
	return owner != "" && owner != c.playedOn && w.byName[owner].faults > 0
}

// change makes one through any node. If it is acknowledged, it calls done.
func (w *world) change(l *class, done func()) {
	p := w.apiNode()
	w.store.update(p, []string{l.id}, writeWithin, edit{change: func(r *room.Room) error { r.Budget.BurstBytes++; return nil }}, func(results []result) {
		if r := results[0].room; results[0].err == nil {
			p.awaitApplied(r, func() {
				w.log("%s acknowledges %s@%d", p.name, l.id, r.Revision)
				w.acknowledgements++
				l.acknowledged, l.burst = max(l.acknowledged, r.Revision), max(l.burst, r.Budget.BurstBytes)
				done()
			})
		}
	})
}

// unevenness is the busiest running relay's load for each core, over the mean.
func (w *world) unevenness(load map[string]int) float64 {
	var most, streams, cores float64
	for _, n := range w.nodes {
		if n.running() {
			most, streams, cores = max(most, float64(load[n.name])/n.cores), streams+float64(load[n.name]), cores+n.cores
		}
	}
	return most / (streams / cores)
}

func (w *world) worstResume() time.Duration { return slices.Max(append(w.resumes, 0)) }

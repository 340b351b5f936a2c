package sim

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	storeMembers = 3
	// An election begins one to two of these after the leader is lost, and within hurriedWithin if its node is silent too.
	electionTimeout, hurriedWithin = 800 * ms, 500 * ms
	// failingDisk is a sync so slow that noticing a fault and one write take more than a second.
	failingDisk = 450 * ms
	// storeRetry is how often a request that cannot get through is tried again.
	storeRetry = 50 * ms
)

var errUnavailable = errors.New("the store did not answer")

// storeModel is a linearizable store whose members run on the first nodes.
type storeModel struct {
	w        *world
	rooms    map[string]room.Room // as its readers get them
	revision int64
	registry []store.Relay
	watchers map[*process]bool
	// answered is when each process began its last request that a quorum answered.
	answered map[*process]time.Duration

	members   []*node
	leader    *node
	electedAt time.Duration
	// sync is how long the disks take for a write. Reads wait for writes under way.
	sync     time.Duration
	external bool // it has no member on any node
	older    bool // its cluster's version has no successions
	down     bool // it has no quorum, though its nodes run
}

func newStore(w *world) *storeModel {
	s := &storeModel{
		w: w, rooms: map[string]room.Room{}, watchers: map[*process]bool{}, answered: map[*process]time.Duration{},
		members: w.nodes[:storeMembers], leader: pick(w, w.nodes[:storeMembers]), sync: 2 * ms,
	}
	for _, n := range w.nodes {
		s.registry = append(s.registry, n.entry())
	}
	w.after(time.Second, s.elect)
	return s
}

func connected(a, b *node) bool {
	return a.running() && b.running() && !a.storeless && !b.storeless && passes(a, b) && passes(b, a) &&
		(a == b || a.peerQueue()+b.peerQueue() < electionTimeout)
}

func (s *storeModel) canLead(n *node) bool {
	return !s.down && slices.ContainsFunc(s.members, func(other *node) bool { return other != n && connected(n, other) })
}

func (s *storeModel) elect() {
	if !s.canLead(s.leader) {
		if i := slices.IndexFunc(s.members, s.canLead); i >= 0 {
			begins := s.w.between(electionTimeout, 2*electionTimeout)
			if next := s.members[i]; !s.leader.running() || !passes(s.leader, next) || !passes(next, s.leader) {
				begins = s.w.between(detect.DeadAfter, hurriedWithin)
			}
			s.leader, s.electedAt = s.members[i], s.w.now+begins+3*s.sync
		}
	}
	s.w.after(10*ms, s.elect)
}

// serves reports whether a node gets answers, from the leader or through another member.
func (s *storeModel) serves(n *node) bool {
	if s.w.now < time.Second { // the cluster is starting
		return true
	}
	if s.external {
		return !s.down && n.running() && !n.storeless && !n.mute && !n.deaf && n.side == 0
	}
	return s.w.now >= s.electedAt && s.canLead(s.leader) &&
		slices.ContainsFunc(s.members, func(m *node) bool { return connected(n, m) && connected(m, s.leader) })
}

// when runs do as soon as the store serves a process, unless that is past the deadline.
func (s *storeModel) when(p *process, deadline time.Duration, do func()) {
	if s.w.now > deadline {
		return
	}
	switch {
	case s.serves(p.node):
		do()
	case s.servesBetweenHitches(p.node):
		s.outwait(p, deadline, s.members, do)
	default:
		p.after(storeRetry, func() { s.when(p, deadline, do) })
	}
}

// servesBetweenHitches is serves, if no member were in a hitch.
func (s *storeModel) servesBetweenHitches(n *node) bool {
	for _, m := range s.members {
		if m.hitching && m.paused {
			m.paused = false
			defer func() { m.paused = true }()
		}
	}
	return s.serves(n)
}

// outwait passes a message through the members in turn. It lies in the socket of one that has a hitch, so they need not all run at once.
func (s *storeModel) outwait(p *process, deadline time.Duration, members []*node, do func()) {
	switch i := slices.IndexFunc(members, func(m *node) bool { return m.hitching && m.paused && m.process != nil }); {
	case s.w.now > deadline:
	case i < 0:
		p.after(0, do)
	default:
		s.w.after(10*ms, func() { s.outwait(p, deadline, members[i:], do) })
	}
}

// request runs act in the store, and then done in the process. Once it is sent, it lands whatever becomes of the sender.
func (s *storeModel) request(p *process, within, takes time.Duration, act func(), done func(ok bool)) {
	began, finish := s.w.now, once(done)
	p.after(within, func() { finish(false) })
	s.when(p, began+within, func() {
		s.w.after(s.w.hop()+takes, func() {
			act()
			p.after(s.w.hop(), func() {
				s.when(p, began+within, func() { s.answered[p] = max(s.answered[p], began); finish(true) })
			})
		})
	})
}

func (s *storeModel) read(p *process, within time.Duration, act func(), done func(ok bool)) {
	s.request(p, within, s.w.between(0, s.sync/2), act, done)
}

func (s *storeModel) write(p *process, within time.Duration, act func(), done func(ok bool)) {
	s.request(p, within, s.w.between(s.sync/2, 3*s.sync/2), act, done)
}

// slowWrite is the longest that a write takes on disks that are failing, and zero on any others.
func (s *storeModel) slowWrite() time.Duration {
	if s.sync < failingDisk {
		return 0
	}
	return 3 * s.sync / 2
}

type result struct {
	room room.Room
	err  error
}

// edit is a change of rooms.
type edit struct {
	change func(*room.Room) error
	some   func([]result) // takes each round's results, if it is not nil
}

// update reads rooms, and swaps them.
func (s *storeModel) update(p *process, ids []string, within time.Duration, e edit, done func([]result)) {
	if len(ids) == 0 {
		done(nil)
		return
	}
	var read []room.Room
	deadline := s.w.now + within
	s.read(p, within, func() { read = s.get(ids) }, func(ok bool) {
		if ok {
			s.swap(p, read, deadline, e, done)
		} else {
			done([]result{{err: errUnavailable}})
		}
	})
}

// swap changes rooms by compare-and-swap, each by itself. One that is left as it was is not written, and one that
// has changed meanwhile comes back with the refusal.
func (s *storeModel) swap(p *process, known []room.Room, deadline time.Duration, e edit, done func([]result)) {
	var results, landed []result
	var edited, conflicts []room.Room
	for _, before := range known {
		r := before.Clone()
		if err := e.change(&r); err != nil || reflect.DeepEqual(r, before) {
			results = append(results, result{before, err})
		} else {
			edited = append(edited, r)
		}
	}
	if len(edited) == 0 {
		done(results)
		return
	}
	s.write(p, deadline-s.w.now, func() {
		for _, r := range edited {
			if s.rooms[r.ID].Revision == r.Revision {
				landed = append(landed, result{room: s.put(r, p.name)})
				continue
			}
			conflicts = append(conflicts, s.rooms[r.ID])
		}
	}, func(ok bool) {
		if !ok {
			done(append(results, result{err: errUnavailable}))
			return
		}
		if e.some != nil {
			e.some(landed)
		}
		s.swap(p, conflicts, deadline, e, func(rest []result) { done(slices.Concat(results, landed, rest)) })
	})
}

func (s *storeModel) get(ids []string) (rooms []room.Room) {
	s.w.work.reads += len(ids)
	for _, id := range ids {
		rooms = append(rooms, s.rooms[id])
	}
	return rooms
}

// succeed stores a succession. It is one write, and each watch that has its notice brings the rooms.
func (s *storeModel) succeed(of plan.Succession) int64 {
	s.revision++
	s.w.work.store(of.Succession, 4+len(of.Others))
	revision, taken := s.revision, map[string][]room.Room{}
	for _, l := range s.w.lessons {
		if record := s.rooms[l.id]; record.Succession() == of.Succession {
			s.rooms[l.id] = record.Succeeded()
			s.w.stored(record, s.rooms[l.id], of.Heir)
			for _, name := range record.Relays() {
				taken[name] = append(taken[name], s.rooms[l.id])
			}
		}
	}
	for _, name := range append([]string{of.Owner, of.Heir}, of.Others...) {
		s.notify(name, func(p *process) {
			for _, r := range taken[name] {
				p.applyStored(r)
			}
			p.planner.Watched(revision)
		})
	}
	return revision
}

// put keeps a room, and shows it on the watches.
func (s *storeModel) put(r room.Room, by string) room.Room {
	s.revision++
	s.w.work.store(r, 1+len(r.Relays()))
	before := s.rooms[r.ID]
	r.Revision, r.Predecessor = s.revision, ""
	s.rooms[r.ID] = r
	s.w.stored(before, r, by)
	holders := before.Relays()
	if before.Predecessor != "" && !before.IsFormer(before.Predecessor) {
		holders = append(holders, before.Predecessor)
	}
	named := r.Relays()
	for _, name := range named {
		s.notify(name, func(p *process) { p.applyStored(r); p.planner.Watched(r.Revision) })
	}
	for _, name := range holders {
		if !slices.Contains(named, name) {
			s.notify(name, func(p *process) { p.drop(r.ID, r.Revision); p.planner.Watched(r.Revision) })
		}
	}
	return r
}

// notify puts an event on a relay's watch, which is late at times, but keeps its order.
func (s *storeModel) notify(relay string, event func(*process)) {
	p := s.w.byName[relay].process
	if !s.watchers[p] {
		return
	}
	if p.watch = append(p.watch, func() { event(p) }); len(p.watch) > 1 {
		return
	}
	p.after(s.w.hop()+s.w.between(0, p.watchLag), func() {
		s.when(p, time.Hour, func() {
			events := p.watch
			p.watch = nil
			for _, deliver := range events {
				deliver()
			}
		})
	})
}

// register enters a process in the registry, and gives it its rooms. All nodes are listed from the start.
func (s *storeModel) register(p *process, done func()) {
	enter := func() {
		if s.w.now > time.Second {
			s.setDraining(p.node, false)
		}
		s.watchers[p] = true
		registry := s.registry
		s.notify(p.name, func(p *process) { p.planner.SetRelays(registry) })
		for _, l := range s.w.lessons {
			if r := s.rooms[l.id]; slices.Contains(r.Relays(), p.name) {
				s.notify(p.name, func(p *process) { p.applyStored(r) })
			}
		}
		s.notify(p.name, func(*process) { done() })
	}
	s.write(p, time.Hour, func() {
		if !p.ended() {
			enter()
		}
	}, func(bool) {})
}

func (s *storeModel) setDraining(n *node, draining bool) {
	registry := slices.Clone(s.registry)
	registry[slices.Index(s.w.nodes, n)].Draining = draining
	s.registry = registry
	for _, watcher := range s.w.nodes {
		s.notify(watcher.name, func(p *process) { p.setRelays(registry, n.name) })
	}
}

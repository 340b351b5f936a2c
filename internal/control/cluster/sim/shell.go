package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// This file follows package cluster, which connects the planner to the store, the peers and the hub.

const (
	writeWithin = 3 * time.Second
	admitWithin = 2500 * ms
)

func (p *process) applyStored(r room.Room) { p.apply(r) }

func (p *process) apply(r room.Room) room.Room {
	r = p.planner.Latest(r)
	if p.planner.Lost(r) {
		return r
	}
	before, _ := p.planner.Room(r.ID)
	if successor := p.w.byName[p.planner.Successor(r)]; successor != nil && successor.process != nil {
		peer := successor.process
		p.stream(peer, 0, func() { peer.applyStored(r) })
	}
	if h := p.hosts[r.ID]; h != nil {
		h.apply(r, p.planner.Route(r))
	}
	if why := p.planner.Put(p.now(), r); why != "" {
		p.w.took(p, r, before.Owner, why)
	}
	return r
}

func (p *process) drop(id string, revision int64) {
	p.with(id, func(l *lesson.Lesson) { l.Drop(revision) })
	p.planner.Remove(id, revision)
}

func (p *process) setRelays(registry []store.Relay, changed string) {
	p.planner.SetRelays(registry)
	for _, id := range p.planner.Rooms(func(r *room.Room) bool { return changed != p.name && r.Serves(changed) }) {
		p.with(id, (*lesson.Lesson).Remirror)
	}
}

func (p *process) applyResults(results []result) {
	for _, result := range results {
		if result.err == nil {
			p.applyStored(result.room)
		}
	}
}

func (p *process) presence(id string) (present room.Presence) {
	p.with(id, func(l *lesson.Lesson) { present = l.Presence() })
	return present
}

func (p *process) presenceOf(ids []string) map[string]room.Presence {
	presence := make(map[string]room.Presence, len(ids))
	for _, id := range ids {
		presence[id] = p.presence(id)
	}
	return presence
}

func (p *process) takeOver() {
	if !p.joined {
		return
	}
	troubled := p.planner.Troubled(p.now())
	if len(troubled) == 0 {
		return
	}
	takeovers, _ := p.planner.Decide(p.now(), p.wall(), troubled, p.presenceOf(sortedKeys(troubled)))
	for _, id := range p.planner.ToProve() {
		p.with(id, (*lesson.Lesson).Prove)
	}
	known := p.planner.BeginWrites(p.now(), takeovers)
	var successions []plan.Succession
	if !p.w.store.older {
		successions, known = p.planner.Successions(p.now(), known)
	}
	for _, s := range successions {
		p.writeSuccession(s)
	}
	p.writeTakeovers(known)
}

func (p *process) writeSuccession(s plan.Succession) {
	var revision int64
	end := func(stored bool) { p.writeTakeovers(p.planner.EndSuccession(s, stored)) }
	var await func(until time.Duration)
	await = func(until time.Duration) {
		if p.planner.HasWatched(revision) || p.w.now >= until {
			end(true)
		} else {
			p.after(8*ms, func() { await(until) })
		}
	}
	write := func(answered bool) {
		if !answered || !p.planner.StillFails(p.now(), s.Owner) {
			end(false)
			return
		}
		p.w.store.write(p, writeWithin, func() { revision = p.w.store.succeed(s) }, func(ok bool) {
			if ok {
				await(p.w.now + plan.WatchWithin)
			} else {
				end(false)
			}
		})
	}
	if s.Wary {
		p.w.store.read(p, writeWithin, func() {}, write)
	} else {
		write(true)
	}
}

func (p *process) writeTakeovers(known []room.Room) {
	settle := func(results []result) {
		p.applyResults(results)
		for _, result := range results {
			p.planner.EndWrite(result.room.ID)
		}
	}
	take := edit{change: func(r *room.Room) error { p.planner.Take(p.now(), r); return nil }, some: settle}
	end := func(results []result) {
		p.applyResults(results)
		for _, r := range known {
			p.planner.EndWrite(r.ID)
		}
	}
	if !slices.ContainsFunc(known, func(r room.Room) bool { return r.Revision == 0 }) {
		p.w.store.swap(p, known, p.w.now+writeWithin, take, end)
		return
	}
	var ids []string
	for _, r := range known {
		ids = append(ids, r.ID)
	}
	p.w.store.update(p, ids, writeWithin, take, end)
}

func (p *process) upkeep(next func()) {
	chores := p.planner.Upkeep(p.now(), p.wall(), p.presenceOf(p.planner.Tended()), false)
	if p.planner.Storeless(p.now()) > writeWithin {
		next()
		return
	}
	tend := func(r *room.Room) error { p.planner.Tend(p.wall(), r, chores, p.presence(r.ID)); return nil }
	p.w.store.update(p, chores.Write, writeWithin, edit{change: tend}, func(results []result) { p.applyResults(results); next() })
}

// admit makes sure that a room has an owner, and lists the clients if that is this relay. It calls queued while they wait for space.
func (p *process) admit(id string, clients []string, queued func(), done func(room.Room, error)) {
	if !p.joined {
		done(room.Room{}, errUnavailable)
		return
	}
	deadline, waited, full, orphan := p.w.now+admitWithin, time.Duration(0), false, room.Room{}
	admit := func(r *room.Room) error {
		plan.ReleaseOrphan(r, orphan)
		if r.Owner == p.name {
			waited = max(waited, time.Duration(r.WaitedMS)*ms)
		}
		err := p.planner.AdmitOrRefuse(p.now(), p.wall(), r, clients, waited)
		if full = errors.Is(err, plan.ErrFull); full {
			return nil
		}
		return err
	}
	var join func()
	var review func(room.Room)
	review = func(r room.Room) {
		if p.planner.Answers(p.now(), r, waited) {
			deadline = p.w.now + admitWithin
			join()
			return
		}
		queued()
		waited += detect.PingEvery
		p.after(detect.PingEvery, func() { review(r) })
	}
	join = func() {
		p.w.store.update(p, []string{id}, deadline-p.w.now, edit{change: admit}, func(results []result) {
			switch r, err := results[0].room, results[0].err; {
			case errors.Is(err, plan.ErrNotNow):
				review(p.apply(r))
			case err != nil:
				done(r, err)
			case full:
				done(r, plan.ErrFull)
			case orphan.ID != "" || r.Serves(p.name):
				done(p.apply(r), nil)
			default:
				p.findOrphaned(r, p.now(), func(orphaned bool) {
					if orphan = r; orphaned {
						join()
					} else {
						done(p.apply(r), nil)
					}
				})
			}
		})
	}
	join()
}

func (p *process) findOrphaned(r room.Room, readAt time.Duration, done func(bool)) {
	p.judge(append(r.Standbys(), r.Owner))
	if orphaned, known := p.planner.Orphaned(p.now(), readAt, r); known || p.now()-readAt >= judgeWithin {
		done(orphaned)
	} else {
		p.after(8*ms, func() { p.findOrphaned(r, readAt, done) })
	}
}

// awaitApplied calls done once no relay can serve a room by a record older than the given one.
func (p *process) awaitApplied(changed room.Room, done func()) {
	const checkAgainAfter, askFor = 100 * ms, 250 * ms
	latest, began, confirmed, finish := changed, p.w.now, map[string]bool{}, once(func(bool) { done() })
	waiting := func() []string { return plan.Unconfirmed(latest, func(relay string) bool { return confirmed[relay] }) }
	var round func()
	round = func() {
		r, tells := latest, p.w.now-began > askFor
		if len(waiting()) == 0 {
			finish(true)
			return
		}
		for _, relay := range waiting() {
			call(p, relay, checkAgainAfter, func(peer *process) bool {
				if !tells {
					return peer.planner.Confirms(r.ID, r.Revision)
				}
				peer.applyStored(r)
				return true
			}, func(yes bool) {
				if confirmed[relay] = confirmed[relay] || yes; len(waiting()) == 0 {
					finish(true)
				}
			})
		}
		var stored room.Room
		p.after(checkAgainAfter, func() {
			p.w.store.read(p, time.Second, func() { stored = p.w.store.rooms[r.ID] }, func(ok bool) {
				if ok {
					latest = stored
				}
				if ok && stored.Predecessor != "" {
					p.w.store.update(p, []string{r.ID}, writeWithin, edit{change: room.Mend}, func([]result) {})
				}
				round()
			})
		})
	}
	round()
}

// stop drains the relay, and ends the process once it is empty.
func (p *process) stop() {
	p.planner.Stop(p.now())
	p.every(detect.TickEvery, func() {
		if p.planner.Drained(p.now(), p.sessions) {
			p.kill()
		}
	})
}

// storeDeparture tries until the store shows that it matters no more.
func (p *process) storeDeparture(d room.Departure) {
	apply := func(r *room.Room) error { d.Apply(r); return nil }
	p.w.store.update(p, []string{d.Room}, writeWithin, edit{change: apply}, func(results []result) {
		if results[0].err != nil || d.Matters(results[0].room) {
			p.after(time.Second, func() { p.storeDeparture(d) })
		}
	})
}

package bills_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/control/bills"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// mostSkew is what two nodes' times of day may differ by.
const mostSkew = 300 * time.Millisecond

// node does with a lesson and a keeper what packages cluster and signal do.
type node struct {
	*school
	name string
	skew time.Duration
	disk bills.Disk

	upAt, healsAt, storeAt, lagsUntil time.Time
	keepsClass                        bool // while it is cut off
	draining                          bool

	process
}

type process struct {
	keeper  *bills.Keeper // nil while it is down
	started time.Time
	held    *state // nil unless that names it
	seen    int    // the index of the last state that it has had

	lesson  *lesson.Lesson
	actions []lesson.Action
	peers   []*peer
	// guests are those of the Mirror in hand.
	guests []lesson.Guest

	hadStoreAt     time.Time
	saved, inStore time.Time // when its book last got there
	served         []packet
	delivered      map[eventNumber]bool
}

func (n *node) timeOfDay() time.Time { return time.Now().Add(n.skew) }

func (n *node) isCut() bool { return time.Now().Before(n.healsAt) }

func (n *node) reachesStore() bool { return !n.isCut() && !time.Now().Before(n.storeAt) }

func (n *node) hasStore() bool { return n.keeper != nil && n.reachesStore() }

func (n *node) owns() bool { return n.held != nil && n.held.Owner == n.name }

func (n *node) SessionID() string                    { return fmt.Sprint(n.name, n.random.Uint32()) }
func (*node) ICEServers(string) []protocol.ICEServer { return nil }

func (n *node) Renew(c token.Claims, outdated bool) (string, token.Claims) {
	if !outdated {
		return "", c
	}
	text, err := json.Marshal(c)
	n.must(err)
	return string(text), c
}

// wake begins each step.
func (n *node) wake() {
	n.acting.Store(n)
	if n.keeper == nil && n.reachesStore() && !time.Now().Before(n.upAt) {
		n.boot()
	}
	if n.hasStore() {
		n.hadStoreAt = time.Now()
	}
	n.follow()
	n.with(func(l *lesson.Lesson) {
		if ago := time.Since(n.hadStoreAt); ago > time.Second {
			l.Isolated()
		} else {
			l.StoreAnswered(ago)
		}
		l.Tick()
	})
	for _, p := range slices.Clone(n.peers) {
		if !p.closed && p.Silence() > consentTimeout {
			n.with(func(l *lesson.Lesson) { l.Failed(p.session, errors.New("no consent")) })
		}
	}
	n.peers = slices.DeleteFunc(n.peers, func(p *peer) bool { return p.closed })
}

func (n *node) boot() {
	n.note(n.name, "starts")
	_, err := n.store.UpdateRelay(n.Context(), n.name, func(r *store.Relay) error {
		r.Started, r.Version = time.Now(), compat.Newest
		if r.Supports = (store.Support{Version: compat.Newest, Started: r.Started}); n.isOlder() {
			r.Version = compat.Floor
		}
		return nil
	})
	n.must(err)
	_, err = n.store.Relays(n.Context())
	n.must(err)
	n.process, n.draining = process{started: time.Now(), delivered: map[eventNumber]bool{}}, false
	n.apply(n.stored())
	n.keeper = bills.StartOn(n.T, &n.disk, bills.Config{
		Relay: n.name, Process: fmt.Sprint(n.started.UnixMilli()), Store: n.store, Now: n.timeOfDay,
		HasStore: n.reachesStore, Sweeps: func(context.Context) bool { return true }, Doubted: n.truth.doubt,
		Alive: func(_ context.Context, names []string) []string {
			return slices.DeleteFunc(names, func(name string) bool { return n.node(name).keeper == nil || n.node(name).isCut() })
		},
		Heard: func(string) (heard room.Hearing) {
			n.with(func(l *lesson.Lesson) { heard = l.Heard() })
			return heard
		},
		Rooms: func() []room.Room {
			if n.held == nil {
				return nil
			}
			return []room.Room{n.held.Room}
		},
	})
}

// crash leaves owed what the process had served by the time that its book last got somewhere safe.
func (n *node) crash(keepsDisk bool, away time.Duration) {
	if n.keeper == nil {
		return
	}
	n.note("crash of", n.name, "for", away, "with its disk:", keepsDisk)
	if keepsDisk {
		n.owe(n.saved)
	} else {
		n.owe(n.inStore)
		n.loseDisk()
	}
	for _, p := range n.peers {
		p.closed = true
	}
	n.process, n.upAt = process{}, time.Now().Add(away)
}

func (n *node) owe(until time.Time) {
	for _, p := range n.served {
		if p.inStore = !p.at.After(n.inStore); !p.at.After(until) {
			n.truth.owed = append(n.truth.owed, p)
		}
	}
}

// loseDisk also loses what earlier processes had left only there.
func (n *node) loseDisk() {
	n.disk = bills.Disk{}
	n.truth.owed = slices.DeleteFunc(n.truth.owed, func(p packet) bool { return p.node == n && !p.inStore })
}

// follow is the watch.
func (n *node) follow() {
	if last := n.stored(); n.hasStore() && !time.Now().Before(n.lagsUntil) {
		for n.seen < last.index {
			n.apply(n.states[n.seen+1])
		}
	}
}

// apply takes a state, by the watch or by any quicker way.
func (n *node) apply(next *state) {
	n.acting.Store(n)
	if next.index < n.seen {
		next = cmp.Or(n.held, n.states[n.seen])
	}
	named, was := slices.Contains(next.Relays(), n.name), n.held
	if n.owns() && n.keeper != nil && (!named || was.Tenure() != next.Tenure() || !was.IsSame(next.Room)) {
		n.keeper.Lose(was.Room, map[bool]room.Room{true: next.Room, false: {ID: roomID}}[named])
	}
	if n.seen, n.held = next.index, nil; named {
		n.held = next
		n.with(func(l *lesson.Lesson) { l.Apply(next.Clone(), routeOf(next.Room)) })
	} else if was != nil {
		n.with(func(l *lesson.Lesson) { l.Drop(next.Revision) })
	}
}

func routeOf(r room.Room) protocol.Route {
	route := protocol.Route{Epoch: r.Epoch, Revision: r.Revision, Owner: protocol.Relay{ID: r.Owner}}
	for _, name := range r.Standbys() {
		route.Standbys = append(route.Standbys, protocol.Relay{ID: name})
	}
	return route
}

func (n *node) update(change store.Change) error {
	n.acting.Store(n)
	_, err := n.store.Update(n.Context(), roomID, change)
	stored := n.stored()
	if err == nil {
		if n.apply(stored); stored.Owner != n.name {
			n.keeper.Review(stored.Room)
		}
	}
	return err
}

func (n *node) write(change func(*room.Room)) {
	if err := n.update(func(r *room.Room) error { change(r); return nil }); !errors.Is(err, store.ErrNotFound) {
		n.must(err)
	}
}

func (n *node) open() {
	if n.lesson == nil {
		n.lesson = lesson.New(lesson.Config{
			Room: roomID, Relay: n.name, Credentials: n, Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), TimeOfDay: n.timeOfDay,
			Emit: n.emit, OpenMedia: func(lesson.MediaConfig) lesson.Media { return fakeMedia{n} },
		}, time.Now())
	}
}

// emit drops a lesson at once when that asks to be forgotten, as the hub does.
func (n *node) emit(a lesson.Action) {
	if _, forgets := a.(lesson.Forget); forgets {
		n.lesson = nil
	} else {
		n.actions = append(n.actions, a)
	}
}

// with gives an event to the lesson, if there is one. Its actions wait for carryOut.
func (n *node) with(event func(*lesson.Lesson)) {
	if n.lesson != nil {
		n.lesson.SetTime(time.Now())
		event(n.lesson)
	}
}

func (n *node) carryOut() {
	for n.with((*lesson.Lesson).Tick); len(n.actions) > 0; n.with((*lesson.Lesson).Tick) {
		action := n.actions[0]
		n.actions = n.actions[1:]
		switch a := action.(type) {
		case lesson.Send:
			a.Channel.Carrier.(*person).receive(a.Channel, a.Message)
		case lesson.Accept:
			a.Channel.Carrier.(*person).accepted(a.Channel, n)
		case lesson.Refuse:
			a.Channel.Carrier.(*person).hungUp(a.Channel, a.Reason)
		case lesson.HangUp:
			a.Channel.Carrier.(*person).hungUp(a.Channel, a.Reason)
		case lesson.Ping:
			p := a.Channel.Carrier.(*person)
			n.with(func(l *lesson.Lesson) { l.Pong(a.Channel, a.ID, p.channel == a.Channel && p.reaches(n)) })
		case lesson.Admit:
			n.admit(a)
		case lesson.CallStandby:
			n.callStandby(a)
		case lesson.StoreDeparture:
			if n.hasStore() {
				n.write(func(r *room.Room) { a.Apply(r) })
			}
		case lesson.RoleChanged:
			a.Peer.(*peer).id = a.SessionID
		case lesson.Reported:
			if a.Sample != nil && a.Unheard < tick && a.Lesson != 0 {
				n.truth.stamp(n, "report", a.Person.ID, room.Millis(a.Lesson))
			}
		}
	}
}

func (n *node) presence() (present room.Presence) {
	n.with(func(l *lesson.Lesson) { present = l.Presence() })
	return present
}

func (n *node) observes(r *room.Room, present room.Presence) bool {
	return r.Owner == n.name && (present.Hearing.Life == r.Life() && present.Epoch == r.Epoch || present.Epoch == 0)
}

// admit is the cluster's join.
func (n *node) admit(a lesson.Admit) {
	c, err := a.Channel, store.ErrUnavailable
	if n.hasStore() {
		err = n.update(func(r *room.Room) error {
			now := n.timeOfDay()
			if refusal := cmp.Or(lesson.Admissible(*r, c.Claims, a.Client, c.Join.Seen), lesson.OutsideHours(r.Rules, now)); refusal != nil {
				return refusal
			}
			n.keeper.BeforeJoin(r)
			if present := n.presence(); n.observes(r, present) && (r.Attendance.Started != 0 || len(r.Clients) > 0) {
				r.Observe(n.keeper.Complete(*r, present), now)
			}
			if r.Owner != "" && n.isOrphan(*r) {
				r.Release()
			}
			if r.Owner = cmp.Or(r.Owner, n.name); r.Owner == n.name {
				r.Attend(now)
				r.AddClients([]string{a.Client})
				n.truth.joins = append(n.truth.joins, packet{member: c.Claims.Member, at: time.Now()})
			}
			return nil
		})
	}
	admission := lesson.Admission{Record: n.stored().Clone(), Route: routeOf(n.stored().Room)}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		admission = lesson.Admission{Refusal: refusal}
	} else if errors.Is(err, store.ErrNotFound) {
		admission = lesson.Admission{Refusal: protocol.NewError(protocol.CodeNoRoom, err.Error())}
	} else if err != nil {
		admission = lesson.Admission{Refusal: protocol.NewError(protocol.CodeUnavailable, err.Error())}
	}
	n.with(func(l *lesson.Lesson) { l.Admitted(c, admission) })
}

func (s *school) isOrphan(r room.Room) bool {
	return !slices.ContainsFunc(append(r.Standbys(), r.Owner), func(name string) bool { return s.node(name).keeper != nil && !s.node(name).isCut() })
}

// callStandby lets some calls arrive seconds late, or twice.
func (n *node) callStandby(a lesson.CallStandby) {
	standby, record, hosted := n.node(a.Standby), n.held, lesson.Hosted{}
	started := standby.started
	if n.isOlder() {
		for i, span := range a.Mirror.Hearing.Spans {
			span.Term, span.Cut = 0, 0
			a.Mirror.Hearing.Spans[i] = span
		}
	}
	deliver := func() {
		if standby.keeper == nil || standby.started != started || record == nil || standby.isCut() {
			return
		}
		standby.open()
		standby.guests = a.Mirror.Guests
		if standby.lesson.Expect() < a.Mirror.Revision {
			standby.apply(record)
		}
		standby.with(func(l *lesson.Lesson) {
			if answer, err := l.Host(a.Mirror); err == nil {
				hosted = lesson.Hosted{Warm: true, Clock: answer.Clock}
			}
		})
		standby.guests = nil
	}
	isLate := n.faulty && n.oneIn(20)
	if isLate || n.faulty && n.oneIn(20) {
		n.after(n.between(tick, 8*time.Second), deliver)
	}
	if !isLate && !n.isCut() {
		deliver()
	}
	n.acting.Store(n)
	n.with(func(l *lesson.Lesson) { l.Mirrored(a.Standby, hosted) })
}

// upkeep ends each step.
func (n *node) upkeep() {
	if n.acting.Store(n); n.keeper == nil {
		return
	}
	n.follow()
	n.carryOut()
	if n.step%int(bills.NoteEvery/tick) == 0 {
		n.keeper.NoteOn(&n.disk)
		n.saved = time.Now()
	}
	if n.owns() && !n.isCut() {
		n.deliver(room.Batch{Room: roomID, Outbox: n.held.OutboxName(), Events: n.held.Outbox.Events, Metadata: n.held.Metadata, PastMetadata: n.held.PastMetadata})
	}
	if !n.hasStore() {
		return
	}
	if n.step%n.storeEvery == 0 {
		n.keeper.StoreBook(n.Context())
		n.inStore = n.saved
	}
	if first := slices.IndexFunc(n.nodes, (*node).hasStore); n.nodes[first] == n && n.step%4 == 0 {
		n.deliverBacklog()
		if n.step%int(bills.SweepEvery/tick) == 0 {
			n.sweep()
		}
	}
	n.keeper.BillLate(n.Context())
	n.follow()
	n.tend()
	n.carryOut()
}

// tend is the planner's, and the cluster's upkeep.
func (n *node) tend() {
	if n.held == nil {
		return
	}
	inForce := n.held.Tenure()
	change := func(r *room.Room) (changed bool) {
		now, present := n.timeOfDay(), n.presence()
		changed = r.Identity == inForce.Identity && plan.DropFormer(r, n.name, inForce.Epoch)
		if r.Owner == n.name && r.Tenure() == inForce {
			listed := len(r.Clients)
			r.AddClients(present.Unlisted)
			if r.Clients = slices.DeleteFunc(r.Clients, func(c string) bool { return !slices.Contains(present.Clients, c) }); len(r.Clients) != listed || len(present.Unlisted) > 0 {
				r.Attend(now)
				changed = true
			}
			changed = r.SetDevices(present.Devices) || changed
			changed = r.DropFormerClients(func(client string, epoch uint64) bool { return present.LeftBelow[client] > epoch }) || changed
			if len(r.Clients) == 0 && now.Sub(r.Attended) > time.Minute {
				r.Release()
				changed = true
			}
		}
		if n.observes(r, present) && (changed || r.NeedsObserving(present, now)) {
			r.Observe(n.keeper.Complete(*r, present), now)
			return true
		}
		return changed
	}
	if n.held.Closed && isSilent(n.held.Room) && n.owns() {
		n.delete(func(r room.Room) bool { return r.Closed })
	} else if change(new(n.held.Clone())) {
		for _, client := range n.presence().Unlisted { // its join is stored only now
			member, _, _ := strings.Cut(client, "/")
			n.truth.joins = append(n.truth.joins, packet{member: member, at: time.Now()})
		}
		n.write(func(r *room.Room) { change(r) })
	}
}

func isSilent(r room.Room) bool { return len(r.Clients) == 0 && len(r.Former) == 0 }

func (n *node) delete(isDue func(room.Room) bool) {
	n.must(n.store.Delete(n.Context(), roomID, func(r room.Room) bool { return isSilent(r) && isDue(r) }))
	n.stored()
}

func (n *node) sweep() {
	n.keeper.Sweep(n.Context())
	r := n.stored()
	if !r.exists {
		return
	}
	n.keeper.Resume(n.Context(), []room.Room{r.Room})
	if (r.Attendance.Started != 0 || len(r.Outbox.Events) > 0) && n.isOrphan(r.Room) {
		n.write(func(r *room.Room) { r.NoteStranded(n.timeOfDay()) })
	}
	n.delete(func(r room.Room) bool { return r.Closed })
}

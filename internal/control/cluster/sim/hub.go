package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// This file runs the real lessons, as package signal does, and carries out their actions.

// hub is a process's lessons.
type hub struct {
	hosts                     map[string]*host // by room
	active                    []*peer
	sessions, people, streams int
	signalledAt               time.Duration
}

// host is one room on one relay.
type host struct {
	p       *process
	class   *class
	lesson  *lesson.Lesson
	tickAt  time.Time
	record  room.Room // the latest that the lesson has been given
	media   *mediaRoom
	people  int
	joiners []lesson.Admit

	dialledAt time.Duration
}

// with gives an event to a room's lesson, if there is one.
func (p *process) with(id string, event func(*lesson.Lesson)) {
	if h := p.hosts[id]; h != nil {
		h.step(event)
	}
}

func (p *process) open(id string) *host {
	if p.hosts[id] == nil {
		h := &host{p: p, class: p.w.byID[id]}
		h.lesson = lesson.New(lesson.Config{
			TimeOfDay: func() time.Time { return dawn.Add(p.w.now) },
			Room:      id, Relay: p.name, Emit: h.do, OpenMedia: h.openMedia, Credentials: credentials{p.w},
			Random: rand.New(rand.NewPCG(p.w.random.Uint64(), 0)), MediaLifetime: signal.MediaLifetime,
		}, dawn.Add(p.now()))
		p.hosts[id], h.class.hosts = h, append(h.class.hosts, h)
	}
	return p.hosts[id]
}

func (h *host) step(event func(*lesson.Lesson)) {
	now := dawn.Add(h.p.now())
	h.lesson.SetTime(now)
	event(h.lesson)
	if at := h.lesson.Deadline(); !at.IsZero() && (h.tickAt.IsZero() || at.Before(h.tickAt)) {
		h.tickAt = at
		h.p.after(at.Sub(now), func() {
			if h.tickAt.Equal(at) {
				h.tickAt = time.Time{}
				h.step((*lesson.Lesson).Tick)
			}
		})
	}
}

func (p *process) warnIfIsolated() {
	tell := func(l *lesson.Lesson) {
		if l.StoreAnswered(p.planner.Storeless(p.now())); p.planner.Isolated(p.now()) {
			l.Isolated()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.hosts)) {
		p.with(id, tell)
	}
}

// soon is step for a caller that is within one.
func (h *host) soon(event func(*lesson.Lesson)) { h.p.after(0, func() { h.step(event) }) }

func (h *host) apply(r room.Room, route protocol.Route) {
	if r.Revision >= h.record.Revision {
		h.record = r
	}
	h.step(func(l *lesson.Lesson) { l.Apply(r, route) })
}

func (h *host) do(action lesson.Action) {
	p, id := h.p, h.class.id
	switch a := action.(type) {
	case lesson.Send:
		socketOf(a.Channel).toClient(a.Message)
	case lesson.Accept:
		socketOf(a.Channel).accept(h)
	case lesson.Refuse:
		socketOf(a.Channel).hangUp(a.Reason)
	case lesson.HangUp:
		socketOf(a.Channel).hangUp(a.Reason)
	case lesson.Ping:
		pong := once(func(answered bool) { h.step(func(l *lesson.Lesson) { l.Pong(a.Channel, a.ID, answered) }) })
		if socketOf(a.Channel).ping(func() { pong(true) }); a.Within > 0 {
			p.after(a.Within, func() { pong(false) })
		}
	case lesson.Admit:
		if h.joiners = append(h.joiners, a); len(h.joiners) == 1 {
			p.after(0, h.admitParty)
		}
	case lesson.CallStandby:
		h.callStandby(a)
	case lesson.AskOwner:
		if owner := h.record.Owner; owner != "" {
			call(p, owner, detect.DeadAfter, func(peer *process) bool { peer.with(id, (*lesson.Lesson).Remirror); return true }, func(bool) {})
		}
	case lesson.Complained:
		p.planner.Complained(p.now(), id)
	case lesson.Searched:
		p.planner.Searched(p.now(), id)
	case lesson.StoreDeparture:
		p.storeDeparture(a.Departure)
	case lesson.RoleChanged:
		h.tally(a.Peer.(*peer), a.From, -1)
		h.tally(a.Peer.(*peer), a.To, 1)
		if a.From == lesson.NoRole {
			p.w.peers[a.SessionID] = a.Peer.(*peer)
		} else if a.To == lesson.NoRole {
			delete(p.w.peers, a.SessionID)
		}
	case lesson.Forget:
		delete(p.hosts, id)
	}
}

func (h *host) tally(peer *peer, role lesson.Role, sign int) {
	p := h.p
	if role == lesson.Standby || role == lesson.Active {
		p.sessions += sign
	}
	if role != lesson.Active {
		return
	}
	p.streams -= h.people * (h.people - 1)
	h.people, p.people = h.people+sign, p.people+sign
	p.streams += h.people * (h.people - 1)
	if i := slices.Index(p.active, peer); i >= 0 {
		p.active = slices.Delete(p.active, i, i+1)
	} else {
		p.active = append(p.active, peer)
	}
}

// admitParty lets those who arrived during one call to the store share the next.
func (h *host) admitParty() {
	party := slices.Clone(h.joiners)
	var clients []string
	for _, j := range party {
		clients = append(clients, j.Client)
	}
	queued := func() {
		for _, j := range h.joiners {
			socketOf(j.Channel).toClient(protocol.Message{Type: protocol.TypeQueued})
		}
	}
	h.p.admit(h.class.id, clients, queued, func(r room.Room, err error) {
		admission := lesson.Admission{Record: r, Route: h.p.planner.Route(r)}
		if errors.Is(err, plan.ErrFull) {
			admission.Refusal = protocol.NewError(protocol.CodeFull, err.Error())
		} else if err != nil || admission.Route.Owner.ID == "" {
			admission.Refusal = protocol.NewError(protocol.CodeUnavailable, fmt.Sprint(err))
		}
		for _, j := range party {
			h.step(func(l *lesson.Lesson) { l.Admitted(j.Channel, admission) })
		}
		if h.joiners = h.joiners[len(party):]; len(h.joiners) > 0 {
			h.admitParty()
		}
	})
}

func (h *host) callStandby(a lesson.CallStandby) {
	p := h.p
	r, held := p.planner.Room(h.class.id)
	if !held || !p.planner.MayCall(p.now(), a.Standby, lesson.MirrorWithin, a.Mirror.CanWait) {
		h.soon(func(l *lesson.Lesson) { l.Mirrored(a.Standby, lesson.Hosted{}) })
		return
	}
	p.w.work.mirrors++
	call(p, a.Standby, p.planner.CallWithin(a.Standby, lesson.MirrorWithin), func(peer *process) (hosted lesson.Hosted) {
		if peer.joined {
			peer.open(r.ID).step(func(l *lesson.Lesson) { l.Expect() })
			peer.apply(r)
			peer.with(r.ID, func(l *lesson.Lesson) { hosted, _ = l.Host(a.Mirror) })
		}
		return hosted
	}, func(hosted lesson.Hosted) { h.step(func(l *lesson.Lesson) { l.Mirrored(a.Standby, hosted) }) })
}

// credentials is a lesson.Credentials whose tokens never expire.
type credentials struct{ w *world }

func (c credentials) SessionID() string                                 { c.w.serial++; return fmt.Sprint("s", c.w.serial) }
func (credentials) ICEServers(string) []protocol.ICEServer              { return nil }
func (credentials) Renew(c token.Claims, _ bool) (string, token.Claims) { return "", c }

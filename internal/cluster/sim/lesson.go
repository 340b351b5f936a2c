package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/room"
)

// The clients follow package failover, coarsely: they look around once a step.
const (
	clientStep                 = 50 * ms
	coldAfter, hopelessAfter   = time.Second, 4 * time.Second
	dialEvery, ownerDialWithin = 500 * ms, 2 * time.Second
	unreachedAtTries           = 3
)

// lesson is a room's people.
type lesson struct {
	w           *world
	id          string
	clients     []*client
	hosts       []*hosted
	awake, over bool

	acknowledged int64 // the revision of the last change that was
	carriers     map[uint64]*node
	evenings     int // moves to even the load
}

type client struct {
	lesson   *lesson
	key      string
	urls     []string
	dialling map[string]time.Duration // until when, by relay
	route    room.Room
	sessions []*session

	started, gone, refused, offline bool
	dialAt, ownerDialAt             time.Duration
	tries                           int   // in a row, that did not reach the owner
	confinedTo                      *node // it reaches no other
	nextURL                         int

	// playedAt is when it last had media, or zero if it has no claim to any. It must resume within limit of that.
	playedAt time.Duration
	playedOn string
	playing  bool
	limit    time.Duration
}

// newLesson makes a room, whose members join within the given time.
func (w *world) newLesson(members int, within time.Duration) *lesson {
	l := &lesson{w: w, id: fmt.Sprint("room", len(w.lessons)), carriers: map[uint64]*node{}}
	w.lessons, w.byID[l.id] = append(w.lessons, l), l
	r := room.New(l.id, dawn.Add(w.now))
	r.Members = make([]room.Member, members)
	r = w.store.put(r, "api")
	for i := range members {
		c := &client{lesson: l, key: fmt.Sprint("c", i), dialling: map[string]time.Duration{}}
		l.clients = append(l.clients, c)
		w.after(w.between(0, within), func() {
			if api := w.apiNode(); c.urls == nil {
				c.urls = api.planner.JoinURLs(api.now(), w.store.rooms[r.ID])
			}
			c.started = true
			l.wake()
		})
	}
	return l
}

// apiNode is any process that a load balancer would find ready.
func (w *world) apiNode() *process {
	for range 100 {
		if n := pick(w, w.nodes); n.faults == 0 && n.running() && n.process.joined {
			return n.process
		}
	}
	return w.nodes[slices.IndexFunc(w.nodes, (*node).running)].process
}

// wake has a lesson take steps until all is well with it.
func (l *lesson) wake() {
	if !l.awake {
		l.awake = true
		l.w.after(l.w.between(ms, clientStep), l.step)
	}
}

func (l *lesson) step() {
	l.hosts = slices.DeleteFunc(l.hosts, func(h *hosted) bool { return h.p.ended() })
	calm := true
	for _, h := range l.hosts {
		calm = h.listen() && calm
	}
	for _, c := range l.clients {
		if c.started && !c.gone {
			calm = c.step() && calm
		}
	}
	l.w.checkMedia(l)
	if l.awake = !calm; l.awake {
		l.w.after(clientStep, l.step)
	}
}

// listen notes which sessions are silent, and reports whether none is.
func (h *hosted) listen() (calm bool) {
	calm = true
	for _, s := range h.sessions {
		if s.works() {
			s.silentSince = 0
		} else if s.silentSince == 0 && (s.up() || s.closed) {
			s.silentSince = h.p.w.now
		}
		calm = calm && s.works()
		if s.silentSince != 0 && h.owned() && !slices.Contains(h.p.doubtful, h) {
			h.p.doubtful = append(h.p.doubtful, h)
		}
	}
	return calm
}

func (c *client) reaches(p *process) bool {
	return !c.offline && !p.ended() && !p.paused && !p.shutAway && (c.confinedTo == nil || c.confinedTo == p.node)
}

// searches reports whether it has lost its room, which it tells its standbys.
func (c *client) searches() bool {
	owner := c.sessionWith(c.route.Owner)
	return owner == nil || c.lesson.w.now-owner.missedSince >= coldAfter
}

func (c *client) sessionWith(relay string) *session {
	if i := slices.IndexFunc(c.sessions, func(s *session) bool { return s.host.p.name == relay }); i >= 0 {
		return c.sessions[i]
	}
	return nil
}

func (c *client) closeIf(test func(*session) bool) {
	c.sessions = slices.DeleteFunc(c.sessions, func(s *session) bool {
		s.closed = test(s)
		s.hungUp = s.closed && c.reaches(s.host.p)
		return s.closed
	})
}

// connect takes an offer. One handshake in twenty loses a packet.
func (c *client) connect(s *session) {
	w := c.lesson.w
	c.closeIf(func(old *session) bool { return old.host.p.node == s.host.p.node })
	if s.upAt = w.now + w.between(100*ms, 400*ms); w.chance(0.05) {
		s.upAt += w.between(200*ms, time.Second)
	}
	c.sessions = append(c.sessions, s)
	c.lesson.wake()
}

func (c *client) follow(r room.Room) {
	old := c.route
	if r.Owner == "" || r.Epoch < old.Epoch || r.Epoch == old.Epoch && r.Revision <= old.Revision {
		return
	}
	moved := r.Epoch != old.Epoch || r.Owner != old.Owner
	if c.route = r; moved {
		c.tries, c.ownerDialAt = 0, 0
	}
	c.closeIf(func(s *session) bool { return !r.Serves(s.host.p.name) || moved && s.host.p.name == old.Owner })
}

// step reports whether the client has all that it wants.
func (c *client) step() (calm bool) {
	now := c.lesson.w.now
	// Sockets with the owner and the first standby bring routes, and so does a second standby's first packet.
	for _, s := range slices.Clone(c.sessions) {
		if p := s.host.p; !s.closed && c.reaches(p) && (p.name == c.route.Owner || s.up() && (p.name == c.route.Standby || s.host.owned())) {
			c.follow(s.host.record)
		}
	}
	c.closeIf(func(s *session) bool {
		if s.works() {
			s.missedSince = never
		} else {
			s.missedSince = min(s.missedSince, max(now, s.upAt))
		}
		silence, p := now-s.missedSince, s.host.p
		restarted := p.ended() && p.process != nil && p.process.joined
		return s.ended && c.reaches(p) || restarted || silence > hopelessAfter && p.name == c.route.Owner
	})
	owner := c.sessionWith(c.route.Owner)
	if owner != nil && owner.works() && owner.host.owned() {
		c.tries = 0
		owner.host.departed(owner, c.route.Epoch)
		return len(c.sessions) == 1+len(c.route.Standbys()) && !slices.ContainsFunc(c.sessions, func(s *session) bool { return !s.works() })
	}
	if owner == nil && c.route.Owner != "" && now >= c.ownerDialAt {
		c.ownerDialAt, c.tries = now+ownerDialWithin, c.tries+1
		c.dial(c.route.Owner)
	}
	if now >= c.dialAt && (owner == nil || now-owner.missedSince > coldAfter) {
		others := slices.DeleteFunc(append(c.route.Standbys(), c.urls...), func(name string) bool { return name == c.route.Owner })
		if c.dialAt = now + dialEvery; len(others) > 0 && (c.route.Owner == "" || owner != nil || c.tries > 1) {
			c.dial(others[c.nextURL%len(others)])
			c.nextURL++
		}
	}
	return false
}

func (c *client) dial(relay string) {
	w, unreached := c.lesson.w, ""
	p := w.byName[relay].process
	if c.tries > unreachedAtTries {
		unreached = c.route.Owner
	}
	if p == nil || !c.reaches(p) || w.now < c.dialling[relay] {
		return
	}
	if relay == c.route.Owner {
		c.tries = 0
	}
	until := w.now + ownerDialWithin
	c.dialling[relay] = until
	answered := func() (wanted bool) {
		if wanted = w.now < until && !c.gone; wanted {
			delete(c.dialling, relay)
		}
		return wanted
	}
	p.after(w.between(20*ms, 150*ms), func() {
		if s := c.sessionWith(relay); s != nil && !s.ended && s.host.p == p { // it attaches
			if answered() {
				c.follow(s.host.record)
			}
			return
		}
		p.host(c.lesson.id).join(c, unreached, func(r room.Room, admitted bool, err error) {
			if !answered() {
				return
			}
			if relay == c.route.Owner {
				c.ownerDialAt = w.now + dialEvery/2
			}
			if errors.Is(err, plan.ErrFull) && (relay == c.route.Owner || c.sessionWith(c.route.Owner) == nil) {
				w.refused(c)
				c.refused = true
				c.leave()
			} else if err == nil && c.reaches(p) {
				c.follow(r)
			}
			if admitted && c.reaches(p) && c.route.Owner == relay {
				c.connect(p.host(r.ID).open(c))
				p.after((c.sessionWith(relay).upAt-w.now)/2, func() { p.host(r.ID).answered(c) })
			}
		})
	})
}

// leave says so on each socket.
func (c *client) leave() {
	for _, s := range c.sessions {
		if p := s.host.p; c.reaches(p) && !s.ended && p.name != c.route.SecondStandby {
			s.host.departed(s, math.MaxUint64)
			s.host.endIf(func(other *session) bool { return other == s })
		}
	}
	c.vanish()
}

// vanish goes without a word.
func (c *client) vanish() {
	c.gone, c.offline = true, true
	c.closeIf(func(*session) bool { return true })
	c.lesson.wake()
}

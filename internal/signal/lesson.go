package signal

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
)

const (
	// A takeover's route is repeated so that TCP repairs a lost copy by fast
	// retransmit. A lone segment waits 200 ms or more, and twice that the next time.
	noticeEvery, noticeBriskFor = 25 * time.Millisecond, 300 * time.Millisecond
	// By then the connection is backing off, and more copies would hold up what follows them.
	laterNoticeEvery, noticeFor = 250 * time.Millisecond, 3 * time.Second

	// Each join costs a write and a handshake. A client that redials twice a
	// second through a fault stays below these.
	joinsPerSecond = 4
	joinBurst      = 20
)

var (
	errElsewhere = protocol.NewError(protocol.CodeElsewhere, "another relay serves this room")
	errMoving    = protocol.NewError(protocol.CodeReconnect, "the room moved during the join")
	errReplaced  = protocol.NewError(protocol.CodeReplaced, "this member joined from somewhere else")
)

// lesson is one room on this relay. Its methods need mu held.
type lesson struct {
	hub *Hub
	id  string

	mu     sync.Mutex
	record room.Room // the latest applied
	route  protocol.Route
	// media is open while there are sessions. It serves at most one epoch.
	media         *shard.Room
	sessions      []*session // at most one for each member
	expected      map[*session]struct{}
	joins         map[string]*rate.Limiter // by member
	departures    map[string][]departure   // by client
	histories     map[string]*history      // by member
	rosterDue     bool
	lastBusy      time.Time
	lastKeepalive time.Time
	forgotten     bool
}

func newLesson(hub *Hub, id string) *lesson {
	l := &lesson{
		hub: hub, id: id, lastBusy: time.Now(), lastKeepalive: time.Now(),
		expected:   map[*session]struct{}{},
		joins:      map[string]*rate.Limiter{},
		departures: map[string][]departure{},
		histories:  map[string]*history{},
	}
	l.after(upkeepEvery, l.upkeep)
	return l
}

// after runs do under the lock, once the delay has passed.
func (l *lesson) after(delay time.Duration, do func()) {
	time.AfterFunc(delay, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		do()
	})
}

func (l *lesson) owned() bool { return l.record.Owner == l.hub.config.Relay }

func (l *lesson) apply(record room.Room, route protocol.Route) {
	if record.Revision < l.record.Revision {
		return
	}
	old, oldRoute, wasOwned := l.record, l.route, l.owned()
	l.record, l.route = record, route

	for _, s := range slices.Clone(l.sessions) {
		if member, refusal := Membership(record, s.claims); refusal != nil {
			l.end(s, refusal)
		} else if was, _ := old.Member(member.ID); was.Role != member.Role {
			s.media.SetTutor(member.Role == room.Tutor)
		}
	}
	if route.Owner.ID != "" && !sameRelays(route, oldRoute) {
		l.broadcast(l.routeMessage())
	}
	switch {
	case !l.hub.serves(record):
		l.endAll(errElsewhere)
	case wasOwned && record.Epoch != old.Epoch:
		l.endAll(errMoving) // a session serves one epoch only
	}
	if l.media != nil && record.Budget != old.Budget {
		l.media.SetBudget(record.Budget)
	}
	if l.owned() && !wasOwned {
		l.takeOver()
	}
	if !slices.Equal(record.Members, old.Members) {
		l.sendRoster()
		l.sendOffers()
	}
}

func sameRelays(a, b protocol.Route) bool {
	sameStandby := a.Standby == b.Standby || a.Standby != nil && b.Standby != nil && *a.Standby == *b.Standby
	return a.Epoch == b.Epoch && a.Owner == b.Owner && sameStandby
}

func (l *lesson) drop(revision int64) {
	if revision >= l.record.Revision {
		l.record = room.Room{ID: l.id, Revision: revision}
		l.endAll(errElsewhere)
	}
}

// takeOver turns the standby's sessions into the owner's.
func (l *lesson) takeOver() {
	for _, s := range slices.Clone(l.sessions) {
		if slices.Contains(l.record.Clients, s.client) {
			l.countAsPerson(s)
		} else {
			l.end(s, errMoving)
		}
	}
	if l.media != nil {
		l.repeatNotice(l.record.Epoch, time.Now(), slices.Clone(l.sessions))
		l.media.Activate()
	}
}

func (l *lesson) repeatNotice(epoch uint64, began time.Time, waiting []*session) {
	pause := noticeEvery
	if time.Since(began) > noticeBriskFor {
		pause = laterNoticeEvery
	}
	l.after(pause, func() {
		waiting = slices.DeleteFunc(waiting, func(s *session) bool { return s.ended || s.switched >= epoch })
		for _, s := range waiting {
			s.out.Send(l.routeMessage())
		}
		if len(waiting) > 0 && time.Since(began) < noticeFor {
			l.repeatNotice(epoch, began, waiting)
		}
	})
}

// expect notes a session whose admission has begun.
func (l *lesson) expect(s *session) *protocol.Error {
	l.lastBusy = time.Now()
	member := s.claims.Member
	if l.joins[member] == nil {
		l.joins[member] = rate.NewLimiter(joinsPerSecond, joinBurst)
	}
	if !l.joins[member].Allow() {
		return protocol.NewError(protocol.CodeUnavailable, "this member joins too often")
	}
	l.expected[s] = struct{}{}
	return nil
}

// attach starts an admitted session. The record may have changed since it was read.
func (l *lesson) attach(s *session) *protocol.Error {
	if !l.hub.serves(l.record) || l.owned() && !slices.Contains(l.record.Clients, s.client) {
		return errMoving
	}
	member, refusal := Membership(l.record, s.claims)
	if refusal == nil {
		refusal = l.evictFor(s)
	}
	if refusal != nil {
		return refusal
	}
	config := l.hub.config
	if l.media == nil {
		l.media = config.Engine.OpenRoom(shard.RoomConfig{
			Budget: l.record.Budget, Members: len(l.record.Members), Standby: !l.owned(),
		})
	}
	s.lesson = l
	var err error
	s.media, err = l.media.OpenSession(shard.SessionConfig{
		ID: member.ID, Tutor: member.Role == room.Tutor, Presets: s.presets, OnEvent: s.onEvent,
	})
	if err != nil {
		l.closeMediaIfUnused()
		return protocol.NewError(protocol.CodeUnavailable, err.Error())
	}
	l.sessions = append(l.sessions, s)
	l.hub.sessions.Add(1)
	l.hub.count("sessions_opened")
	if l.owned() {
		l.countAsPerson(s)
	}

	welcome := protocol.Message{Type: protocol.TypeWelcome, Relay: config.Relay, Room: l.id, Member: member.ID}
	if config.ICEServers != nil {
		welcome.ICEServers = config.ICEServers(l.id + "/" + member.ID)
	}
	s.out.Send(l.routeMessage())
	s.out.Send(welcome)
	l.sendRoster()
	l.sendOffers()
	l.renewToken(s)
	return nil
}

// evictFor ends the member's present session, unless that is the newer one.
func (l *lesson) evictFor(s *session) *protocol.Error {
	old := l.sessionOf(s.claims.Member)
	switch {
	case old == nil:
	case old.client == s.client && s.age < old.age:
		return protocol.NewError(protocol.CodeReconnect, "a later connection of this client got here first")
	case old.client == s.client:
		l.end(old, nil)
	case s.began.Before(old.began):
		return errReplaced
	default:
		l.end(old, errReplaced)
	}
	return nil
}

func (l *lesson) sessionOf(member string) *session {
	for _, s := range l.sessions {
		if s.claims.Member == member {
			return s
		}
	}
	return nil
}

func (l *lesson) countAsPerson(s *session) {
	s.active = true
	s.sampledAt = time.Now()
	l.hub.setActive(s, true)
}

// end closes a session, and tells the others. The reason may be nil.
func (l *lesson) end(s *session, reason *protocol.Error) {
	if s.ended {
		return
	}
	l.sessions = slices.DeleteFunc(l.sessions, func(other *session) bool { return other == s })
	l.close(s, reason)
	l.closeMediaIfUnused()
	l.sendRoster()
	l.sendOffers()
}

func (l *lesson) endAll(reason *protocol.Error) {
	for _, s := range l.sessions {
		l.close(s, reason)
	}
	l.sessions = nil
	l.closeMediaIfUnused()
}

func (l *lesson) close(s *session, reason *protocol.Error) {
	s.ended = true
	s.endTurn()
	s.media.Close()
	s.hangUp(reason, lastWordsWithin)
	l.lastBusy = time.Now()
	l.hub.sessions.Add(-1)
	l.hub.setActive(s, false)
	if reason != nil {
		l.hub.count("ended_" + string(reason.Code))
		l.hub.config.Log.Debug("session ended", "room", l.id, "reason", reason)
	}
}

func (l *lesson) closeMediaIfUnused() {
	if len(l.sessions) == 0 && l.media != nil {
		l.media.Close()
		l.media = nil
	}
}

func (l *lesson) routeMessage() protocol.Message {
	return protocol.Message{Type: protocol.TypeRoute, Route: new(l.route)}
}

func (l *lesson) broadcast(m protocol.Message) {
	for _, s := range l.sessions {
		s.out.Send(m)
	}
}

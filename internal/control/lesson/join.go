package lesson

import (
	"cmp"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A channel first tries Resume, and otherwise Join. A join is admitted by the store, then
// weighed against the member's other device (devices.go), and then given a session.

const (
	// Each join costs a write and a handshake. A client that redials twice a second through a fault stays below these.
	joinEvery = time.Second / 4
	// JoinBurst is how many joins a member may make at once.
	JoinBurst = 20
)

var (
	errElsewhere = protocol.NewError(protocol.CodeElsewhere, "another relay serves this room")
	errMoving    = protocol.NewError(protocol.CodeReconnect, "the room moved during the join")
	errOutrun    = protocol.NewError(protocol.CodeReconnect, "an earlier dial of this client has been welcomed")
	errLeft      = protocol.NewError(protocol.CodeReconnect, "this client has left, and a new stay needs a new one")
)

// dial is the state of a channel that is neither accepted nor refused yet.
type dial struct {
	resumes   *Session // if it waits for the store to confirm a Resume
	challenge challenge
}

// Admission is the store's answer to an Admit. A Route beside a Refusal is a guess.
type Admission struct {
	Record  room.Room
	Route   protocol.Route
	Refusal *protocol.Error
}

// Admissible says why a client may neither join nor be sent a route, if that is so.
func Admissible(record room.Room, claims token.Claims, client string, seen protocol.Seen) *protocol.Error {
	_, refusal := membership(record, claims)
	if refusal == nil && (wasEnded(record, claims, client, seen) || !fitsLesson(record, claims)) {
		return errEnded
	}
	if refusal == nil && record.IsReplaced(client, seen.AmongDevices()) {
		return errReplaced
	}
	return refusal
}

// wasEnded reports whether a call has ended a client's lesson. One that was let in without the store has seen no revision, so its token has to say.
func wasEnded(record room.Room, claims token.Claims, client string, seen protocol.Seen) bool {
	revision := seen.AmongDevices()
	if revision == 0 && claims.Readmitted.Client == client {
		revision = claims.Readmitted.Revision
	}
	return record.EndedFor(revision)
}

// membership returns the member that a token names, or why they are not let in.
func membership(record room.Room, claims token.Claims) (room.Member, *protocol.Error) {
	if record.Closed {
		return room.Member{}, protocol.NewError(protocol.CodeNoRoom, "the room was deleted")
	}
	member, ok := record.Admit(claims.Member, claims.Incarnation)
	if !ok {
		return member, protocol.NewError(protocol.CodeRemoved, "this member was removed from the room")
	}
	return member, nil
}

// Resume gives a channel to the session that it names, and reports whether that is here. If so, an Accept or a Refuse follows.
// An owner has confirmed every change. A standby may have missed a removal, so it first asks the store.
func (l *Lesson) Resume(c *Channel) bool {
	s := l.sessionOf(c.Claims.Member)
	if s == nil || !s.mirrored() || s.id != c.Join.Connection || s.claims.Incarnation != c.Claims.Incarnation {
		return false
	}
	if refusal := l.limitJoins(c.Claims); refusal != nil {
		l.refuse(c, refusal)
	} else if l.owned() {
		l.reattach(s, c)
	} else {
		c.dial.resumes = s
		l.emit(Admit{c, s.client, true})
	}
	return true
}

// Join starts a new session, if the store says that the room is here. An Accept or a Refuse follows.
func (l *Lesson) Join(c *Channel) {
	if refusal := cmp.Or(l.lacksFor(c.Join), l.limitJoins(c.Claims), l.outlived(c)); refusal != nil {
		l.refuse(c, refusal)
		return
	}
	l.joining = append(l.joining, c)
	if l.readmits(c) {
		l.emit(countReadmitted)
		l.weighDevices(c)
		return
	}
	// Or the client would take a slow store for an owner that it cannot reach. One that came by another URL would dial again.
	if l.owned() && !c.Passed && Admissible(l.record, c.Claims, c.Client(), c.Join.Seen) == nil {
		l.hint(c, l.route)
	}
	l.emit(Admit{c, c.Client(), false})
}

// hint sends a route that the store has not confirmed. Only the store may raise a client's
// revision: a stale one would make a new client seem an earlier device.
func (l *Lesson) hint(c *Channel, route protocol.Route) {
	if c.Join.Standbys && route.Owner.ID != "" {
		route.Revision = min(route.Revision, c.Join.Seen.Revision)
		l.emit(Send{c, protocol.Message{Type: protocol.TypeRoute, Route: &route}})
	}
}

// Admitted takes the result of an Admit.
func (l *Lesson) Admitted(c *Channel, a Admission) {
	s := c.dial.resumes
	c.dial = dial{}
	switch {
	case s != nil && s.stage != ended && s.role != Spare && (a.Refusal == nil || l.owned()): // it may have taken over meanwhile
		l.reattach(s, c)
	case a.Refusal != nil:
		l.hint(c, a.Route)
		l.refuse(c, a.Refusal)
	case s != nil:
		l.Join(c)
	case a.Record.Owner == l.config.Relay:
		l.weighDevices(c)
	default:
		l.redirect(c, a.Route)
	}
}

func (l *Lesson) redirect(c *Channel, route protocol.Route) {
	l.noteUnreached(c.Claims.Member, c.Join.Unreached)
	l.deafness.searched = true
	if guest := l.sessionOf(c.Claims.Member); guest != nil && guest.client == c.Client() {
		guest.heardAt = l.now // the offer of its connection here may wait for a channel with the owner
	}
	l.emit(Send{c, protocol.Message{Type: protocol.TypeRoute, Route: &route}})
	l.refuse(c, errElsewhere)
}

// enter gives a session to a channel that the store has admitted.
func (l *Lesson) enter(c *Channel) {
	l.noteUnreached(c.Claims.Member, c.Join.Unreached)
	s := &Session{
		claims: c.Claims, client: c.Client(), began: c.began(), layout: c.Join.Tracks, features: c.Join.Features,
		mode: modeOf(c.Join.Standbys, c.Join.Keeps), joinedBy: c, sendsHello: c.Join.Hello,
	}
	s.features.Channel = c.Join.Socket != 0
	refusal := l.outlived(c)
	switch {
	case refusal != nil:
	case wasEnded(l.record, c.Claims, s.client, c.Join.Seen): // since the store was read
		refusal = errEnded
	case l.isOutrun(c):
		refusal = errOutrun
	case l.owned() && !l.outstays(s) && (slices.Contains(l.record.Clients, s.client) || l.readmits(c)):
		refusal = l.evictFor(s, c.Join.Age)
	default: // the record has changed since it was read
		refusal = errMoving
	}
	if refusal == nil {
		if s, refusal = l.openFor(c, s); refusal != nil {
			l.tellEveryone()
		}
	}
	if refusal != nil {
		l.refuse(c, refusal)
		return
	}
	if !slices.Contains(l.record.Clients, s.client) {
		s.unlisted, s.revision = true, c.Join.Seen.Revision
		// A route with this relay's revision would also date it among its member's devices: see noteListed.
		s.claims.Readmitted = token.Readmitted{Client: s.client, Revision: l.record.Revision}
	}
	// One whom an owner welcomed without the store has seen an epoch, but no revision.
	isNew := c.Join.Seen.First || c.Join.Seen == protocol.Seen{}
	if device := l.device(s.member()); isNew && (device.Client != s.client || !device.Confirmed) {
		l.noteClient(s.member(), s.client, message.Coming{Earliest: l.now, Latest: l.now})
	} else {
		l.noteClient(s.member(), s.client, message.Coming{Latest: s.began})
	}
	if c.dial.challenge.passed {
		l.confirm(s)
	}
	l.endDial(c)
	l.attach(s, c)
	if l.tellEveryone(); s.id == c.Join.Prepared && s.lines == linesSent {
		s.party.AssumeAccepted()
		s.applyViews()
	}
}

// isOutrun finds a dial from before a welcome that its client has since taken. The client has hung it up, but not in time.
func (l *Lesson) isOutrun(c *Channel) bool {
	s := l.sessionOf(c.Claims.Member)
	return c.Join.Seen.First && s != nil && s.client == c.Client() && s.welcomed && s.channel != nil
}

// outlived refuses a dial that lands after its client has left for good.
func (l *Lesson) outlived(c *Channel) *protocol.Error {
	if _, hasLeft := l.left[c.Client()]; hasLeft {
		return errLeft
	}
	return nil
}

// openFor opens a joiner's session, on its prepared connection if it has one.
func (l *Lesson) openFor(c *Channel, joiner *Session) (*Session, *protocol.Error) {
	if s := l.takePrepared(c, joiner.features); s != nil {
		return s, l.adopt(s, joiner)
	}
	return joiner, l.open(joiner)
}

func modeOf(standbys, keeps bool) mode {
	switch {
	case !standbys:
		return direct
	case keeps:
		return keeping
	}
	return mirrored
}

func (l *Lesson) reattach(s *Session, c *Channel) {
	l.endDial(c)
	if s.channel != nil && c.Join.Age < s.channel.Join.Age { // it was overtaken, and an error would end the connection
		c.session = s
		l.emit(Accept{c})
		l.emit(HangUp{Channel: c})
		return
	}
	s.claims = c.Claims
	s.learnFeatures(c.Join.Features)
	l.attach(s, c)
	l.sendRosterTo(s)
	l.updateMessages()
	l.sendNeeds(s)
	for _, video := range s.paused {
		l.send(s, video.message(protocol.TypePaused))
	}
	if l.owned() {
		l.after(reportWithin, func() { l.forgetUnreported(c) })
		l.sendOffers()
	}
	l.noteUnreached(s.member(), c.Join.Unreached)
	if l.record.SecondStandby == l.config.Relay { // a client dials there only if it has lost the room
		l.noteSearch(s, c)
	}
}

func (l *Lesson) refuse(c *Channel, reason *protocol.Error) {
	l.endDial(c)
	l.emit(Refuse{c, reason})
}

func (l *Lesson) endDial(c *Channel) {
	c.dial = dial{}
	l.joining = slices.DeleteFunc(l.joining, func(other *Channel) bool { return other == c })
}

func (l *Lesson) settleJoin(s *Session) {
	if s.joinedBy != nil {
		l.emit(Settled{s.joinedBy})
		s.joinedBy = nil
	}
}

// limitJoins counts a join in a token bucket, which is kept as the time at which it is full again.
// A revoked token has a bucket of its own, so it cannot keep out the valid one.
func (l *Lesson) limitJoins(claims token.Claims) *protocol.Error {
	l.busyAt = l.now
	key := claims.Member + "/" + claims.Incarnation
	owed := max(0, l.joins[key].Sub(l.now)) + joinEvery
	if owed > JoinBurst*joinEvery {
		return protocol.NewError(protocol.CodeUnavailable, "this member joins too often")
	}
	l.joins[key] = l.now.Add(owed)
	return nil
}

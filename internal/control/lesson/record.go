package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// A takeover's route is repeated so that TCP repairs a lost copy by fast
	// retransmit. A lone segment waits 200 ms or more, and twice that the next time.
	noticeEvery, noticeBriskFor = 25 * time.Millisecond, 300 * time.Millisecond
	// By then the connection is backing off, and more copies would hold up what follows them.
	laterNoticeEvery, noticeFor = 250 * time.Millisecond, 3 * time.Second
	// spareFor is how long a spare session waits. A client waits longer than this and readyFor together.
	spareFor = 6 * time.Second
)

// Apply makes the sessions and their media follow a record, unless a later one
// has been applied. On return, no packet leaves that the record forbids.
func (l *Lesson) Apply(record room.Room, route protocol.Route) {
	if record.Revision < l.record.Revision {
		return
	}
	old, rerouted, wasOwned := l.record, !sameRelays(route, l.route), l.owned()
	awaitedTutor := l.awaitsTutor()
	l.listenBefore(record)
	l.record, l.route = record, route
	if record.Tenure() != old.Tenure() {
		l.forgetTenure()
	}
	l.noteAdmissions(old, wasOwned)
	for _, s := range slices.Clone(l.sessions) {
		l.noteListed(s)
		l.enforce(s, old)
	}
	l.forgetSince(old)
	l.forgetDepartures()
	l.releaseLeavers()
	if route.Owner.ID != "" && rerouted {
		l.broadcastRoute()
	}
	switch serves := record.Serves(l.config.Relay); {
	case wasOwned && !serves:
		l.stepDown(Spare, errElsewhere)
	case wasOwned && !l.owned():
		l.stepDown(Standby, errMoving)
	case wasOwned && record.Epoch != old.Epoch:
		l.EndAll(errMoving) // its clients may have been elsewhere meanwhile
	case !serves:
		l.dismiss()
	default:
		l.useSpares()
	}
	l.reviewPrepared()
	if l.media != nil && record.Budget != old.Budget {
		l.media.SetBudget(record.Budget)
	}
	if l.followRules(wasOwned); l.owned() && !wasOwned {
		l.takeOver()
	}
	if !slices.Equal(record.Members, old.Members) || record.Rules != old.Rules || l.awaitsTutor() != awaitedTutor {
		l.applyFormats()
		l.tellEveryone()
	} else if rerouted {
		l.Remirror()
	}
}

// followRules comes before a takeover starts any media.
func (l *Lesson) followRules(wasOwned bool) {
	if l.owned() && !wasOwned {
		l.inheritTutors()
	}
	l.countTutors()
	l.enforceHours()
	l.enforceAccess()
}

// enforce holds one session to what the record allows its member.
func (l *Lesson) enforce(s *Session, old room.Room) {
	member, refusal := membership(l.record, s.claims)
	if refusal == nil && (l.record.Ended > old.Ended && l.record.EndedFor(max(1, s.revision)) || l.outstays(s)) {
		refusal = errEnded
	} else if refusal == nil && l.device(member.ID).Replaces(s.client, s.revision) {
		refusal = errReplaced
	}
	switch was, _ := old.Member(member.ID); {
	case refusal != nil:
		l.end(s, refusal)
	case member.Waiting && !was.Waiting && s.role == Active && s.tunnelled():
		l.end(s, errSentToWait)
	case was.Role != member.Role:
		s.media.SetTutor(member.Role == room.Tutor)
	}
}

// Drop ends the sessions, because the room no longer named this relay at a revision.
func (l *Lesson) Drop(revision int64) {
	if old := l.record; revision >= old.Revision {
		l.record = room.Room{ID: l.config.Room, Identity: old.Identity, Revision: revision}
		l.tutors = nil
		l.dismiss()
		l.forgetTenure()
		l.forgetSince(old)
	}
}

// forgetTenure drops what was learnt under another owner, or at another epoch.
func (l *Lesson) forgetTenure() {
	clear(l.devices)
	clear(l.reservations)
	clear(l.dropouts)
	l.forgetHeeds()
	l.hearing.since, l.hearing.last, l.hearing.first, l.deafness = l.now, nil, nil, deafness{}
	l.hearing.found = slices.DeleteFunc(slices.Clone(l.record.Attendance.Stays), func(s room.Stay) bool { return !s.Open() })
	for _, s := range l.sessions {
		s.evidence.media, s.evidence.newConnection = reach.Witness{}, reach.Comparison{}
	}
}

// forgetSince drops what was known of an earlier record's room and members, whose IDs may be in use again.
func (l *Lesson) forgetSince(old room.Room) {
	if l.record.Identity != old.Identity {
		clear(l.departures)
		clear(l.complaints)
	}
	for _, was := range old.Members {
		if _, stays := l.record.Admit(was.ID, was.Incarnation); !stays {
			delete(l.histories, was.ID)
			delete(l.pathless, was.ID)
			delete(l.unconnected, was.ID)
			delete(l.heeded, was.ID)
			delete(l.devices, was.ID)
			delete(l.tutors, was.ID)
		}
	}
}

// takeOver turns the standby's sessions into the owner's.
func (l *Lesson) takeOver() {
	for _, s := range slices.Clone(l.sessions) {
		if !slices.Contains(l.record.Clients, s.client) {
			l.end(s, errMoving)
			continue
		}
		l.setRole(s, Active)
		if s.stage >= confirmed {
			l.claimDevice(s)
		}
		if c := s.channel; c != nil { // the old owner may not have lived to pass on what a new channel has left out
			l.after(reportWithin-l.since(s.reported.welcome), func() { l.forgetUnreported(c) })
		}
		l.renewToken(s)
		if s.mode == keeping {
			s.media.Announce(l.record.Epoch)
		}
	}
	if l.media != nil {
		l.repeatNotice(l.record.Epoch, l.now, slices.Clone(l.sessions))
		l.media.Activate()
		l.announceSoon(offersDue) // what a client told only this relay now counts
	}
}

func (l *Lesson) repeatNotice(epoch uint64, began time.Time, waiting []*Session) {
	pause := noticeEvery
	if l.since(began) > noticeBriskFor {
		pause = laterNoticeEvery
	}
	l.after(pause, func() {
		waiting = slices.DeleteFunc(waiting, func(s *Session) bool { return s.stage == ended || s.switched >= epoch })
		for _, s := range waiting {
			l.sendRoute(s)
		}
		if len(waiting) > 0 && l.since(began) < noticeFor {
			l.repeatNotice(epoch, began, waiting)
		}
	})
}

// stepDown gives the owner's sessions another role, and ends those that cannot be kept.
//
// A new connection needs an offer and an answer over TCP, and then an offer to each partner, which takes seconds
// on a lossy link. With its connections kept, a former owner is warm as soon as it is a standby again.
func (l *Lesson) stepDown(role Role, reason *protocol.Error) {
	l.endEach(reason, func(s *Session) bool { return !l.keepable(s) })
	if l.media == nil {
		return
	}
	l.media.Deactivate(l.ahead())
	for _, s := range l.sessions {
		l.detach(s)
		s.stepDowns++
		s.negotiation = newNegotiation(s.negotiation.id)
		s.paused, s.needs, s.sampled = nil, nil, media.PeerStats{}
		s.media.SetLinks(s.uplinkBps, s.downlink)
		l.setRole(s, role)
	}
	epoch := l.record.Epoch
	l.steppedDown = epoch
	l.after(spareFor, func() {
		if l.steppedDown == epoch {
			l.endEach(nil, func(s *Session) bool { return s.role == Spare })
		}
	})
}

// keepable rules out a client on TURN: only the end of its allocation discards what waits there.
func (l *Lesson) keepable(s *Session) bool {
	contact, _ := s.media.Contact()
	return s.mode == keeping && s.hasPath() && !contact.Tunnelled && s.identity == l.record.Identity
}

// useSpares is for a room that names this relay.
func (l *Lesson) useSpares() {
	l.endEach(nil, func(s *Session) bool { return s.role == Spare && s.identity != l.record.Identity })
	for _, s := range l.sessions {
		if s.role == Spare {
			l.setRole(s, Standby)
		}
	}
}

// dismiss is for one that does not.
func (l *Lesson) dismiss() {
	l.endEach(errElsewhere, func(s *Session) bool { return s.role != Spare })
}

func sameRelays(a, b protocol.Route) bool {
	return a.Epoch == b.Epoch && a.Owner == b.Owner && slices.Equal(a.Standbys, b.Standbys)
}

func (l *Lesson) sendRoute(s *Session) {
	route := l.route
	if s.unlisted { // as in a hint
		route.Revision = min(route.Revision, s.revision)
	}
	l.send(s, protocol.Message{Type: protocol.TypeRoute, Route: &route})
}

package lesson

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// tutorGrace is how long a tutor who has not said "leave" counts as present after their last packet.
const tutorGrace = room.LeaveAfter

// supervision holds the tutors who count as present, and when each was last heard. Only a room that needs a tutor has any.
// The owner decides. A standby has the owner's last list, or nil.
type supervision map[string]time.Time

func (l *Lesson) tutorPresent() bool { return len(l.tutors) > 0 }

// awaitsTutor reports whether the students are kept apart.
func (l *Lesson) awaitsTutor() bool { return l.record.NeedsTutor && !l.tutorPresent() }

// countTutors brings the supervision up to date. The caller enforces it.
func (l *Lesson) countTutors() {
	if !l.record.NeedsTutor {
		l.tutors = nil
		return
	}
	if l.tutors == nil && l.owned() {
		l.tutors = supervision{}
	}
	for _, s := range l.sessions {
		if heard := l.now.Add(-s.media.Silence()); l.owned() && s.stage == connected && heard.After(l.tutors[s.member()]) {
			l.tutors[s.member()] = heard
		}
	}
	maps.DeleteFunc(l.tutors, func(id string, heard time.Time) bool {
		member, _ := l.record.Member(id)
		return !member.Moderates() || l.owned() && l.since(heard) > tutorGrace
	})
}

// reviewTutors acts on the first tutor's coming, or the last one's going. Those who have left get no grace.
func (l *Lesson) reviewTutors(left ...string) {
	awaited := l.awaitsTutor()
	for _, member := range left {
		delete(l.tutors, member)
	}
	if l.countTutors(); l.awaitsTutor() != awaited {
		l.enforceAccess()
		l.tellEveryone()
	}
}

// presentTutors is for a Mirror. It is nil if the room needs none.
func (l *Lesson) presentTutors() []string {
	if l.tutors == nil {
		return nil
	}
	return append([]string{}, slices.Sorted(maps.Keys(l.tutors))...)
}

// followTutors takes a Mirror's.
func (l *Lesson) followTutors(present []string) {
	awaited := l.awaitsTutor()
	if l.takeTutors(present); l.awaitsTutor() != awaited {
		l.enforceAccess()
		l.sendRoster()
	}
}

// takeTutors starts the grace of those whom an owner has counted.
func (l *Lesson) takeTutors(present []string) {
	if l.tutors = nil; present != nil {
		l.tutors = supervision{}
	}
	for _, member := range present {
		l.tutors[member] = l.now
	}
}

// inheritTutors keeps a failover from being an absence, or ending one. With no list from the last owner, it goes by the stored clients.
func (l *Lesson) inheritTutors() {
	present := l.presentTutors()
	if present == nil && l.record.NeedsTutor && len(l.record.Former) > 0 {
		for _, member := range l.record.Members {
			if slices.ContainsFunc(l.record.Clients, func(client string) bool { return strings.HasPrefix(client, room.ClientKey(member.ID, "")) }) {
				present = append(present, member.ID)
			}
		}
	}
	l.expectTutors()
	l.takeTutors(present)
}

// expectTutors notes the tutors' clients, with their members, that may have been present without a new owner's knowing.
// A list from the last owner can lack only one that was connecting. After a restart, only the stored devices are left.
func (l *Lesson) expectTutors() {
	l.expectedTutors = map[string]string{}
	for _, member := range l.record.Members {
		clients := slices.Clone(l.record.Clients)
		if l.tutors == nil {
			clients = append(clients, l.device(member.ID).Client)
		}
		for _, client := range clients {
			if member.Moderates() && strings.HasPrefix(client, room.ClientKey(member.ID, "")) {
				l.expectedTutors[client] = member.ID
			}
		}
	}
}

// expectsTutor reports whether one of those may still be on its way here. Students get nothing of each other meanwhile, but their messages wait.
func (l *Lesson) expectsTutor() bool {
	maps.DeleteFunc(l.expectedTutors, func(client, id string) bool {
		member, _ := l.record.Member(id)
		s := l.sessionOf(id)
		return !member.Moderates() || l.since(l.hearing.since) > tutorGrace || s != nil && (s.client != client || s.stage == connected && l.tutorPresent())
	})
	return len(l.expectedTutors) > 0
}

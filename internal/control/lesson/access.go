package lesson

import (
	"slices"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Invariant: the packet path alone enforces who gets what. Rosters and offers only explain it, so no client's silence delays a change.

// mayReach reports whether anything of one participant's, media or a message, may go to another now.
func (l *Lesson) mayReach(from, to room.Member) bool {
	return l.record.MayReach(from, to, l.tutorPresent()) && l.mayRecord(from, to)
}

// memberOf takes one whom the record has just lost for waiting.
func (l *Lesson) memberOf(s *Session) room.Member {
	member, exists := l.record.Member(s.member())
	member.Waiting = member.Waiting || !exists
	return member
}

// enforceAccess must follow whatever may change mayReach, or a member's permissions. On return it binds.
func (l *Lesson) enforceAccess() {
	for _, s := range l.sessions {
		l.limit(s)
	}
	l.updateMessages()
}

func (l *Lesson) limit(s *Session) {
	member := l.memberOf(s)
	l.reviewDenials(s, member)
	access := media.Access{Denied: s.deniedTracks(member), Watcher: member.Role.Watches(), Recorder: member.Role == room.Recorder}
	for _, from := range l.record.Members {
		if from.ID != member.ID && !l.mayReach(from, member) {
			access.Hidden = append(access.Hidden, from.ID)
		}
	}
	if access.Equal(s.access) {
		return
	}
	if s.state.Screen && access.Denied != s.access.Denied {
		l.announceSoon(offersDue) // a screen changes the offers
	}
	s.access = access
	s.media.SetAccess(access)
}

// deniedTracks has a client without a screen track need both permissions to show a screen in its camera's place.
func (s *Session) deniedTracks(member room.Member) track.SourceSet {
	denied := track.AllSources&^member.MayPublish() | s.unheeded
	switch {
	case member.Waiting:
		return track.AllSources
	case s.state.Screen && denied.Has(track.Screen) && !slices.Contains(s.layout.Sources(), track.Screen):
		return denied | track.SetOf(track.Camera)
	}
	return denied
}

// publishersFor lists the members whose tracks a session may be offered.
func (l *Lesson) publishersFor(s *Session) []string {
	if l.memberOf(s).Waiting {
		return nil
	}
	members := make([]string, 0, len(l.record.Members))
	for _, member := range l.record.Members {
		if member.TakesPart() {
			members = append(members, member.ID)
		}
	}
	return members
}

// errSentToWait is for a client on TURN, since only the end of its allocation discards what waits there.
var errSentToWait = protocol.NewError(protocol.CodeReconnect, "this member now waits")

func (s *Session) tunnelled() bool {
	contact, _ := s.media.Contact()
	return contact.Tunnelled
}

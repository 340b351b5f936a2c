package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Invariant: a source that was denied stays blocked until its client has switched it off, so only its user puts it back on the air.

// heed is the denials for which a member's client has done that. It outlasts the client's sessions.
type heed struct {
	client string
	counts track.Denials
	// guessed says that counts has only what this relay took to be from before the client's stay.
	guessed bool
}

func (l *Lesson) heedOf(s *Session) *heed {
	if h := l.heeded[s.member()]; h != nil && h.client == s.client {
		return h
	}
	h := &heed{client: s.client, guessed: !s.features.Denials}
	if h.guessed { // it cannot say which denials came before its stay, and may have missed the others
		// Denials have whole seconds. Doubt blocks a source that was lost, but not one that was given back just before a join.
		began, member := l.config.TimeOfDay().Add(-l.since(s.began)), l.memberOf(s)
		inStay := member.Denials.Above(track.DenialsAt(began.Add(-time.Second))) | member.Unlocked.After(began.Add(time.Second))
		h.counts = h.counts.RaisedTo(member.Denials, track.AllSources&^inStay)
	}
	l.heeded[s.member()] = h
	return h
}

// reviewDenials must follow a change of a session's state, or of its member.
func (l *Lesson) reviewDenials(s *Session, member room.Member) {
	h := l.heedOf(s)
	if h.counts = h.counts.RaisedTo(s.state.Denials, track.AllSources); !s.features.Denials {
		h.counts = h.counts.RaisedTo(member.Denials, track.SetOf(negotiate.SwitchedOff(s.state)...))
	}
	s.unheeded = member.Denials.Above(h.counts)
}

// remind returns the blocked sources that a roster must add to a client's own denied ones, if it reads no counts. It would otherwise
// show them as on. It switches off only what one roster allows and the next denies, so a source that was last shown as denied waits.
func (l *Lesson) remind(s *Session, denied track.SourceSet) track.SourceSet {
	if s.features.Denials || s.channel == nil || !l.owned() {
		return 0
	}
	due := s.unheeded &^ denied
	ready := due & s.channel.shownAllowed
	if s.channel.shownAllowed = track.AllSources &^ denied; ready != due {
		l.announceSoon(rosterDue)
	}
	return ready
}

// heededBy is for a Guest.
func (l *Lesson) heededBy(s *Session) *track.Denials { return new(l.heedOf(s).counts) }

func (l *Lesson) takeOwnersHeed(s *Session, heeded *track.Denials) {
	switch h := l.heedOf(s); {
	case heeded == nil:
	case h.guessed:
		h.counts, h.guessed = *heeded, false
	default:
		h.counts = h.counts.RaisedTo(*heeded, track.AllSources)
	}
	l.limit(s)
}

// forgetHeeds drops those of clients that are not here, and may switch off and on at another relay.
func (l *Lesson) forgetHeeds() {
	for member := range l.heeded {
		if l.sessionOf(member) == nil {
			delete(l.heeded, member)
		}
	}
}

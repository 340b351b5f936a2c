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
	// binds is false for a client that has never said its state. It has no way to switch a source off, or on again.
	binds bool
	// doubted are the sources that it lost in its stay, before this relay had word of it. It may have missed that.
	doubted track.SourceSet
}

func (l *Lesson) heedOf(s *Session) *heed {
	if h := l.heeded[s.member()]; h != nil && h.client == s.client {
		return h
	}
	h := &heed{client: s.client, binds: s.features.Denials}
	if !h.binds { // it cannot say which denials came before its stay
		began := l.config.TimeOfDay().Add(-l.since(s.began) - time.Second) // a count has whole seconds
		h.doubted = l.memberOf(s).Denials.Above(track.DenialsAt(began))
		h.counts = h.counts.RaisedTo(l.memberOf(s).Denials, track.AllSources&^h.doubted)
	}
	l.heeded[s.member()] = h
	return h
}

// reviewDenials must follow a change of a session's state, or of its member.
func (l *Lesson) reviewDenials(s *Session, member room.Member) {
	h := l.heedOf(s)
	switch h.counts = h.counts.RaisedTo(s.state.Denials, track.AllSources); {
	case s.features.Denials:
	case h.binds:
		h.counts = h.counts.RaisedTo(member.Denials, track.SetOf(negotiate.SwitchedOff(s.state)...))
	default:
		h.counts, s.unheeded = h.counts.RaisedTo(member.Denials, track.AllSources&^h.doubted), 0
		return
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
func (l *Lesson) heededBy(s *Session) *track.Denials {
	if h := l.heedOf(s); h.binds {
		return new(h.counts)
	}
	return nil
}

func (l *Lesson) takeOwnersHeed(s *Session, heeded *track.Denials) {
	switch h := l.heedOf(s); {
	case heeded == nil:
	case h.binds:
		h.counts = h.counts.RaisedTo(*heeded, track.AllSources)
	default:
		h.counts, h.binds = *heeded, true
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

package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A member who shuts their laptop stays on the roster for a while. So the recorder's roster says who is not being heard.

const (
	// unheardAfter is over the pause between two checks of an idle connection. With reviewUnheardEvery, it is under goneAfter.
	unheardAfter       = 2700 * time.Millisecond
	reviewUnheardEvery = 250 * time.Millisecond
)

// recordersView is what the recorder has been told of that.
type recordersView struct {
	session   *Session
	since     time.Time // its first roster
	unheard   []string
	reviewing bool
}

// unheardFor is zero for a member who has been heard lately, and since the recorder came. So they have outlasted any erasure that it then knew of.
func (l *Lesson) unheardFor(s *Session) time.Duration {
	silence := s.media.Silence()
	if s.member() == room.RecorderID || silence <= min(unheardAfter, l.since(l.hearing.recorder.since)) {
		return 0
	}
	return max(time.Millisecond, min(silence, l.since(l.hearing.since))) // the owner before may have heard them
}

func (l *Lesson) unheardMembers() (members []string) {
	for _, s := range l.sessions {
		if l.unheardFor(s) > 0 {
			members = append(members, s.member())
		}
	}
	return members
}

// markUnheard completes a roster for the recorder.
func (l *Lesson) markUnheard(recorder *Session, people []protocol.Person) {
	view := &l.hearing.recorder
	if view.session != recorder {
		view.session, view.since = recorder, l.now
	}
	view.unheard = l.unheardMembers()
	for i, p := range people {
		if slices.Contains(view.unheard, p.Member) {
			people[i].UnheardMS = max(1, l.unheardFor(l.sessionOf(p.Member)).Milliseconds())
		}
	}
	l.reviewUnheardSoon()
}

func (l *Lesson) reviewUnheardSoon() {
	if view := &l.hearing.recorder; !view.reviewing {
		view.reviewing = true
		l.after(reviewUnheardEvery, l.reviewUnheard)
	}
}

func (l *Lesson) reviewUnheard() {
	l.hearing.recorder.reviewing = false
	if recorder := l.sessionOf(room.RecorderID); recorder == nil {
		l.hearing.recorder.session = nil
	} else if slices.Equal(l.unheardMembers(), l.hearing.recorder.unheard) {
		l.reviewUnheardSoon()
	} else {
		l.sendRosterTo(recorder)
	}
}

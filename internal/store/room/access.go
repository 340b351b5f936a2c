package room

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// RecorderID names the participant that a room has while its Record flag is set. It is no valid ID, so no member has it.
const RecorderID = "_recorder"

// Rules are what a room's application has decided for the whole lesson. The zero value restricts nothing.
type Rules struct {
	// Opens and Closes, unless zero, bound the time in which anybody may be in the room. They are in UTC.
	Opens  time.Time `json:"opens,omitzero"`
	Closes time.Time `json:"closes,omitzero"`
	// NeedsTutor keeps students from reaching each other while no tutor is in the lesson.
	NeedsTutor bool `json:"needs_tutor,omitempty"`
	// Record lets the recorder join.
	Record bool `json:"record,omitempty"`
	// Video is empty for Balanced.
	Video Video `json:"video,omitempty"`
}

// OpensAfter reports whether it is too early to join.
func (r Rules) OpensAfter(now time.Time) bool { return now.Before(r.Opens) }

// ClosedBy reports whether the lesson's time is over.
func (r Rules) ClosedBy(now time.Time) bool { return !r.Closes.IsZero() && !now.Before(r.Closes) }

// Watches reports whether the role is outside the class. It then takes no seat, holds no lesson open, and nobody adapts to its link.
func (r Role) Watches() bool { return r == Observer || r == Assistant || r == Recorder }

// isNot is false if either role is missing, as in what release 0.6 wrote.
func (r Role) isNot(other Role) bool { return r != "" && other != "" && r != other }

// Sources is all that a member with the role can be allowed to publish.
func (r Role) Sources() track.SourceSet {
	switch {
	case r == Assistant:
		return track.SetOf(track.Microphone)
	case r.Watches():
		return 0
	}
	return track.AllSources
}

// WritesTo reports whether the role's messages may go to another's.
func (r Role) WritesTo(to Role) bool { return r != Observer || to == Tutor }

// MayPublish is what the member may send once they do not wait.
func (m Member) MayPublish() track.SourceSet { return m.Role.Sources() &^ m.Denied }

// CountDenials must follow a change of the members.
func (r *Room) CountDenials(before Room, now time.Time) {
	for i, m := range r.Members {
		if was, existed := before.Admit(m.ID, m.Incarnation); existed {
			lost := was.MayPublish() &^ m.MayPublish()
			if m.Waiting && !was.Waiting { // a share must not return with them, even if their client misses the wait
				lost |= track.SetOf(track.Screen)
			}
			counted := was.Denials.Plus(lost | m.MayPublish()&^was.MayPublish())
			r.Members[i].Denials = counted.RaisedTo(track.DenialsAt(now), lost)
			r.Members[i].Unlocked = was.Unlocked.With(m.MayPublish()&^was.MayPublish(), now)
		}
	}
}

// TakesPart reports whether the member has a role that publishes, and has been let in.
func (m Member) TakesPart() bool { return m.Role.Sources() != 0 && !m.Waiting }

// Moderates reports whether the member is a tutor who may act as one.
func (m Member) Moderates() bool { return m.Role == Tutor && !m.Waiting }

// MayReach reports whether anything of one participant's, media or a message, may go to another.
func (r Rules) MayReach(from, to Member, tutorPresent bool) bool {
	unsupervised := r.NeedsTutor && !tutorPresent && from.Role == Student && to.Role == Student
	return !from.Waiting && !to.Waiting && !unsupervised
}

// Headcount counts the members who have a seat, and the other participants, the recorder included.
func (r Room) Headcount() (seated, watchers int) {
	watchers = r.count(Observer) + r.count(Assistant)
	seated = len(r.Members) - watchers
	if r.Record {
		watchers++
	}
	return seated, watchers
}

func (r Room) count(role Role) (n int) {
	for _, m := range r.Members {
		if m.Role == role {
			n++
		}
	}
	return n
}

// CheckSize returns ErrFull if the room has too many members of any kind.
func (r Room) CheckSize() error {
	if seated, _ := r.Headcount(); seated > MaxMembers || r.count(Observer) > MaxObservers || r.count(Assistant) > MaxAssistants {
		return ErrFull
	}
	return nil
}

// recorder is not among the Members, so it costs no write, and no list of members shows or removes it.
func (r Room) recorder() (Member, bool) {
	if !r.Record || r.Closed {
		return Member{}, false
	}
	return Member{ID: RecorderID, Role: Recorder, Incarnation: "R" + r.Identity}, true
}

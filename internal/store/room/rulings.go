package room

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

const (
	// keepRulingsFor is four times as long as TCP goes on trying to deliver a call.
	keepRulingsFor = time.Hour
	// maxRulings keeps the record small. The oldest is forgotten first.
	maxRulings = 4 * MaxMembers
	// wholeRoom stands for the Rules. It is no member's ID.
	wholeRoom = "*"
)

// Ruling is what was lately decided about a member. A call that may be older must not undo it.
type Ruling struct {
	// Restricted is when they were last removed, muted or sent to wait.
	Restricted Millis `json:"restricted,omitempty"`
	// Alone is when a call on their own path last removed them, or changed a permission. The rest says which those have changed.
	Alone   Millis          `json:"alone,omitempty"`
	Sources track.SourceSet `json:"sources,omitempty"`
	Waiting bool            `json:"waiting,omitempty"`
	Removed bool            `json:"removed,omitempty"`
	// ByTutor says that the last was a tutor's, of which no backend is told.
	ByTutor bool `json:"by_tutor,omitempty"`
}

func (r Ruling) last() Millis { return max(r.Restricted, r.Alone) }

// Restrictions lists whom a change restricts. With the rooms swapped, it lists whom it frees.
func Restrictions(before, after Room) (ids []string) {
	for _, was := range before.Members {
		if m, stays := after.Member(was.ID); !stays || was.MayPublish()&^m.MayPublish() != 0 || m.Waiting && !was.Waiting || was.Role == Tutor && m.Role != Tutor {
			ids = append(ids, was.ID)
		}
	}
	closesSooner := !after.Closes.IsZero() && !before.ClosedBy(after.Closes)
	if after.NeedsTutor && !before.NeedsTutor || closesSooner {
		ids = append(ids, wholeRoom)
	}
	return ids
}

// NoteRulings must follow a call's change. Path is the member whom its path names, if any.
func (r *Room) NoteRulings(before Room, path string, byTutor bool, at time.Time) {
	now, rulings := MillisOf(at), map[string]Ruling{}
	if before.Revision == 0 || before.Closed || r.Closed {
		r.Rulings = nil
		return
	}
	maps.Copy(rulings, r.Rulings)
	restricted := Restrictions(before, *r)
	if path != "" {
		was, existed := before.Member(path)
		m, stays := r.Member(path)
		if !stays || existed && (m.Denied != was.Denied || m.Waiting != was.Waiting) {
			recent := r.RuledAlone(path, at)
			rulings[path] = Ruling{
				Restricted: rulings[path].Restricted, Alone: now, ByTutor: byTutor,
				Sources: recent.Sources | (m.Denied ^ was.Denied), Waiting: recent.Waiting || m.Waiting != was.Waiting, Removed: !stays,
			}
		}
		if !stays || m == was && (m.Denied != 0 || m.Waiting) { // it may be said again because a call that lifts it got no answer
			restricted = append(restricted, path)
		}
	}
	for _, id := range restricted {
		ruling := rulings[id]
		ruling.Restricted = now
		rulings[id] = ruling
	}
	r.Rulings = latestRulings(rulings, now)
}

func latestRulings(rulings map[string]Ruling, now Millis) map[string]Ruling {
	ids := slices.SortedFunc(maps.Keys(rulings), func(a, b string) int { return int(rulings[b].last() - rulings[a].last()) })
	for i, id := range ids {
		if i >= maxRulings || now > rulings[id].last().add(keepRulingsFor) {
			delete(rulings, id)
		}
	}
	if len(rulings) == 0 {
		return nil
	}
	return rulings
}

// RuledAlone returns a member's ruling if a call on their own path is so recent that a list may have been read before it.
func (r Room) RuledAlone(id string, at time.Time) Ruling {
	if ruling := r.Rulings[id]; MillisOf(at) <= ruling.Alone.add(keepRemovalsFor) {
		return ruling
	}
	return Ruling{}
}

// RestrictedAt is zero unless an ID from Restrictions has a recent one.
func (r Room) RestrictedAt(id string, at time.Time) Millis {
	if restricted := r.Rulings[id].Restricted; MillisOf(at) <= restricted.add(keepRulingsFor) {
		return restricted
	}
	return 0
}

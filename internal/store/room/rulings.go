package room

import (
	"cmp"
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
)

// Ruling is what was lately decided about a member. A call that may be older must not undo it.
type Ruling struct {
	// Gone is when they were last removed, by any path. Doubted is when a call to add them was first refused since.
	Gone    Millis `json:"gone,omitempty"`
	Doubted Millis `json:"doubted,omitempty"`
	// Alone is when a call on their own path last removed them, or changed a permission. The rest says which those have changed.
	Alone   Millis          `json:"alone,omitempty"`
	Sources track.SourceSet `json:"sources,omitempty"`
	Waiting bool            `json:"waiting,omitempty"`
	Removed bool            `json:"removed,omitempty"`
	// ByTutor says that the last was a tutor's, of which no backend is told.
	ByTutor bool `json:"by_tutor,omitempty"`
}

func (r Ruling) last() Millis { return max(r.Gone, r.Alone) }

// Dropped lists whom a change removes. With the rooms swapped, it lists whom it adds.
func Dropped(before, after Room) (ids []string) {
	for _, was := range before.Members {
		if _, stays := after.Member(was.ID); !stays {
			ids = append(ids, was.ID)
		}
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
	gone := Dropped(before, *r)
	if path != "" {
		was, existed := before.Member(path)
		m, stays := r.Member(path)
		if !stays || existed && (m.Denied != was.Denied || m.Waiting != was.Waiting) {
			recent := r.RuledAlone(path, at)
			rulings[path] = Ruling{
				Alone: now, ByTutor: byTutor,
				Sources: recent.Sources | (m.Denied ^ was.Denied), Waiting: recent.Waiting || m.Waiting != was.Waiting, Removed: !stays,
			}
		}
		if !stays && !existed { // a call that adds them may have got no answer
			gone = append(gone, path)
		}
	}
	for _, id := range gone {
		ruling := rulings[id]
		ruling.Gone, ruling.Doubted = now, 0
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

// DoubtReturn notes a try to add someone who was lately removed, and returns when the first was. It reports false for anyone else.
func (r *Room) DoubtReturn(id string, at time.Time) (first time.Time, ok bool) {
	ruling := r.Rulings[id]
	if MillisOf(at) > ruling.Gone.add(keepRulingsFor) {
		return time.Time{}, false
	}
	ruling.Doubted = cmp.Or(ruling.Doubted, MillisOf(at))
	r.Rulings[id] = ruling
	return ruling.Doubted.Time(), true
}

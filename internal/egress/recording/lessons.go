package recording

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Two sessions of version 0.5 may be of one lesson if they began under longestLessonMS apart, with under apartMS between them.
const longestLessonMS, apartMS = 4 * 3600_000, 10 * 60_000

// Lesson is one lesson's sessions, as their names show them. A take of version 0.6 counts as a lesson.
type Lesson struct {
	ID      room.LessonID
	folders []folder // the oldest first
	next    int64    // when the next one's first take began
}

// start is that of the folder's take, if it has one.
func (f folder) start() int64 { return cmp.Or(f.take, f.began) }

// Lessons lists a room's, the oldest first.
func Lessons(ctx context.Context, a archive.Archive, id string) ([]Lesson, error) {
	latest, err := LatestLessons(ctx, a, id)
	lessons := slices.Collect(latest)
	slices.Reverse(lessons)
	return lessons, err
}

// LatestLessons goes back through a room's, from one listing. Only sessions of version 0.5 are read, as it comes to them.
func LatestLessons(ctx context.Context, a archive.Archive, id string) (iter.Seq[Lesson], error) {
	folders, err := listFolders(ctx, a, id)
	return lessonsIn(ctx, a, folders), err
}

// findLesson returns one, which has no folders if it was not recorded. It lists the room's earlier sessions only for a lesson of version 0.6.
func findLesson(ctx context.Context, a archive.Archive, id room.LessonID) (Lesson, error) {
	const slowClock = 10 * time.Second // of a recorder of 0.6, in a lesson that went on through its upgrade
	later := archive.ListingFrom(ctx, id.Started.Time().Add(-slowClock).Format(sessionTimeLayout))
	folders, err := listFolders(later, a, id.Room)
	if err == nil && slices.ContainsFunc(folders, func(f folder) bool { return f.lesson == 0 }) {
		folders, err = listFolders(ctx, a, id.Room)
	}
	for lesson := range lessonsIn(ctx, a, folders) {
		if lesson.ID == id {
			return lesson, err
		}
	}
	return Lesson{}, err
}

func lessonsIn(ctx context.Context, a archive.Archive, folders []folder) iter.Seq[Lesson] {
	lessonOf := map[int64]int64{} // by take, whose sessions may be of two versions
	for _, f := range folders {
		lessonOf[f.take] = cmp.Or(f.lesson, lessonOf[f.take])
	}
	groups := map[int64][]folder{}
	for _, f := range folders {
		started := cmp.Or(lessonOf[f.take], f.start())
		groups[started] = append(groups[started], f)
	}
	return func(yield func(Lesson) bool) {
		starts, next := slices.Sorted(maps.Keys(groups)), int64(math.MaxInt64)
		for i := len(starts) - 1; i >= 0; {
			l := Lesson{room.LessonID{Room: folders[0].room, Started: room.Millis(starts[i])}, groups[starts[i]], next}
			for i--; i >= 0 && l.goesOnFrom(ctx, a, groups[starts[i]]); i-- {
				if !l.hasTake() {
					l.ID.Started = room.Millis(starts[i])
				}
				l.folders = slices.Concat(groups[starts[i]], l.folders)
			}
			if next = l.folders[0].start(); !yield(l) {
				return
			}
		}
	}
}

func (l Lesson) hasTake() bool {
	return slices.ContainsFunc(l.folders, func(f folder) bool { return f.take != 0 })
}

// goesOnFrom reports whether a session took up a lesson that another had left, where one of them has no take to say so:
// it came soon, and found the same people. What cannot be read stays apart.
func (l Lesson) goesOnFrom(ctx context.Context, a archive.Archive, before []folder) bool {
	earlier, later := before[len(before)-1], l.folders[0]
	if earlier.take != 0 && l.hasTake() || later.began-earlier.began >= longestLessonMS {
		return false
	}
	one, err := readSession(ctx, a, earlier.name, nil)
	next, failed := readSession(ctx, a, later.name, nil)
	if err != nil || failed != nil || len(one.states) == 0 || next.From-one.Until >= apartMS {
		return false
	}
	// A roster fills as each member is heard to have been told.
	opening := slices.DeleteFunc(next.states, func(s state) bool { return s.At > next.From+joinMS })
	left := membersIn(one.states[len(one.states)-1:])
	return len(left) > 0 && maps.Equal(left, membersIn(opening))
}

func membersIn(states []state) map[string]bool {
	members := map[string]bool{}
	for _, s := range states {
		for _, p := range s.People {
			members[p.Member] = true
		}
	}
	return members
}

// HasFilesOf reports whether a member has sent anything in the lesson. It lists none of the files.
func (l Lesson) HasFilesOf(ctx context.Context, a archive.Archive, member string) (bool, error) {
	for _, f := range l.folders {
		if sources, err := a.Folders(ctx, f.name+archive.Escape(member)+"/"); err != nil || len(sources) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

package recording

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestClearingTheArchiveAloneBindsEachSpooledSessionOfTheLessonsThatItSaw(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.started = time.Now().UnixMilli()
		m := w.start(t.TempDir(), sound)
		w.lesson(5 * time.Second)
		time.Sleep(20 * time.Second) // the first take is announced
		m.way.Store(down)
		w.lesson(5 * time.Second)
		time.Sleep(5 * time.Second)
		erased := time.Now().UnixMilli()
		must(Clear(t.Context(), w.archive, "maths"))
		m.way.Store(sound)
		time.Sleep(time.Minute)
		if left := w.naming("ann/", m.spools); len(left) > 0 {
			t.Errorf("%q are left", left)
		}
		w.wantAtRest(erased, m)
	})
}

func TestASessionGoesOnAfterAClearingByAClockThatIsAhead(t *testing.T) {
	a, now := newArchive(t), time.Now().UnixMilli()
	l := newLedger(a)
	f := l.begin(takeID{roomID, now}, now, 1)
	check(t, clearLessons(t.Context(), a, roomID, now, now+3600_000))
	check(t, l.review(t.Context(), f))
	next := l.begin(f.takeID, now, 1)
	if check(t, l.review(t.Context(), next)); !l.voiding(f).Whole() || len(l.voiding(next)) > 0 {
		t.Errorf("%v void the first folder, and %v the next", l.voiding(f), l.voiding(next))
	}
}

// Version 0.7 left files of erased members after a move that failed, and the later sessions of a lesson that it had cleared.
func TestASweepRemovesWhatTheNotesCoverAndNothingElse(t *testing.T) {
	ctx, dir, noted := t.Context(), t.TempDir(), func() error { return nil }
	a := must(archive.Open(dir))
	session := func(lesson, from int64, members ...string) string {
		var people []person
		for _, member := range members {
			people = append(people, sending(member))
		}
		s := newScriptOf(t, a, at(lesson).UnixMilli(), at(from).UnixMilli(), 1, from, people...)
		for _, member := range members {
			s.sound(member, from, from+1000, false)
		}
		s.finish(from + 1000)
		return path.Base(s.folder)
	}
	cleared := session(0, 0, "cleared")
	session(0, 10_000, "spooled")
	session(0, 30_000, "afterwards")
	session(60_000, 60_000, "erased", "classmate")
	check(t, archive.RecordingNotes.ApplySession(ctx, a, roomID, cleared, noted))
	check(t, os.Chtimes(filepath.Join(dir, archive.RecordingNotes.Of(roomID), "session-"+cleared), at(20_000), at(20_000)))
	check(t, archive.RecordingNotes.Apply(ctx, a, room.Job{Number: 1, Room: roomID, Member: "erased"}, noted))
	check(t, a.Create(ctx, videosOf(room.LessonID{Room: roomID, Started: room.MillisOf(at(60_000))})+"0-a/piece", nil))

	check(t, Sweep(ctx, a))
	must(a.Remove(ctx, string(archive.RecordingNotes))) // so that no reader hides anything
	var left []string
	for _, r := range recordings(a) {
		for _, s := range r.sessions {
			for member := range membersIn(s.states) {
				left = append(left, member)
			}
		}
		left = append(left, membersOf(r.Tracks)...)
	}
	if !slices.Equal(left, []string{"afterwards", "afterwards", "classmate", "classmate"}) || must(a.Files(ctx, videosFolder(roomID))) != nil {
		t.Errorf("the rosters and tracks have %q, beside %v", left, must(a.Files(ctx, videosFolder(roomID))))
	}
}

func TestASweepTakesNoCopiedNotesTimeForItsErasures(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	a := must(archive.Open(dir))
	speak(t, a, "cleared", 0, 0, 0, 1000)
	cleared := path.Base(must(listFolders(ctx, a, roomID))[0].name)
	speak(t, a, "afterwards", 0, 0, 30_000, 31_000)
	check(t, archive.RecordingNotes.ApplySession(ctx, a, roomID, cleared, func() error { return nil }))
	check(t, a.Create(ctx, ".brightrelay-archive", nil))
	for _, copied := range []string{".brightrelay-archive", archive.RecordingNotes.Of(roomID) + "session-" + cleared} {
		check(t, os.Chtimes(filepath.Join(dir, copied), at(3600_000), at(3600_000)))
	}
	check(t, Sweep(ctx, a))
	if left := speakersIn(dir); !slices.Equal(left, []string{"afterwards"}) {
		t.Errorf("it has the sound of %q", left)
	}
}

func speakersIn(dir string) (members []string) {
	for _, name := range must(filepath.Glob(dir + "/rooms/*/recordings/*/*/microphone")) {
		members = append(members, filepath.Base(filepath.Dir(name)))
	}
	return members
}

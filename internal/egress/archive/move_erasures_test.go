package archive

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// mover stands in for a store whose two kinds begin in one archive, which has a file of each.
type mover struct {
	t        *testing.T
	first    string
	names    []room.ArchiveName
	holders  []room.Holder
	progress func()
}

const aReport, aRecording = "reports/2030-01-01/0/a/1", "rooms/a/1"

func withMover(t *testing.T, test func(*testing.T, *mover)) {
	synctest.Test(t, func(t *testing.T) {
		m := &mover{t: t, first: t.TempDir(), progress: func() {}}
		a := must(Open(m.first))
		for _, kind := range room.ArchiveKinds {
			m.names = append(m.names, room.ArchiveName{Kind: kind, ID: must(mark(t.Context(), a))[0], Location: m.first})
		}
		check(t, errors.Join(a.Create(t.Context(), aReport, nil), a.Create(t.Context(), aRecording, nil)))
		test(t, m)
	})
}

func (m *mover) move(from, to string, only room.HolderKind) error {
	_, err := Move{
		Names: slices.Clone(m.names), Only: only, Switched: func(room.HolderKind) {}, Progress: func(Copied) { m.progress() },
		Hold: func(h room.Holder) error { m.holders = append(m.holders, h); return nil },
		Forget: func(id string) error {
			m.holders = slices.DeleteFunc(m.holders, func(h room.Holder) bool { return h.ID == id })
			return nil
		},
		Rename: func(_ string, next room.ArchiveName) error {
			m.names[slices.Index(room.ArchiveKinds, next.Kind)] = next
			return nil
		},
	}.Copy(m.t.Context(), from, to)
	return err
}

// kindsIn returns those whose processes would use a directory.
func (m *mover) kindsIn(dir string) (kinds []room.HolderKind) {
	for _, name := range m.names {
		if must(openSide(m.t.Context(), dir)).has(name) {
			kinds = append(kinds, name.Kind)
		}
	}
	return kinds
}

func has(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func TestAMoveOfOneKindLeavesTheOtherAndItsFilesWhereTheyAre(t *testing.T) {
	for i, kind := range room.ArchiveKinds {
		withMover(t, func(t *testing.T, m *mover) {
			to, other, former := t.TempDir(), room.ArchiveKinds[1-i], m.names[i].ID
			for range 2 {
				check(t, m.move(m.first, to, kind))
				if has(to, aReport) != (kind == room.ReportsArchive) || has(to, aRecording) != (kind == room.RecordingsArchive) {
					t.Errorf("with only %s, it copied %q and %q", kind, names(must(Open(to)), "reports/"), names(must(Open(to)), Rooms))
				}
				if !slices.Equal(m.kindsIn(to), []room.HolderKind{kind}) || !slices.Equal(m.kindsIn(m.first), []room.HolderKind{other}) {
					t.Errorf("with only %s, the target passes for %q, and the source for %q", kind, m.kindsIn(to), m.kindsIn(m.first))
				}
			}
			if !slices.Contains(must(openSide(t.Context(), to)).ids, former) {
				t.Error("spools would not follow")
			}
			if err := m.move(m.first, t.TempDir(), ""); !errors.Is(err, errWhichKind) {
				t.Error("a move of both from the archive of one gave", err)
			}
		})
	}
}

func TestErasuresWaitForTheTargetOfAMoveThatHasFailed(t *testing.T) {
	withMover(t, func(t *testing.T, m *mover) {
		to := t.TempDir()
		check(t, errors.Join(RecordingNotes.SetCursor(t.Context(), must(Open(m.first)), 7), os.Symlink("nowhere", filepath.Join(m.first, Rooms, "b"))))
		if err := m.move(m.first, to, ""); err == nil || !has(to, aRecording) || m.kindsIn(to) != nil {
			t.Fatal("it gave", err)
		}
		place := must(Locate(t.Context(), must(Open(to))))
		want := []room.Holder{
			{ID: room.ReportsArchive.HolderID(place.ID), Kind: room.ReportsArchive, Place: place.Location},
			{ID: room.RecordingsArchive.HolderID(place.ID), Kind: room.RecordingsArchive, Place: place.Location, Cursor: 7},
		}
		if !reflect.DeepEqual(m.holders, want) || !m.names[0].HasCopied(want[0]) || !m.names[1].HasCopied(want[1]) {
			t.Errorf("the holders are %+v, and the names %+v", m.holders, m.names)
		}
	})
}

func TestTheJobsOfAFormerArchiveVoidNothingInThePresentOne(t *testing.T) {
	withMover(t, func(t *testing.T, m *mover) {
		former, next := t.TempDir(), t.TempDir()
		for _, notes := range []NoteFolder{RecordingNotes, ReportNotes} {
			for number, dir := range []string{m.first, former} {
				check(t, notes.Apply(t.Context(), must(Open(dir)), room.Job{Number: room.JobNumber(number + 1), Room: "a"}, func() error { return nil }))
			}
		}
		check(t, errors.Join(must(Open(former)).Create(t.Context(), "rooms/job-1/job-2", nil), m.move(former, m.first, "")))
		check(t, m.move(m.first, next, ""))
		for _, notes := range []NoteFolder{RecordingNotes, ReportNotes} {
			if jobs := must(notes.Read(t.Context(), must(Open(next)), "a")).Jobs; len(jobs) != 1 || jobs[0].Number != 1 || !has(next, "rooms/job-1/job-2") {
				t.Errorf("%s has %+v", notes, jobs)
			}
		}
	})
}

func TestACopyByHardLinksIsAnotherPlace(t *testing.T) {
	withMover(t, func(t *testing.T, m *mover) {
		linked := t.TempDir()
		check(t, os.Link(filepath.Join(m.first, marker), filepath.Join(linked, marker)))
		if one, two := must(Locate(t.Context(), must(Open(m.first)))).ID, must(Locate(t.Context(), must(Open(linked)))).ID; one == two {
			t.Error("both have the place", one)
		}
	})
}

func TestAMoveIsAHolderForAsLongAsItCopies(t *testing.T) {
	for _, fails := range []bool{false, true} {
		withMover(t, func(t *testing.T, m *mover) {
			former := t.TempDir()
			check(t, errors.Join(must(Open(former)).Create(t.Context(), "rooms/b/1", nil), RecordingNotes.SetCursor(t.Context(), must(Open(m.first)), 7)))
			if fails {
				check(t, os.Symlink("nowhere", filepath.Join(former, Rooms, "c")))
			}
			var copying []room.Holder
			m.progress = func() { copying = slices.Clone(m.holders) }
			if err := m.move(former, m.first, ""); (err != nil) != fails {
				t.Fatal("it gave", err)
			}
			if len(copying) != 2 || copying[0].Kind != room.RelayDisk || copying[1].Kind != room.RecorderSpool || copying[1].Cursor != 7 || len(m.holders) > 0 {
				t.Errorf("the holders were %+v, and are %+v", copying, m.holders)
			}
		})
	}
}

// A spool that is down cannot mark the target itself.
func TestAMoveTakesTheMarkersOfSpoolsAlong(t *testing.T) {
	withMover(t, func(t *testing.T, m *mover) {
		to, down := t.TempDir(), room.SpoolMarker{ID: "recorder-down", Generation: 7}
		check(t, MarkSpool(t.Context(), must(Open(m.first)), down))
		check(t, m.move(m.first, to, ""))
		if markers := must(spoolMarkers(t.Context(), must(Open(to)))); !slices.Equal(markers, []room.SpoolMarker{down}) {
			t.Errorf("the target has %v", markers)
		}
	})
}

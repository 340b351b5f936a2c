package archive

import (
	"context"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// erase removes all of a room's files, after a job's note.
func erase(ctx context.Context, a Archive, id string) (files int, err error) {
	err = RecordingNotes.Apply(ctx, a, room.Job{Number: 1, Room: id}, func() (err error) {
		files, err = a.Remove(ctx, RoomFolder(id))
		return err
	})
	return files, err
}

func TestANoteHasItsJobAndNoMembersID(t *testing.T) {
	a := must(Open(t.TempDir()))
	for i, j := range []room.Job{{}, {Lesson: 77}, {Member: "1_0"}, {Lesson: 77, Member: "ann@school"}} {
		j.Number, j.Room = 1<<45, fmt.Sprint("a:", i)
		check(t, ReportNotes.Apply(t.Context(), a, j, func() error { return nil }))
		j.Asked = room.MillisOf(must(a.Files(t.Context(), ReportNotes.Of(j.Room)))[0].Made)
		if got := must(ReportNotes.Read(t.Context(), a, j.Room)); !reflect.DeepEqual(got, Notes{Jobs: room.Jobs{j.Aliased()}}) {
			t.Errorf("%+v is read as %+v", j, got)
		}
	}
}

func TestADatedNoteThatWasAheadCountsFromWhenItWasThere(t *testing.T) {
	made := time.Now().Add(-24 * time.Hour).Truncate(time.Second)
	note := func(at time.Time) File { return File{Name: fmt.Sprint("erased/a/", at.UnixMilli()), Made: made} }
	witness := func(of File, made time.Time) File { return File{Name: of.Name + witnessSuffix, Made: made} }
	soon, after := note(made.Add(time.Hour)), made.Add(time.Second)
	for name, c := range map[string]struct {
		files         []File
		byNow, byThen time.Time
	}{
		"the last of two":     {[]File{note(made), note(made.Add(-time.Hour))}, made, made},
		"still ahead":         {[]File{note(time.Now().Add(time.Hour))}, after, after},
		"seen to be ahead":    {[]File{soon, witness(soon, made.Add(time.Minute))}, after, after},
		"before a set-back":   {[]File{note(made), witness(note(made), made.Add(-time.Hour))}, after.Add(-time.Hour), made},
		"no such note at all": {[]File{{Name: "erased/a/job-12-0"}}, time.Time{}, time.Time{}},
	} {
		if byNow, byThen, _ := datedNotes(c.files); !byNow.Equal(c.byNow) || !byThen.Equal(c.byThen) {
			t.Errorf("%s: it counts from %v, and for a spool from %v", name, byNow, byThen)
		}
	}
}

package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Clear removes all that an archive now has of a room's recordings, and counts the files.
// It notes the last lesson that it saw, so that what waits in a spool is dropped, and no wrong clock can void a later lesson.
// It also notes the sessions that may still be written, whatever their clocks said. A running recorder drops their rest and begins another.
func Clear(ctx context.Context, a archive.Archive, id string) (files int, err error) {
	now := time.Now().UnixMilli()
	before, err := listFolders(ctx, a, id)
	if errors.Is(err, fs.ErrPermission) {
		return 0, err // as in Apply
	}
	remove := func(name string) error {
		count, err := a.Remove(ctx, name)
		files += count
		return err
	}
	failed := remove(archive.RoomFolder(id))
	since, unlisted := listFolders(ctx, a, id)
	marks, unmarked := listMarks(ctx, a, marksOf(id))
	err = archive.Worse(failed, err, unlisted, unmarked)
	var last int64
	for _, f := range slices.Concat(before, since) {
		if last = max(last, cmp.Or(f.lesson, f.take)); slices.ContainsFunc(marks[id], func(m mark) bool { return m.at == f.start() }) {
			err = archive.Worse(err, archive.RecordingNotes.ApplySession(ctx, a, id, path.Base(f.name), func() error { return remove(f.name) }))
		}
	}
	if last == 0 {
		return files, err
	}
	return files, archive.Worse(err, clearLessons(ctx, a, id, last, now))
}

func clearLessons(ctx context.Context, a archive.Archive, id string, last, until int64) error {
	return archive.RecordingNotes.ApplySession(ctx, a, id, fmt.Sprintf(clearedNote, last, until), func() error { return SweepRoom(ctx, a, id) })
}

// Sweep applies every erasure that an archive has a note of again.
func Sweep(ctx context.Context, a archive.Archive) error {
	noted, err := archive.RecordingNotes.Rooms(ctx, a)
	rooms, unlisted := a.Folders(archive.WithHidden(ctx), archive.Rooms)
	marked, unread := archive.FirstMarked(ctx, a)
	if unread != nil {
		return unread
	}
	var sweeps archive.Removals
	for _, folder := range rooms {
		if id := archive.RoomOf(folder); noted[id] {
			sweeps.Go(func() error { return archive.Worse(widenClearings(ctx, a, id, marked), SweepRoom(ctx, a, id)) })
		}
	}
	return cmp.Or(err, unlisted, sweeps.Wait())
}

// SweepRoom applies those of one room.
func SweepRoom(ctx context.Context, a archive.Archive, id string) error {
	notes, err := archive.RecordingNotes.Read(ctx, a, id)
	if err != nil {
		return err
	}
	err = purgeFolders(ctx, a, id, notes, func(f folder) bool { return len(f.voiding(notes)) > 0 })
	return archive.Worse(err, removeVideos(ctx, a, room.Job{Room: id}), removeClosings(ctx, a, id))
}

// removeClosings removes the notes of takes that have no session.
func removeClosings(ctx context.Context, a archive.Archive, id string) error {
	files, err := a.Files(ctx, path.Dir(takeID{room: id}.closingName())+"/")
	folders, unlisted := listFolders(ctx, a, id)
	for _, file := range files {
		if unlisted == nil && !slices.ContainsFunc(folders, func(f folder) bool { return f.closingName() == file.Name }) {
			err = cmp.Or(err, archive.Void(ctx, a, file.Name))
		}
	}
	return cmp.Or(err, unlisted)
}

// widenClearings notes the lessons of which version 0.7 noted only some sessions. Such a note's time is its erasure's,
// unless it is a copy. So one is passed over if its session is older than the archive, or long before it.
func widenClearings(ctx context.Context, a archive.Archive, id string, marked time.Time) error {
	notes, err := archive.RecordingNotes.Read(ctx, a, id)
	for i, name := range notes.Sessions {
		f, isSession := folderOf(recordingsFolder(id) + name + "/")
		until := notes.Made[i].UnixMilli() - skewMS
		mayBeCopied := f.began < marked.UnixMilli() || until-f.began >= longestLessonMS
		if isSession && f.take != 0 && f.clearedUntil(notes) <= f.began && !mayBeCopied {
			err = archive.Worse(err, clearLessons(ctx, a, id, cmp.Or(f.lesson, f.take), until))
		}
	}
	return err
}

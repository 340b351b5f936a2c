package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"
)

// erasures holds an empty file for each Erase, named by its room and its time.
const erasures = "erased/"

// Erase removes all of a room's files, and counts them. It leaves a note, by which recorders drop what they had captured by then.
func Erase(ctx context.Context, a Archive, room string) (int, error) {
	return EraseAt(ctx, a, room, time.Now())
}

// EraseAt is Erase by another clock than this machine's.
func EraseAt(ctx context.Context, a Archive, room string, now time.Time) (int, error) {
	if _, err := a.Folders(ctx, RoomFolder(room)); errors.Is(err, fs.ErrPermission) {
		return 0, err // nor could the archive's owner read this user's note
	}
	return WithNote(ctx, a, erasures+Escape(room)+"/", now, func() (int, error) { return a.Remove(ctx, RoomFolder(room)) })
}

// ErasedAt is when a room's recordings were last erased, or zero.
func ErasedAt(ctx context.Context, a Archive, room string) (time.Time, error) {
	return LastNote(ctx, a, erasures+Escape(room)+"/")
}

// LastNote is the latest time that is noted in a folder, or zero.
func LastNote(ctx context.Context, a Archive, folder string) (last time.Time, err error) {
	notes, err := a.Files(ctx, folder)
	for _, note := range notes {
		ms, err := strconv.ParseInt(strings.TrimPrefix(note.Name, folder), 10, 64)
		if err != nil {
			continue
		}
		at := time.UnixMilli(ms)
		if time.Until(at) > mostAhead && at.Sub(note.Made) > mostAhead {
			postdated.Store(note.Name, true)
		}
		if _, is := postdated.Load(note.Name); is {
			at = note.Made.Add(time.Second) // a bucket counts whole seconds
		}
		if at.After(last) {
			last = at
		}
	}
	return last, err
}

// A note that is over mostAhead of both this clock and the archive's would void lessons yet to come, so it counts from when it was made.
const mostAhead = 10 * time.Second

// postdated has the names of such notes, since their time will pass.
var postdated sync.Map

// WithNote leaves a note of a time in a folder, and then erases.
func WithNote(ctx context.Context, a Archive, folder string, at time.Time, erase func() (files int, err error)) (int, error) {
	note := folder + strconv.FormatInt(at.UnixMilli()+1, 10)
	if err := Ensure(ctx, a, note, nil); err != nil {
		// A full archive must still be erasable, and that may make space for the note.
		count, failed := erase()
		return count, cmp.Or(failed, Ensure(ctx, a, note, nil))
	}
	return erase()
}

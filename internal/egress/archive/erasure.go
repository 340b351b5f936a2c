package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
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

// ErrLocked says that files are hidden, and not yet gone for good.
var ErrLocked = errors.New("the bucket's Object Lock keeps files, which are now hidden: repeat the removal once their retention has ended")

func unlessLocked(err error) error {
	if errors.Is(err, ErrLocked) {
		return nil
	}
	return err
}

// Void removes a file that came after its erasure. One that is locked must not hold up what follows it.
func Void(ctx context.Context, a Archive, name string) error {
	_, err := a.Remove(ctx, name)
	return unlessLocked(err)
}

// ErasedAt is when a room's recordings were last erased, or zero.
func ErasedAt(ctx context.Context, a Archive, room string) (time.Time, error) {
	return LastNote(ctx, a, erasures+Escape(room)+"/")
}

// LastNote is the latest time that is noted in a folder, or zero.
func LastNote(ctx context.Context, a Archive, folder string) (time.Time, error) {
	return lastNote(ctx, a, folder, true)
}

// spoolErasedAt is ErasedAt by the archive's clock as it then was. Files that were spooled before keep their dates if it is set back.
func spoolErasedAt(ctx context.Context, a Archive, room string) (time.Time, error) {
	return lastNote(ctx, a, erasures+Escape(room)+"/", false)
}

func lastNote(ctx context.Context, a Archive, folder string, followSetBack bool) (last time.Time, err error) {
	files, err := a.Files(ctx, folder)
	for _, note := range files {
		at, ok := timeOfNote(note.Name)
		if !ok {
			continue
		}
		existed, early := seenEarly(ctx, a, note, at, files)
		if !followSetBack {
			existed = note.Made
		}
		if early && at.Sub(existed) > mostAhead {
			at = existed.Add(time.Second) // a bucket counts whole seconds
		}
		if at.After(last) {
			last = at
		}
	}
	return last, err
}

func timeOfNote(name string) (time.Time, bool) {
	ms, err := strconv.ParseInt(path.Base(name), 10, 64)
	return time.UnixMilli(ms), err == nil
}

const (
	// A note that is over mostAhead of both a reader's clock and the archive's would void lessons yet to come, so it counts from when it was there.
	mostAhead = 10 * time.Second
	// witnessSuffix names the empty file that such a reader leaves beside the note, since the note's time will pass.
	witnessSuffix = ".early"
)

// seenEarly reports whether any reader has found a note ahead of its clock, and the earliest time at which the archive shows the note.
// That is the witness's if the archive's own clock has been set back.
func seenEarly(ctx context.Context, a Archive, note File, at time.Time, files []File) (existed time.Time, early bool) {
	isWitness := func(f File) bool { return f.Name == note.Name+witnessSuffix }
	if early = time.Until(at) > mostAhead; early && !slices.ContainsFunc(files, isWitness) && Ensure(ctx, a, note.Name+witnessSuffix, nil) == nil {
		files, _ = a.Files(ctx, path.Dir(note.Name)+"/") // or else the note's own date counts, as for one who may only read
	}
	i := slices.IndexFunc(files, isWitness)
	if i >= 0 && files[i].Made.Before(note.Made) {
		return files[i].Made, true
	}
	return note.Made, early || i >= 0
}

// DropNotes removes a folder's notes from before a time.
func DropNotes(ctx context.Context, a Archive, folder string, before time.Time) error {
	files, err := a.Files(ctx, folder)
	for _, f := range files {
		if at, ok := timeOfNote(strings.TrimSuffix(f.Name, witnessSuffix)); ok && at.Before(before) && err == nil {
			_, err = a.Remove(ctx, f.Name)
		}
	}
	return err
}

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

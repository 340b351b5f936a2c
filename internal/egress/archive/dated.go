package archive

import (
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// A note that was over mostAhead of both a reader's clock and the archive's counts from when it was there.
	mostAhead = 10 * time.Second
	// witnessSuffix names the empty file that such a reader left beside the note.
	witnessSuffix = ".early"
)

// DateOfNote returns the time that names such a note, or its witness.
func DateOfNote(name string) (at time.Time, ok bool) {
	ms, err := strconv.ParseInt(strings.TrimSuffix(path.Base(name), witnessSuffix), 10, 64)
	return time.UnixMilli(ms), err == nil && !strings.Contains(name, "/.")
}

// datedNotes reads those that releases up to 0.6 named by their time, and returns the latest, or zero.
// The two differ if the archive's clock has been set back since. Files that waited in a spool kept their dates, so they go by the second.
func datedNotes(files []File) (byNow, byThen time.Time, misdated bool) {
	for _, note := range files {
		at, isDated := DateOfNote(note.Name)
		if !isDated || strings.HasSuffix(note.Name, witnessSuffix) {
			continue
		}
		seen := note.Made
		witness := slices.IndexFunc(files, func(f File) bool { return f.Name == note.Name+witnessSuffix })
		if witness >= 0 && files[witness].Made.Before(seen) {
			seen = files[witness].Made
		}
		raise := func(last *time.Time, existed time.Time) {
			counts := at
			if (witness >= 0 || time.Until(at) > mostAhead) && at.Sub(existed) > mostAhead {
				counts, misdated = existed.Add(time.Second), true // a bucket counts whole seconds
			}
			if counts.After(*last) {
				*last = counts
			}
		}
		raise(&byNow, seen)
		raise(&byThen, note.Made)
	}
	return byNow, byThen, misdated
}

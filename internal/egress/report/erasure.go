package report

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Erased is what is known to have been erased of one room.
type Erased struct {
	Jobs room.Jobs `json:"jobs,omitempty"`
	// Until is the last dated erasure of an earlier release.
	Until time.Time `json:"erased,omitzero"`
	// Cleared says how far the archive alone was erased, for a lesson and all before it: see Clear.
	Cleared map[room.Millis]time.Time `json:"cleared,omitempty"`
}

// until returns the time up to which a file's entries are erased, or zero.
func (e Erased) until(file room.Stamp) time.Time {
	last := e.Cleared[file.Lesson]
	if isUnstamped(file) {
		last = e.Until
	}
	for lesson, until := range e.Cleared {
		if cmp.Or(file.Lesson, file.Began) <= lesson && until.After(last) {
			last = until
		}
	}
	return last
}

func (e *Erased) clear(lesson room.Millis, until time.Time) {
	if e.Cleared == nil {
		e.Cleared = map[room.Millis]time.Time{}
	}
	if until.After(e.Cleared[lesson]) {
		e.Cleared[lesson] = until
	}
}

func (e Erased) and(other Erased) Erased {
	all := Erased{slices.Clone(e.Jobs), e.Until, maps.Clone(e.Cleared)}
	for lesson, until := range other.Cleared {
		all.clear(lesson, until)
	}
	for _, j := range other.Jobs {
		if !slices.ContainsFunc(e.Jobs, func(known room.Job) bool { return known.Number == j.Number }) {
			all.Jobs = append(all.Jobs, j)
		}
	}
	if other.Until.After(e.Until) {
		all.Until = other.Until
	}
	return all
}

func notedIn(ctx context.Context, a archive.Archive, id string) (Erased, error) {
	notes, err := archive.ReportNotes.Read(ctx, a, id)
	e := Erased{Jobs: notes.Jobs, Until: notes.Dated}
	for _, note := range notes.Sessions {
		var lesson, until room.Millis
		if _, err := fmt.Sscanf(note, clearedNote, &lesson, &until); err == nil {
			e.clear(lesson, until.Time())
		}
	}
	return e, err
}

// takesAll reports whether a file's name shows that nothing is left of it.
func (e Erased) takesAll(name string) bool {
	covers, _, _ := parseName(name)
	stamp := stampOf(name)
	return e.Jobs.Voiding(stamp).Whole() || !e.until(stamp).IsZero() && !covers.Until.After(e.until(stamp))
}

// touches reports whether a file may have to change.
func (e Erased) touches(name string) bool {
	covers, _, _ := parseName(name)
	stamp := stampOf(name)
	return e.voids(stamp, covers) || !e.until(stamp).IsZero() || len(e.overtaken(stamp)) > 0
}

// voids reports whether a job may take some of a part.
func (e Erased) voids(file room.Stamp, covers quality.Period) bool {
	return len(e.Jobs.Voiding(file))+len(e.straying(file, covers)) > 0
}

// after returns what is left of a part: nil, a copy with another name, or the part itself if that is all of it.
func (p *part) after(e Erased) *part {
	jobs, strays := e.Jobs.Voiding(p.stamp()), e.straying(p.stamp(), p.Period)
	if !p.Lasting {
		skipped, unstamped := e.overtaken(p.stamp()), p.stamp()
		unstamped.Erasure = 1
		jobs, strays = append(jobs, skipped.Voiding(unstamped)...), append(strays, Erased{Jobs: skipped}.straying(unstamped, p.Period)...)
	}
	if jobs.Whole() {
		return nil
	}
	left := p
	if until := e.until(p.stamp()); !until.IsZero() {
		left = p.afterDated(until)
	}
	if left != nil && len(jobs)+len(strays) > 0 {
		left = left.without(jobs, strays)
	}
	if left != nil && left != p {
		left.Edition = ""
		data, _ := json.Marshal(left) // it has only plain fields
		left.Edition = fmt.Sprintf("%.8x", sha256.Sum256(data))
	}
	return left
}

// without is after for the jobs that take members, and those that take strays.
func (p *part) without(jobs, strays room.Jobs) *part {
	left := p.unpacked()
	named := left.dropStrays(strays)
	takes := func(id string) bool { taken := jobs.Take(id); named = named || taken; return taken }
	left.Members = slices.DeleteFunc(left.Members, func(m quality.Member) bool { return takes(m.ID) })
	for _, m := range left.Members {
		for i, s := range m.Samples {
			m.Samples[i].NotSentTo = quality.IDs(strings.Join(slices.DeleteFunc(strings.Fields(string(s.NotSentTo)), takes), " "))
		}
	}
	if !named {
		return p
	} else if left.keepOnly(left.Period); left.size() == 0 {
		return nil
	}
	return left
}

// after is the same for a file. One that has no name is gone.
func (f file) after(e Erased) file {
	if e.takesAll(f.name) {
		return file{}
	} else if !e.touches(f.name) || isBegun(f.name) {
		return f
	}
	p, err := decode(f.data)
	if err != nil { // nobody can say whom it names
		if covers, _, _ := parseName(f.name); !e.voids(stampOf(f.name), covers) && covers.From.After(e.until(stampOf(f.name))) {
			return f
		}
		return file{}
	}
	switch left := p.after(e); left {
	case nil:
		return file{}
	case p:
		return f
	default:
		return left.file()
	}
}

// write stores what erasures have left of a file. It looks for one afterwards too, so that none is undone whichever comes first.
// If a lock keeps the file, its jobs go to reopen, since the archive may have confirmed them before it came.
func write(ctx context.Context, a archive.Archive, f file, known func() Erased, reopen func(context.Context, room.Jobs) error) error {
	for stored := false; ; stored = true {
		noted, err := notedIn(ctx, a, roomOf(f.name))
		if err != nil {
			return err
		}
		e := noted.and(known())
		left := f.after(e)
		switch {
		case left.name != f.name:
			if err = replace(ctx, a, f.name, left); errors.Is(err, archive.ErrLocked) { // an earlier try may have written it
				covers, _, _ := parseName(f.name)
				err = reopen(ctx, append(e.Jobs.Voiding(stampOf(f.name)), e.straying(stampOf(f.name), covers)...))
			}
		case stored:
			return nil
		default:
			err = archive.Ensure(ctx, a, f.name, f.data)
		}
		if f = left; err != nil || f.name == "" {
			return err
		}
	}
}

func replace(ctx context.Context, a archive.Archive, name string, by file) (err error) {
	if by.name != "" {
		err = archive.Ensure(ctx, a, by.name, by.data)
	}
	if err == nil {
		_, err = a.Remove(ctx, name)
	}
	return err
}

// Apply carries out a job in an archive.
func Apply(ctx context.Context, a archive.Archive, j room.Job) error {
	return archive.ReportNotes.Apply(ctx, a, j, func() error { return purge(ctx, a, j.Room, Erased{Jobs: room.Jobs{j}}) })
}

// Filter is for one folder of files that are on their way into an archive.
func Filter(ctx context.Context, a archive.Archive, folder string) (archive.Filter, error) {
	if !isPartName(folder + "0-0-0-relay") {
		return nil, nil
	}
	noted, err := notedIn(ctx, a, roomOf(folder))
	return func(name string, read func() ([]byte, error)) (string, []byte, error) {
		if noted.takesAll(name) {
			return "", nil, nil
		}
		data, err := read()
		left := file{name, data}.after(noted)
		return left.name, left.data, err
	}, err
}

// clearedNote has a lesson, and a time in it.
const clearedNote = "%d-%d"

// Clear removes all that an archive now has of a room's reports, and counts the files.
// It notes by name the lessons that may have more in a relay's memory, so no wrong clock can void a later one. Each note binds the earlier lessons too.
func Clear(ctx context.Context, a archive.Archive, id string) (files int, err error) {
	remove := func() error {
		folders, err := days(archive.WithHidden(ctx), a)
		for _, day := range folders {
			count, failed := a.Remove(ctx, folderIn(day, id))
			files, err = files+count, errors.Join(err, failed)
		}
		return err
	}
	names, _, err := list(ctx, a, id, time.Time{})
	now, latest, unfinished := room.MillisOf(time.Now()), room.Millis(0), map[room.Millis]room.Millis{}
	for _, name := range names {
		lesson := stampOf(name).Lesson
		if latest = max(latest, lesson); isBegun(name) {
			unfinished[lesson] = now
		} else if covers, _, _ := parseName(name); lesson == 0 { // strays have no lesson to go by
			unfinished[0] = max(unfinished[0], room.MillisOf(covers.Until))
		}
	}
	if len(names) == 0 { // some may be hidden
		err = errors.Join(err, remove())
		return files, err
	}
	unfinished[latest] = now // its next part may have no note yet
	for lesson, until := range unfinished {
		err = errors.Join(err, archive.ReportNotes.ApplySession(ctx, a, id, fmt.Sprintf(clearedNote, lesson, until), remove))
	}
	return files, err
}

// purge applies some erasures, and those that are noted, to a room's files.
func purge(ctx context.Context, a archive.Archive, id string, e Erased) error {
	noted, err := notedIn(ctx, a, id)
	folders, unlisted := days(archive.WithHidden(ctx), a)
	var purges errgroup.Group
	purges.SetLimit(atOnce)
	for _, day := range folders {
		purges.Go(func() error { return purgeFolder(ctx, a, folderIn(day, id), e.and(noted)) })
	}
	return cmp.Or(err, unlisted, purges.Wait())
}

// purgeFolder lists again after any rewrite, since another process may be replacing the same files by fewer jobs.
func purgeFolder(ctx context.Context, a archive.Archive, folder string, e Erased) error {
	for seen := map[string]bool{}; ; {
		files, err := a.Files(archive.WithHidden(ctx), folder)
		names := slices.DeleteFunc(namesOf(files), func(name string) bool { return seen[name] || !e.touches(name) })
		for _, name := range names {
			seen[name], err = true, cmp.Or(err, purgeFile(ctx, a, name, e))
		}
		if err != nil || !slices.ContainsFunc(names, func(name string) bool { return !e.takesAll(name) }) {
			return err
		}
	}
}

func purgeFile(ctx context.Context, a archive.Archive, name string, e Erased) error {
	if e.takesAll(name) || !isPartName(name) {
		return replace(ctx, a, name, file{})
	}
	data, err := a.Read(ctx, name)
	if errors.Is(err, fs.ErrNotExist) { // it may only be hidden
		return replace(ctx, a, name, file{})
	} else if err != nil {
		return err
	}
	if left := (file{name, data}).after(e); left.name != name {
		if err = replace(ctx, a, name, left); err == nil && left.name != "" {
			stillOwed := func(context.Context, room.Jobs) error { return archive.ErrLocked }
			err = write(ctx, a, left, func() Erased { return e }, stillOwed) // for a job that came meanwhile
		}
	}
	return err
}

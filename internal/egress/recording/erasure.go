package recording

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func (f folder) stamp() room.Stamp {
	return room.Stamp{Room: f.room, Lesson: room.Millis(f.lesson), Erasure: f.erasure, Began: room.Millis(f.began)}
}

// voiding returns the jobs that void a folder. If the archive alone was erased while it was written, one stands for that.
func (f folder) voiding(notes archive.Notes) room.Jobs {
	jobs := notes.Jobs.Voiding(f.stamp())
	if slices.Contains(notes.Sessions, path.Base(f.name)) {
		jobs = append(jobs, room.Job{Room: f.room})
	}
	return jobs
}

// Erased reports whether an archive's notes take all of a session's folder, of one inside that, or of a link's video.
func Erased(ctx context.Context, a archive.Archive, name string) (bool, error) {
	if stamp, isVideo := videoStamp(name); isVideo {
		notes, err := archive.RecordingNotes.Read(ctx, a, stamp.Room)
		return len(notes.Jobs.Voiding(stamp)) > 0, err
	}
	f, ok := folderOf(name)
	if !ok {
		return false, nil
	}
	notes, err := archive.RecordingNotes.Read(ctx, a, f.room)
	member, _, isTrack := strings.Cut(strings.TrimPrefix(name, f.name), "/")
	jobs := f.voiding(notes)
	return jobs.Whole() || isTrack && jobs.Take(archive.Unescape(member)), err
}

// Apply carries out a job in an archive.
func Apply(ctx context.Context, a archive.Archive, j room.Job) error {
	if _, err := a.Folders(ctx, archive.RoomFolder(j.Room)); errors.Is(err, fs.ErrPermission) {
		return err // nor could the archive's owner read this user's note
	}
	return archive.RecordingNotes.Apply(ctx, a, j, func() error { return purge(ctx, a, j) })
}

// purge applies a job, and those that are noted, to its room's files in an archive or a spool.
func purge(ctx context.Context, a archive.Archive, j room.Job) error {
	notes, err := archive.RecordingNotes.Read(ctx, a, j.Room)
	notes.Jobs = append(notes.Jobs, j)
	folders, unlisted := listFolders(archive.WithHidden(ctx), a, j.Room)
	stays := map[int64]bool{} // by take
	for _, f := range folders {
		stays[f.take] = stays[f.take] || !f.voiding(notes).Whole()
	}
	folders = slices.DeleteFunc(folders, func(f folder) bool { return !j.Voids(f.stamp()) })
	rand.Shuffle(len(folders), func(a, b int) { folders[a], folders[b] = folders[b], folders[a] }) // so that recorders share the work
	var purges errgroup.Group
	purges.SetLimit(readers)
	purges.Go(func() error { return removeVideos(ctx, a, j) })
	for _, f := range folders {
		purges.Go(func() (err error) {
			if f.take != 0 && !stays[f.take] {
				if _, err = a.Remove(ctx, f.closingName()); archive.UnlessLocked(err) != nil {
					return err // while its folder is there to lead to it
				}
			}
			return cmp.Or(err, f.purge(ctx, a, f.voiding(notes)))
		})
	}
	if err = cmp.Or(err, unlisted, purges.Wait()); j.Lesson == 0 && j.Member == "" {
		err = cmp.Or(err, removeStrays(ctx, a, j.Room))
	}
	return err
}

// removeStrays removes a room's files that belong to no session that is there.
func removeStrays(ctx context.Context, a archive.Archive, id string) error {
	files, err := a.Files(archive.WithHidden(ctx), archive.RoomFolder(id))
	belongs := map[string]bool{}
	for _, file := range files {
		if f, ok := folderOf(file.Name); ok {
			belongs[file.Name], belongs[f.closingName()] = true, true
		}
	}
	for _, file := range files {
		if !belongs[file.Name] {
			_, failed := a.Remove(ctx, file.Name)
			err = cmp.Or(err, failed)
		}
	}
	return err
}

// purge lists again after any change, since another process may be replacing the same notes by fewer jobs.
func (f folder) purge(ctx context.Context, a archive.Archive, jobs room.Jobs) error {
	if jobs.Whole() {
		_, err := a.Remove(ctx, f.name)
		return err
	}
	for seen, changed := map[string]bool{}, len(jobs) > 0; changed; {
		files, err := a.Files(archive.WithHidden(ctx), f.name)
		changed = false
		var purges errgroup.Group
		purges.SetLimit(readers / 2) // with those of other folders, it leaves running lessons half of an archive's turns
		for _, file := range files {
			first, _, isTrack := strings.Cut(strings.TrimPrefix(file.Name, f.name), "/")
			if seen[first] || isTrack && !jobs.Take(archive.Unescape(first)) {
				continue
			}
			seen[first], changed = true, true
			purges.Go(func() error {
				if !isTrack {
					return f.purgeNotes(ctx, a, file.Name, jobs)
				}
				_, err := a.Remove(ctx, f.name+first+"/")
				return err
			})
		}
		if err := cmp.Or(err, purges.Wait()); err != nil {
			return err
		}
	}
	return nil
}

func (f folder) purgeNotes(ctx context.Context, a archive.Archive, name string, jobs room.Jobs) error {
	data, err := a.Read(ctx, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // or else it may only be hidden
		return err
	}
	left, data := f.after(name, data, jobs)
	if left == name {
		return nil
	} else if left != "" {
		if err := archive.Ensure(ctx, a, left, data); err != nil {
			return err
		}
	}
	_, err = a.Remove(ctx, name)
	return err
}

// after returns what some jobs leave of one of the folder's files: no name, the file itself, or notes under another name.
func (f folder) after(name string, data []byte, jobs room.Jobs) (string, []byte) {
	first, _, isTrack := strings.Cut(strings.TrimPrefix(name, f.name), "/")
	if jobs.Whole() || isTrack && jobs.Take(archive.Unescape(first)) {
		return "", nil
	} else if isTrack || len(jobs) == 0 {
		return name, data
	}
	var tree any
	decoder := json.NewDecoder(bytes.NewReader(data))
	if decoder.UseNumber(); !notesName.MatchString(first) || decoder.Decode(&tree) != nil { // nobody can say whom it names
		return "", nil
	}
	named := false
	tree = without(tree, func(member string) bool { taken := jobs.Take(member); named = named || taken; return taken })
	if !named {
		return name, data
	}
	var number, edition room.JobNumber
	_, _ = fmt.Sscanf(first, "%d.%d", &number, &edition) // the first has none
	data, _ = json.Marshal(tree)                         // it was just decoded
	return fmt.Sprintf("%s%06d.%d.json", f.name, number, max(jobs.Last(), edition+1)), data
}

// without drops the objects of some members from every list. It knows no other field, so it serves the notes of any release.
func without(tree any, takes func(member string) bool) any {
	switch node := tree.(type) {
	case map[string]any:
		for key, value := range node {
			node[key] = without(value, takes)
		}
	case []any:
		node = slices.DeleteFunc(node, func(item any) bool {
			object, _ := item.(map[string]any)
			member, isMembers := object["member"].(string)
			return isMembers && takes(member)
		})
		for i := range node {
			node[i] = without(node[i], takes)
		}
		return node
	}
	return tree
}

// Clear removes all that an archive now has of a room's recordings, and counts the files.
// It notes the sessions that may still be written, so that a running recorder drops their rest and begins another.
func Clear(ctx context.Context, a archive.Archive, id string) (files int, err error) {
	before, err := listFolders(ctx, a, id)
	if errors.Is(err, fs.ErrPermission) {
		return 0, err // as in Apply
	}
	files, failed := a.Remove(ctx, archive.RoomFolder(id))
	since, unlisted := listFolders(ctx, a, id)
	marks, unmarked := listMarks(ctx, a, marksOf(id))
	err = cmp.Or(failed, err, unlisted, unmarked)
	for _, f := range slices.Concat(before, since) {
		if slices.ContainsFunc(marks[id], func(m mark) bool { return m.at == f.start() }) {
			err = cmp.Or(err, archive.RecordingNotes.ApplySession(ctx, a, id, path.Base(f.name), func() error {
				count, err := a.Remove(ctx, f.name)
				files += count
				return err
			}))
		}
	}
	return files, err
}

// survivors removes what a recorder wrote after an erasure and died before checking. It returns the segments that stay.
func (f folder) survivors(ctx context.Context, a archive.Archive, notes archive.Notes) (segments []Segment, err error) {
	if err := archive.UnlessLocked(f.purge(ctx, a, f.voiding(notes))); err != nil && !errors.Is(err, fs.ErrPermission) { // its keys need not read
		return nil, err
	}
	files, err := a.Files(ctx, f.name)
	erased := f.datedAt(notes.Dated)
	for _, file := range files {
		if _, segment, ok := parseSegment(f.name, file.Name); ok && segment.From >= erased {
			segments = append(segments, segment)
		}
	}
	if err == nil && f.began < erased {
		err = f.purgeDated(ctx, a, files, erased, len(segments) == 0)
	}
	return segments, err
}

// resumedAt is when the folder began, if an erasure seems to have taken the start of its take. That only keeps the time before it from being listed as lost.
func (f folder) resumedAt(notes archive.Notes) int64 {
	inTake := notes.Jobs.Voiding(room.Stamp{Room: f.room, Lesson: room.Millis(f.lesson), Erasure: room.JobNumber(f.take)}).Whole()
	if inTake || slices.ContainsFunc(notes.Sessions, func(name string) bool {
		cleared, _ := folderOf(recordingsFolder(f.room) + name + "/")
		return cleared.take == f.take
	}) {
		return f.began
	}
	return 0
}

// eraseClosing removes a take's note if that tells of a time before another, or if these keys may not read it.
func (id takeID) eraseClosing(ctx context.Context, a archive.Archive, from int64) error {
	note, err := id.readClosing(ctx, a)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && note.From < from || errors.Is(err, fs.ErrPermission) {
		err = archive.Void(ctx, a, id.closingName())
	}
	return err
}

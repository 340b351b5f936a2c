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

// clearedNote says that the archive alone was erased of the lessons up to one, as far as their sessions began before a time.
const clearedNote = "lessons-%d-%d"

// clearedUntil returns that time for the folder's lesson, or zero.
func (f folder) clearedUntil(notes archive.Notes) (cleared int64) {
	for _, note := range notes.Sessions {
		var last, until int64
		if _, err := fmt.Sscanf(note, clearedNote, &last, &until); err == nil && cmp.Or(f.lesson, f.start()) <= last {
			cleared = max(cleared, until)
		}
	}
	return cleared
}

// voiding returns the jobs that void a folder. If the archive alone was erased of it, one stands for that.
func (f folder) voiding(notes archive.Notes) room.Jobs {
	jobs := notes.Jobs.Voiding(f.stamp())
	if slices.Contains(notes.Sessions, path.Base(f.name)) || f.began < f.clearedUntil(notes) {
		jobs = append(jobs, room.Job{Room: f.room})
	}
	return jobs
}

// Filter is for one folder of files that are on their way into an archive. A room with any erasure has its videos made again.
func Filter(ctx context.Context, a archive.Archive, name string) (archive.Filter, error) {
	id := archive.RoomOf(name)
	f, isSession := folderOf(name)
	if !isSession && !strings.HasPrefix(name, videosFolder(id)) {
		return nil, nil
	}
	notes, err := archive.RecordingNotes.Read(ctx, a, id)
	jobs, dated := f.voiding(notes), f.datedAt(notes.Dated)
	member, _, isTrack := strings.Cut(strings.TrimPrefix(name, f.name), "/")
	void := jobs.Whole() || isTrack && jobs.Take(archive.Unescape(member))
	if !isSession {
		void, jobs, dated = len(notes.Jobs)+len(notes.Sessions) > 0 || !notes.Dated.IsZero(), nil, 0
	}
	if notes.Misdated { // its copy seems to be of just now
		dated = 0
	}
	return func(name string, read func() ([]byte, error)) (string, []byte, error) {
		if void {
			return "", nil, nil
		}
		data, err := read()
		name, data = f.afterAll(name, data, jobs, dated)
		return name, data, err
	}, err
}

// Apply carries out a job in an archive.
func Apply(ctx context.Context, a archive.Archive, j room.Job) error {
	if _, err := a.Folders(ctx, archive.RoomFolder(j.Room)); errors.Is(err, fs.ErrPermission) {
		return err // nor could the archive's owner read this user's note
	}
	return archive.RecordingNotes.Apply(ctx, a, j, func() error { return purge(ctx, a, j) })
}

// purge applies a job, and those that are noted, to the files that it voids in an archive or a spool.
func purge(ctx context.Context, a archive.Archive, j room.Job) error {
	notes, err := archive.RecordingNotes.Read(ctx, a, j.Room)
	notes.Jobs = merged(notes.Jobs, room.Jobs{j})
	err = archive.Worse(err, purgeFolders(ctx, a, j.Room, notes, func(f folder) bool { return j.Voids(f.stamp()) }), removeVideos(ctx, a, j))
	if j.Lesson == 0 && j.Member == "" {
		err = archive.Worse(err, removeStrays(ctx, a, j.Room))
	}
	return err
}

// purgeFolders applies a room's notes to some of its folders.
func purgeFolders(ctx context.Context, a archive.Archive, id string, notes archive.Notes, which func(folder) bool) error {
	folders, unlisted := listFolders(archive.WithHidden(ctx), a, id)
	stays := map[int64]bool{} // by take
	for _, f := range folders {
		stays[f.take] = stays[f.take] || !f.voiding(notes).Whole()
	}
	folders = slices.DeleteFunc(folders, func(f folder) bool { return !which(f) })
	rand.Shuffle(len(folders), func(a, b int) { folders[a], folders[b] = folders[b], folders[a] }) // so that recorders share the work
	var purges archive.Removals
	for _, f := range folders {
		purges.Go(func() (err error) {
			if f.take != 0 && !stays[f.take] {
				if _, err = a.Remove(ctx, f.closingName()); archive.UnlessLocked(err) != nil {
					return err // while its folder is there to lead to it
				}
			}
			return archive.Worse(err, f.purge(ctx, a, f.voiding(notes)))
		})
	}
	return cmp.Or(unlisted, purges.Wait())
}

// removeStrays removes a room's files that belong to no session that is there, and are no videos.
func removeStrays(ctx context.Context, a archive.Archive, id string) error {
	files, err := a.Files(archive.WithHidden(ctx), archive.RoomFolder(id))
	belongs := map[string]bool{}
	for _, file := range files {
		if f, ok := folderOf(file.Name); ok {
			belongs[file.Name], belongs[f.closingName()] = true, true
		}
	}
	for _, file := range files {
		if !belongs[file.Name] && !strings.HasPrefix(file.Name, videosFolder(id)) {
			_, failed := a.Remove(ctx, file.Name)
			err = archive.Worse(err, failed)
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

// afterAll is after, and obeys a dated erasure too.
func (f folder) afterAll(name string, data []byte, jobs room.Jobs, dated int64) (string, []byte) {
	if dated > 0 {
		if captured, _ := f.capturedAt(name, func() ([]byte, error) { return data, nil }); captured < dated {
			return "", nil
		}
	}
	return f.after(name, data, jobs)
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
	if inTake || f.take < f.clearedUntil(notes) || slices.ContainsFunc(notes.Sessions, func(name string) bool {
		cleared, isSession := folderOf(recordingsFolder(f.room) + name + "/")
		return isSession && cleared.take == f.take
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

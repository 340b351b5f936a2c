package recording

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A link's MP4 lies in the archive, so that every recorder serves the same bytes. It can always be made again.

// pieceBytes is what a request reads at a time.
const pieceBytes = 2 << 20

func videosFolder(id string) string { return archive.RoomFolder(id) + "videos/" }

func videosOf(lesson room.LessonID) string {
	return fmt.Sprint(videosFolder(lesson.Room), int64(lesson.Started), "/")
}

// recipe is raised whenever the same files would give another video, so that those which were made before are no longer served.
const recipe = 2

// video is one export of a lesson, as the archive now has that.
type video struct {
	lesson Lesson
	member string
	// erasure is the last noted job that covers the lesson.
	erasure room.JobNumber
	// state is as in Lesson.state. The folder's name adds a hash of the lesson's files, the member and the recipe.
	state, folder string
}

// errUnfinished says that a lesson may still get files.
var errUnfinished = errors.New("the recording is not yet whole")

// state begins the names of the lesson's videos. It changes with each erasure that takes something of the lesson, and with no other.
// The zero has version 0.7 remove them at any erasure.
func (l Lesson) state(notes archive.Notes) string {
	hash := sha256.New()
	for _, f := range l.folders {
		jobs := f.voiding(notes)
		if jobs.Whole() {
			continue
		}
		fmt.Fprintln(hash, f.name)
		slices.SortFunc(jobs, func(a, b room.Job) int { return cmp.Compare(a.Number, b.Number) })
		for _, j := range jobs {
			fmt.Fprintln(hash, j.Number)
		}
	}
	return fmt.Sprintf("%s0-%.12x-", videosOf(l.ID), hash.Sum(nil))
}

// findVideo names a video by all that it is made of, so no erasure and no file that comes or goes leaves it in use.
func findVideo(ctx context.Context, a archive.Archive, id room.LessonID, member string) (video, error) {
	v, err := findState(ctx, a, id, member)
	if err == nil {
		v.folder, err = v.name(ctx, a)
	}
	return v, err
}

// findState is findVideo without the folder, for which each of the lesson's files must be listed.
func findState(ctx context.Context, a archive.Archive, id room.LessonID, member string) (v video, err error) {
	marks, err := listMarks(ctx, a, marksOf(id.Room)) // first, since a take has its mark before its files
	notes, unread := archive.RecordingNotes.Read(ctx, a, id.Room)
	lesson, unlisted := findLesson(ctx, a, id)
	if err := errors.Join(err, unread, unlisted); err != nil {
		return v, err
	}
	v = video{lesson: lesson, member: member, erasure: notes.Jobs.Voiding(room.Stamp{Room: id.Room, Lesson: id.Started}).Last(), state: lesson.state(notes)}
	for _, f := range lesson.folders {
		if slices.ContainsFunc(marks[id.Room], func(m mark) bool { return m.at == f.start() }) {
			return v, errUnfinished
		}
	}
	if lesson.folders == nil {
		err = fmt.Errorf("%w of the lesson %s", ErrNoRecording, id)
	}
	return v, err
}

func (v video) name(ctx context.Context, a archive.Archive) (string, error) {
	hash := sha256.New()
	fmt.Fprintln(hash, recipe, v.member)
	for files, err := range readAhead(v.lesson.folders, readers, func(f folder) ([]archive.File, error) { return a.Files(ctx, f.name) }) {
		if err != nil {
			return "", err
		}
		slices.SortFunc(files, func(a, b archive.File) int { return strings.Compare(a.Name, b.Name) }) // a move may change the order
		for _, file := range files {
			fmt.Fprintln(hash, file.Name, file.Size)
		}
	}
	return fmt.Sprintf("%s%.12x/", v.state, hash.Sum(nil)), nil
}

// removeVideos removes those of a job's room or lesson whose lessons have gone, or have had an erasure since. The job need have no note yet.
func removeVideos(ctx context.Context, a archive.Archive, j room.Job) error {
	folder := videosFolder(j.Room)
	if j.Lesson != 0 {
		folder = videosOf(room.LessonID{Room: j.Room, Started: j.Lesson})
	}
	files, err := a.Files(archive.WithHidden(ctx), folder) // first, so that none is newer than the states
	if len(files) == 0 {
		return err
	}
	notes, unread := archive.RecordingNotes.Read(ctx, a, j.Room)
	lessons, unlisted := LatestLessons(ctx, a, j.Room)
	if err := cmp.Or(unread, unlisted); err != nil {
		return err
	}
	notes.Jobs = merged(notes.Jobs, room.Jobs{j}) // one with no number voids nothing
	current := map[string]bool{}
	for lesson := range lessons {
		current[lesson.state(notes)] = true
	}
	removed := map[string]bool{}
	for _, file := range files {
		own := file.Name
		if strings.Count(strings.TrimPrefix(own, videosFolder(j.Room)), "/") > 1 {
			own = path.Dir(own) + "/"
		}
		if !current[own[:strings.LastIndexByte(own, '-')+1]] && !removed[own] {
			_, failed := a.Remove(ctx, own)
			removed[own], err = true, archive.Worse(err, failed)
		}
	}
	return err
}

// removeVideos frees the space of those of a take's lesson, which lack the files that have come late.
func (id takeID) removeVideos(ctx context.Context, a archive.Archive) error {
	lessons, err := LatestLessons(ctx, a, id.room)
	for lesson := range lessons {
		if slices.ContainsFunc(lesson.folders, func(f folder) bool { return f.takeID == id }) {
			return archive.Void(ctx, a, videosOf(lesson.ID))
		}
	}
	return err
}

// index is a video's last file. Only the pieces of its edition count, since two recorders may have made it.
type index struct {
	Edition string `json:"edition"`
	Bytes   int64  `json:"bytes"`
}

func (v video) indexName() string { return v.folder + "index.json" }

func (v video) pieceName(edition string, number int64) string {
	return fmt.Sprintf("%s%s-%06d", v.folder, edition, number)
}

func (v video) store(ctx context.Context, a archive.Archive, file io.Reader) error {
	made, piece := index{Edition: rand.Text()}, make([]byte, pieceBytes)
	for {
		n, err := io.ReadFull(file, piece)
		if errors.Is(err, io.EOF) {
			data, _ := json.Marshal(made) // it has only plain fields
			return archive.Ensure(ctx, a, v.indexName(), data)
		} else if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		if err := errors.Join(ctx.Err(), archive.Ensure(ctx, a, v.pieceName(made.Edition, made.Bytes/pieceBytes), piece[:n])); err != nil {
			return err
		}
		made.Bytes += int64(n)
	}
}

// open fails with fs.ErrNotExist unless the video is stored, and has every piece.
func (v video) open(ctx context.Context, a archive.Archive) (*pieces, error) {
	data, err := a.Read(ctx, v.indexName())
	if err != nil {
		return nil, err
	}
	files, err := a.Files(ctx, v.folder)
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, file := range files {
		sizes[file.Name] = file.Size
	}
	p := &pieces{number: -1}
	whole := json.Unmarshal(data, &p.index) == nil && p.Bytes > 0
	for at := int64(0); whole && at < p.Bytes; at += pieceBytes {
		whole = sizes[v.pieceName(p.Edition, at/pieceBytes)] == min(pieceBytes, p.Bytes-at)
	}
	if !whole {
		return nil, errBroken
	}
	p.read = func(number int64) ([]byte, error) { return a.Read(ctx, v.pieceName(p.Edition, number)) }
	return p, nil
}

var errBroken = fmt.Errorf("a piece of the video is missing: %w", fs.ErrNotExist)

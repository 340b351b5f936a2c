package recording

import (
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

// pieceBytes is what one request holds in memory.
const pieceBytes = 2 << 20

func videosFolder(id string) string { return archive.RoomFolder(id) + "videos/" }

func videosOf(lesson room.LessonID) string {
	return fmt.Sprint(videosFolder(lesson.Room), int64(lesson.Started), "/")
}

// video is one export of a lesson, as the archive now has that.
type video struct {
	lesson Lesson
	member string
	// erasure is the last job that has changed the lesson.
	erasure room.JobNumber
	folder  string
}

// errUnfinished says that a lesson may still get files.
var errUnfinished = errors.New("the recording is not yet whole")

// findVideo names a video by all that it is made of, so no erasure or later session leaves it in use.
func findVideo(ctx context.Context, a archive.Archive, id room.LessonID, member string) (v video, err error) {
	marks, err := listMarks(ctx, a, marksOf(id.Room)) // first, since a take has its mark before its files
	notes, unread := archive.RecordingNotes.Read(ctx, a, id.Room)
	lesson, unlisted := findLesson(ctx, a, id)
	if err := errors.Join(err, unread, unlisted); err != nil {
		return v, err
	}
	v = video{lesson: lesson, member: member}
	sources := sha256.New()
	for _, f := range v.lesson.folders {
		if slices.ContainsFunc(marks[id.Room], func(m mark) bool { return m.at == f.start() }) {
			return v, errUnfinished
		}
		fmt.Fprintln(sources, f.name, member)
		v.erasure = max(v.erasure, f.voiding(notes).Last())
	}
	if v.folder = fmt.Sprintf("%s%d-%.12x/", videosOf(id), v.erasure, sources.Sum(nil)); v.lesson.folders == nil {
		err = fmt.Errorf("%w of the lesson %s", ErrNoRecording, id)
	}
	return v, err
}

// videoStamp takes the name of a video's folder.
func videoStamp(name string) (stamp room.Stamp, ok bool) {
	stamp.Room = archive.RoomOf(name)
	within, ok := strings.CutPrefix(name, videosFolder(stamp.Room))
	_, err := fmt.Sscanf(within, "%d/%d-", &stamp.Lesson, &stamp.Erasure)
	return stamp, ok && err == nil
}

// removeVideos removes those that a job may have a share in.
func removeVideos(ctx context.Context, a archive.Archive, j room.Job) error {
	folder := videosFolder(j.Room)
	if j.Lesson != 0 {
		folder = videosOf(room.LessonID{Room: j.Room, Started: j.Lesson})
	}
	files, err := a.Files(archive.WithHidden(ctx), folder)
	removed := map[string]bool{}
	for _, file := range files {
		var erasure room.JobNumber
		own := path.Dir(file.Name) + "/"
		if _, _ = fmt.Sscanf(path.Base(own), "%d-", &erasure); erasure < j.Number && !removed[own] {
			_, failed := a.Remove(ctx, own)
			removed[own], err = true, errors.Join(err, failed)
		}
	}
	return err
}

// removeVideos removes those of a take's lesson, which lack the files that have come late.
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

// open fails with fs.ErrNotExist until the video is stored.
func (v video) open(ctx context.Context, a archive.Archive) (*pieces, error) {
	data, err := a.Read(ctx, v.indexName())
	if err != nil {
		return nil, err
	}
	p := &pieces{number: -1}
	if err := json.Unmarshal(data, &p.index); err != nil {
		return nil, damaged(v.indexName(), err)
	}
	p.read = func(number int64) ([]byte, error) { return a.Read(ctx, v.pieceName(p.Edition, number)) }
	return p, nil
}

// pieces is a stored video, for one goroutine.
type pieces struct {
	index
	read   func(number int64) ([]byte, error)
	number int64
	data   []byte // of that piece
}

func (p *pieces) ReadAt(into []byte, offset int64) (n int, err error) {
	for n < len(into) {
		at := offset + int64(n)
		if at/pieceBytes != p.number {
			if p.data, err = p.read(at / pieceBytes); err != nil {
				p.number = -1
				return n, err
			}
			p.number = at / pieceBytes
		}
		if at%pieceBytes >= int64(len(p.data)) {
			return n, fs.ErrInvalid
		}
		n += copy(into[n:], p.data[at%pieceBytes:])
	}
	return n, nil
}

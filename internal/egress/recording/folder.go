package recording

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

const sessionTimeLayout = "20060102T150405.000Z"

// takeID names a take by its start. That is zero for what was recorded before cluster version 3.
type takeID struct {
	room string
	take int64
}

// folder is a session's. Its name is TIME-RANDOM, and then .LESSON-TAKE-CREATED if it has a take, so no lost file can part it from those.
type folder struct {
	takeID
	name  string
	began int64
	// created is when its room was. It is zero where take is.
	created int64
	// lesson is that one's start. Version 0.6 left it out.
	lesson int64
}

func recordingsFolder(room string) string { return archive.RoomFolder(room) + "recordings/" }

func newFolder(id takeID, lesson, created int64, began time.Time) folder {
	name := recordingsFolder(id.room) + began.UTC().Format(sessionTimeLayout) + "-" + rand.Text()[:8]
	if id.take != 0 {
		name += fmt.Sprintf(".%d-%d-%d", lesson, id.take, max(0, created))
	}
	f, _ := folderOf(name + "/")
	return f
}

// folderOf takes the name of a session's folder, or of a file in it.
func folderOf(name string) (f folder, ok bool) {
	f.room = archive.RoomOf(name)
	within, isRecording := strings.CutPrefix(name, recordingsFolder(f.room))
	session, _, isFolder := strings.Cut(within, "/")
	parts := strings.Split(session, "-")
	began, err := time.Parse(sessionTimeLayout, parts[0])
	if f.name, f.began = recordingsFolder(f.room)+session+"/", began.UnixMilli(); len(parts) == 4 {
		_, _ = fmt.Sscanf(strings.TrimLeftFunc(parts[1], func(r rune) bool { return r != '.' }), ".%d", &f.lesson)
		f.take, _ = strconv.ParseInt(parts[2], 10, 64)
		f.created, _ = strconv.ParseInt(parts[3], 10, 64)
	}
	return f, isRecording && isFolder && err == nil
}

// listFolders returns a room's, the oldest first.
func listFolders(ctx context.Context, a archive.Archive, room string) (folders []folder, err error) {
	names, err := a.Folders(ctx, recordingsFolder(room))
	for _, name := range slices.Sorted(slices.Values(names)) {
		if f, ok := folderOf(name); ok {
			folders = append(folders, f)
		}
	}
	return folders, err
}

// capturedAt is the earliest time that one of the folder's files tells of. Only notes have to be read for that.
func (f folder) capturedAt(name string, read func() ([]byte, error)) (int64, error) {
	if _, segment, ok := parseSegment(f.name, name); ok {
		return segment.From, nil
	}
	var n notes
	if data, err := read(); err != nil || json.Unmarshal(data, &n) != nil {
		return f.began, err
	}
	at := int64(math.MaxInt64)
	for _, s := range n.States {
		at = min(at, s.At)
	}
	for _, c := range slices.Concat(n.Corrections, n.Provisional) {
		at = min(at, c.Until)
	}
	for _, l := range n.LostScreens {
		at = min(at, l.At)
	}
	return at, nil
}

func erasedAt(ctx context.Context, a archive.Archive, room string) (int64, error) {
	at, err := archive.ErasedAt(ctx, a, room)
	return max(0, at.UnixMilli()), err
}

// survivors removes what a recorder wrote after an erasure and died before checking. It returns the segments that stay.
func (f folder) survivors(ctx context.Context, a archive.Archive, erased int64) (segments []Segment, err error) {
	files, err := a.Files(ctx, f.name)
	if err != nil {
		return nil, err
	}
	var others []archive.File
	for _, file := range files {
		if _, segment, ok := parseSegment(f.name, file.Name); ok && segment.From >= erased {
			segments = append(segments, segment)
		} else if f.began < erased {
			others = append(others, file)
		}
	}
	for _, file := range others {
		captured, err := f.capturedAt(file.Name, func() ([]byte, error) { return a.Read(ctx, file.Name) })
		if errors.Is(err, fs.ErrPermission) { // a session repeats its roster for longer than this after an erasure
			captured, err = file.Made.Add(-staleAfter).UnixMilli(), nil
		}
		if err == nil && (captured < erased || len(segments) == 0) { // notes alone would still name who was there
			err = archive.Void(ctx, a, file.Name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return segments, nil
}

// closing is the note of a take that has ended. No session can say how long it went on after their recorders had died.
type closing struct {
	Span
	// Segments counts those that the archive then had.
	Segments int `json:"segments"`
	// After is the end of the take before, which may have left no file.
	After int64 `json:"after_ms,omitempty"`
}

func (id takeID) closingName() string {
	return fmt.Sprintf("%stakes/%d.json", archive.RoomFolder(id.room), id.take)
}

func (id takeID) readClosing(ctx context.Context, a archive.Archive) (c closing, err error) {
	data, err := a.Read(ctx, id.closingName())
	if err != nil {
		return c, err
	}
	if err := json.Unmarshal(data, &c); err != nil {
		return c, damaged(id.closingName(), err)
	}
	return c, nil
}

// eraseClosing removes a note that was on its way when its room was erased, or that these keys may not read.
func (id takeID) eraseClosing(ctx context.Context, a archive.Archive, erased int64) error {
	note, err := id.readClosing(ctx, a)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil && note.From < erased || errors.Is(err, fs.ErrPermission) {
		err = archive.Void(ctx, a, id.closingName())
	}
	return err
}

package recording

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const sessionTimeLayout = "20060102T150405.000Z"

// takeID names a take by its start. That is zero for what was recorded before cluster version 3.
type takeID struct {
	room string
	take int64
}

// folder is a session's. Its name is TIME-RANDOM.LESSON.ERASURE, and then -TAKE-CREATED if it has a take, so no lost file can part it from those.
type folder struct {
	takeID
	name  string
	began int64
	// created is when its room was. It is zero where take is.
	created int64
	// These are as in room.Stamp. Version 0.6 left them out.
	lesson  int64
	erasure room.JobNumber
}

func recordingsFolder(room string) string { return archive.RoomFolder(room) + "recordings/" }

func newFolder(id takeID, lesson, created int64, erasure room.JobNumber, began time.Time) folder {
	began = time.UnixMilli(max(began.UnixMilli(), lesson)) // by any clock, so that findLesson need list no earlier one
	name := recordingsFolder(id.room) + began.UTC().Format(sessionTimeLayout) + "-" + rand.Text()[:8] + fmt.Sprintf(".%d.%d", lesson, erasure)
	if id.take != 0 {
		name += fmt.Sprintf("-%d-%d", id.take, max(0, created))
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
		f.take, _ = strconv.ParseInt(parts[2], 10, 64)
		f.created, _ = strconv.ParseInt(parts[3], 10, 64)
	}
	if len(parts) > 1 {
		_, numbers, _ := strings.Cut(parts[1], ".")
		_, _ = fmt.Sscanf(numbers, "%d.%d", &f.lesson, &f.erasure) // or else it has none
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

package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A place keeps its own progress as empty files, each named by a number. The highest counts.

// seenMark comes before the number of the last job that was tried, while an earlier one has failed.
const seenMark = "seen-"

// cursorFolder is no room's, since no escaped name begins with a dot.
func (n NoteFolder) cursorFolder() string { return string(n) + ".applied/" }

func cursorIn(file File) (cursor room.JobNumber, isApplied bool) {
	text, isSeen := strings.CutPrefix(path.Base(file.Name), seenMark)
	number, _ := strconv.ParseInt(text, 10, 64)
	return min(room.JobNumber(number), room.MaxJobNumber), !isSeen
}

func (n NoteFolder) cursors(ctx context.Context, a Archive) (applied, seen room.JobNumber, err error) {
	files, err := a.Files(ctx, n.cursorFolder())
	for _, file := range files {
		cursor, isApplied := cursorIn(file)
		if seen = max(seen, cursor); isApplied {
			applied = max(applied, cursor)
		}
	}
	return applied, seen, err
}

func (n NoteFolder) cursor(ctx context.Context, a Archive) (room.JobNumber, error) {
	applied, _, err := n.cursors(ctx, a)
	return applied, err
}

// SetCursor notes in a place that it owes no job up to a number.
func (n NoteFolder) SetCursor(ctx context.Context, a Archive, cursor room.JobNumber) error {
	return n.raise(ctx, a, "", cursor)
}

// raise leaves the removal of the lower ones to a repeat, so that no job waits for that.
func (n NoteFolder) raise(ctx context.Context, a Archive, mark string, to room.JobNumber) error {
	files, err := a.Files(ctx, n.cursorFolder())
	if err != nil || !slices.ContainsFunc(files, func(f File) bool {
		cursor, isApplied := cursorIn(f)
		return cursor >= to && (isApplied || mark == seenMark)
	}) {
		return cmp.Or(err, Ensure(ctx, a, fmt.Sprint(n.cursorFolder(), mark, to), nil))
	}
	for _, file := range files {
		if cursor, isApplied := cursorIn(file); cursor < to && (!isApplied || mark != seenMark) {
			_ = a.Withdraw(ctx, file.Name)
		}
	}
	return nil
}

package archive

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Registry is the cluster's list of holders. store.Store documents its methods, and a recorder reaches them through the API.
type Registry interface {
	Work(ctx context.Context, h room.Holder) (room.Work, error)
	Confirm(ctx context.Context, id string, p room.Progress) error
}

// Holding applies the cluster's jobs to one disk or archive. Any number of processes may do so for the same one.
type Holding struct {
	Registry Registry
	// Holder has the cursor at which to register, if there is no Place.
	Holder room.Holder
	// Place, unless nil, keeps a cursor of its own among its Notes. That shows when it has been put back to an earlier state.
	Place Archive
	Notes NoteFolder
	// Apply is given Place, and must be safe to repeat.
	Apply func(context.Context, Archive, room.Job) error
	// Behind, unless nil, stands in for the jobs up to a number, which are no longer kept.
	Behind func(context.Context, room.JobNumber) error
}

// At returns the holding of the place that an archive's calls now reach.
func (h Holding) At(ctx context.Context, a Archive) (Holding, error) {
	place, err := Locate(ctx, a)
	h.Place, h.Holder.ID, h.Holder.Place = place.Archive, h.Holder.Kind.HolderID(place.ID), PlaceOf(place.Location)
	return h, err
}

// Register returns the holder's work, once the cluster lists it with no higher cursor than its own.
func (h Holding) Register(ctx context.Context) (work room.Work, err error) {
	for {
		if h.Place != nil {
			if h.Holder.Cursor, err = h.Notes.cursor(ctx, h.Place); err != nil {
				return work, err
			}
		}
		before := work
		if work, err = h.Registry.Work(ctx, h.Holder); err != nil || h.Place == nil || work.Cursor <= h.Holder.Cursor {
			return work, err
		}
		if work.Revision == before.Revision { // or else another process may just have moved both
			if err := h.Registry.Confirm(ctx, h.Holder.ID, room.Progress{Revision: work.Revision, Cursor: h.Holder.Cursor}); err != nil {
				return work, err
			}
		}
	}
}

// CatchUp applies all that is pending, and returns the counter that it has seen. A job that fails holds back the cursor, but no later job.
func (h Holding) CatchUp(ctx context.Context) (room.JobNumber, error) {
	for {
		work, err := h.Register(ctx)
		if err != nil {
			return 0, err
		}
		progress, failure := h.apply(ctx, work)
		if progress.Cursor != work.Cursor || progress.Failure != work.Failure {
			err = h.Registry.Confirm(ctx, h.Holder.ID, progress)
		}
		if err = cmp.Or(failure, err); err != nil || progress.Cursor == work.Cursor {
			return work.Counter.Last, err
		}
	}
}

func (h Holding) apply(ctx context.Context, work room.Work) (progress room.Progress, failure error) {
	cursor := max(work.Cursor, work.Counter.Dropped)
	if cursor > work.Cursor && h.Behind != nil {
		if failure = h.Behind(ctx, cursor); failure != nil {
			cursor = work.Cursor
		}
	}
	for _, j := range work.Jobs {
		if (room.Holder{Kind: h.Holder.Kind}).Owes(j) {
			failure = cmp.Or(failure, h.Apply(ctx, h.Place, j))
		}
		if failure == nil {
			cursor = max(cursor, j.Number)
		}
	}
	own := cursor
	if failure == nil && !work.More {
		own = max(own, work.Counter.Last) // which files may carry, so a later store must count on from there
	}
	if h.Place != nil && own > 0 {
		if err := h.Notes.SetCursor(ctx, h.Place, own); err != nil {
			cursor, failure = work.Cursor, cmp.Or(failure, err)
		}
	}
	progress = room.Progress{Revision: work.Revision, Cursor: cursor}
	if failure != nil && len(work.Jobs) > 0 {
		text := failure.Error()
		progress.Failure = strings.ToValidUTF8(text[:min(len(text), room.MaxFailure)], "")
	}
	return progress, failure
}

// cursors is no room's folder, since no escaped name begins with a dot.
func (n NoteFolder) cursors() string { return string(n) + ".applied/" }

func (n NoteFolder) cursor(ctx context.Context, a Archive) (cursor room.JobNumber, err error) {
	files, err := a.Files(ctx, n.cursors())
	for _, file := range files {
		cursor = max(cursor, cursorIn(file))
	}
	return cursor, err
}

func cursorIn(file File) room.JobNumber {
	number, _ := strconv.ParseInt(path.Base(file.Name), 10, 64)
	return min(room.JobNumber(number), room.MaxJobNumber)
}

// SetCursor notes in a place that it owes no job up to a number. A repeat removes the lower ones, so that no job waits for that.
func (n NoteFolder) SetCursor(ctx context.Context, a Archive, cursor room.JobNumber) error {
	files, err := a.Files(ctx, n.cursors())
	if err != nil || !slices.ContainsFunc(files, func(f File) bool { return cursorIn(f) >= cursor }) {
		return cmp.Or(err, Ensure(ctx, a, fmt.Sprint(n.cursors(), cursor), nil))
	}
	for _, file := range files {
		if cursorIn(file) < cursor {
			_ = a.Withdraw(ctx, file.Name) // the highest counts
		}
	}
	return nil
}

// Chore repeats a holder's round, and can be woken for a new job.
type Chore chan struct{}

// NewChore returns one that is not yet running.
func NewChore() Chore { return make(Chore, 1) }

// Wake has it begin a round soon. It never waits.
func (c Chore) Wake() {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run does a round at once, and then after each pause, until ctx ends. After failures it waits from a second up to a minute.
func (c Chore) Run(ctx context.Context, every time.Duration, round func(context.Context) error) {
	const roundWithin = 10 * time.Minute
	for backoff := time.Duration(0); ctx.Err() == nil; {
		within, cancel := context.WithTimeout(ctx, roundWithin)
		pause, err := every, round(within)
		if cancel(); err == nil {
			backoff = 0
		} else {
			backoff = min(backoff+time.Second, time.Minute)
			pause = backoff
		}
		select {
		case <-ctx.Done():
		case <-c:
		case <-time.After(pause):
		}
	}
}

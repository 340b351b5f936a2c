package archive

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Registry is the cluster's list of holders. store.Store documents its methods, and a recorder reaches them through the API.
type Registry interface {
	Work(ctx context.Context, h room.Holder) (room.Work, error)
	Confirm(ctx context.Context, id string, p room.Progress) error
	RecallSpools(ctx context.Context, markers []room.SpoolMarker) (spent []room.SpoolMarker, err error)
}

// Holding applies the cluster's jobs to one disk or archive. Any number of processes may do so for the same one.
type Holding struct {
	Registry Registry
	// Holder has the cursor at which to register, if there is no Place.
	Holder room.Holder
	// Generation is a disk's. Every call fails with room.ErrClone once the store's has passed it.
	Generation *Generation
	// Place, unless nil, keeps a cursor of its own among its Notes. That shows when it has been put back to an earlier state.
	Place Archive
	Notes NoteFolder
	// Apply is given Place, and must be safe to repeat.
	Apply func(context.Context, Archive, room.Job) error
	// Behind, unless nil, stands in for the jobs up to a number, which are no longer kept, and which Place has not applied.
	Behind func(context.Context, room.JobNumber) error
}

// At returns the holding of the place that an archive's calls now reach.
func (h Holding) At(ctx context.Context, a Archive) (Holding, error) {
	place, err := Locate(ctx, a)
	h.Place, h.Holder.ID, h.Holder.Place = place.Archive, h.Holder.Kind.HolderID(place.ID), PlaceOf(place.Location)
	return h, err
}

// Register returns the holder's work, once the cluster lists it with no more progress than its own.
func (h Holding) Register(ctx context.Context) (room.Work, error) {
	work, _, err := h.register(ctx)
	return work, err
}

// register also returns the place's own cursor.
func (h Holding) register(ctx context.Context) (work room.Work, own room.JobNumber, err error) {
	for {
		var seen room.JobNumber
		if h.Place != nil {
			if h.Holder.Cursor, seen, err = h.Notes.cursors(ctx, h.Place); err != nil {
				return work, 0, err
			}
		}
		before, own := work, h.Holder.Cursor
		h.Holder.Generation = h.Generation.Count()
		if work, err = h.Registry.Work(ctx, h.Holder); err == nil && h.Generation != nil && work.Generation > h.Holder.Generation {
			if work.Generation > h.Generation.Count() {
				return room.Work{}, own, room.ErrClone
			}
			continue // this process has just advanced it
		}
		if err != nil || h.Place == nil || work.Cursor <= own && work.Progress().LastSeen() <= seen {
			return work, own, err
		}
		if work.Revision == before.Revision { // or else another process may just have moved both
			if err := h.Registry.Confirm(ctx, h.Holder.ID, room.Progress{Revision: work.Revision, Cursor: min(own, work.Cursor)}); err != nil {
				return work, own, err
			}
		}
	}
}

// Reopen has the holder owe some jobs again, since a file that they take has come after it may have applied them.
// A job that the store no longer has never shows as owed, so the tries are counted.
func (h Holding) Reopen(ctx context.Context, jobs room.Jobs) error {
	const tries = 5
	for try := range tries {
		work, err := h.Register(ctx)
		p := work.Progress()
		isApplied := func(j room.Job) bool { return !h.Holder.With(p).Owes(j) }
		if err != nil || try > 0 && !slices.ContainsFunc(jobs, isApplied) { // the first write voids any round that is under way
			return err
		}
		for _, j := range jobs {
			p.Inherit(room.Progress{Seen: p.LastSeen(), Failed: room.JobRanges{{j.Number, j.Number}}})
		}
		if err := h.Registry.Confirm(ctx, h.Holder.ID, p); err != nil {
			return err
		}
	}
	return nil
}

const (
	// confirmEvery, a holder says what it has applied, and looks for new jobs. Those come before the ones that have failed.
	confirmEvery = 2 * time.Second
	// mostRetries that fail again end a round.
	mostRetries = 500
)

// round is one call of CatchUp.
type round struct {
	Holding
	failed  map[room.JobNumber]bool
	retries int // that failed
	failure error
	// recalled is the counter when the archive's spools last were.
	recalled room.JobNumber
}

// CatchUp applies all that is pending, and returns the counter that it has seen. A job that fails holds up no other.
func (h Holding) CatchUp(ctx context.Context) (room.JobNumber, error) {
	r := round{Holding: h, failed: map[room.JobNumber]bool{}}
	for {
		work, own, err := h.register(ctx)
		if err == nil && h.Behind != nil && own < work.Counter.Dropped { // the store's cursor may only have been set back
			err = h.Behind(ctx, work.Counter.Dropped)
		}
		if err != nil {
			return 0, cmp.Or(r.failure, err)
		}
		progress, tried := r.apply(ctx, work)
		if err = h.note(ctx, work, progress); err != nil {
			progress = work.Progress()
			if progress.Failure = ""; tried {
				progress.Failure = failureOf(cmp.Or(r.failure, err))
			}
		}
		if work.Owed == nil {
			progress.Seen, progress.Failed = 0, nil
		}
		before := work.Progress()
		moved := progress.Cursor != work.Cursor || progress.Seen != before.Seen || !slices.Equal(progress.Failed, before.Failed)
		if moved || progress.Turn != before.Turn || progress.Failure != work.Failure {
			err = cmp.Or(err, h.Registry.Confirm(ctx, h.Holder.ID, progress))
		}
		if err != nil || !moved && (!tried || work.Owed == nil) {
			return work.Counter.Last, cmp.Or(r.failure, err)
		}
	}
}

// apply reports whether it has tried any job.
func (r *round) apply(ctx context.Context, work room.Work) (p room.Progress, tried bool) {
	p, next, began := work.Progress(), work.Next(), time.Now()
	isOver := func() bool { return tried && time.Since(began) > confirmEvery || ctx.Err() != nil }
	try := func(j room.Job) (err error) {
		if (room.Holder{Kind: r.Holder.Kind}).Owes(j) {
			err = cmp.Or(r.Apply(ctx, r.Place, j), r.recall(ctx, work.Counter.Last, j))
		}
		tried, r.failed[j.Number], r.failure = true, err != nil, cmp.Or(r.failure, err)
		return err
	}
	for _, j := range next.Unseen.Jobs {
		if isOver() && (work.Owed != nil || len(p.Failed) == 0) {
			return p, tried
		} else if err := try(j); err == nil {
			p.Pass(j.Number)
		} else if p.Fail(j.Number); p.Failure == "" || work.Owed == nil && p.Cursor == j.Number-1 {
			p.Failure = failureOf(err)
		}
	}
	if next.Unseen.More {
		return p, tried
	}
	p.Pass(work.Counter.Dropped)
	for _, retry := range next.Retries {
		if r.retries >= mostRetries || isOver() {
			break
		} else if r.failed[retry.Job.Number] {
			continue
		}
		p.Turn = retry.Job.Number
		if err := try(retry.Job); err == nil {
			p.Mend(retry.Around)
		} else if r.retries++; p.Failure == "" || retry.Around[0] <= p.Cursor+1 {
			p.Failure = failureOf(err)
		}
	}
	return p, tried
}

// recall has an archive look for lost spools once for all the jobs that it knows of.
func (r *round) recall(ctx context.Context, counter room.JobNumber, j room.Job) (err error) {
	if r.Holder.Kind == r.Holder.Kind.Archive() && !j.Reports && r.recalled < j.Number {
		if err = r.RecallSpools(ctx); err == nil {
			r.recalled = counter
		}
	}
	return err
}

func failureOf(err error) string {
	text := err.Error()
	return strings.ToValidUTF8(text[:min(len(text), room.MaxFailure)], "")
}

// note keeps the progress in the place, before the store learns of it.
func (h Holding) note(ctx context.Context, work room.Work, p room.Progress) (err error) {
	if h.Place == nil {
		return nil
	}
	own := p.Cursor
	if unseen := work.Next().Unseen; len(p.Failed) > 0 {
		err = h.Notes.raise(ctx, h.Place, seenMark, p.Seen)
	} else if !unseen.More && own >= unseen.Jobs.Last() {
		own = max(own, work.Counter.Last) // which files may carry, so a later store must count on from there
	}
	if own == 0 {
		return err
	}
	return cmp.Or(err, h.Notes.SetCursor(ctx, h.Place, own))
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

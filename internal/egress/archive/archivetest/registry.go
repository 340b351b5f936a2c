package archivetest

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Registry stands in for the store's jobs and holders, in virtual time. The zero value is ready. store.Store documents its methods.
type Registry struct {
	// Down makes a holder's calls fail.
	Down atomic.Bool

	mu        sync.Mutex
	counter   room.JobCounter
	draftKey  string
	jobs      room.Jobs
	holders   map[string]*record
	forgotten map[string]room.Millis
	revisions int64
	page      int
	dated     []room.Erasure
}

type record struct {
	room.Holder
	revision int64
}

func (r *Registry) call(do func()) error {
	if r.Down.Load() {
		return errors.New("the store is down")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
	return nil
}

func (r *Registry) write(h *record, next room.Holder) {
	r.revisions++
	h.Holder, h.revision = next, r.revisions
}

// Add numbers a job by a clock, and stores it.
func (r *Registry) Add(j room.Job, now time.Time) room.Job {
	_ = r.call(func() {
		r.counter.Last = max(r.counter.Last+1, room.JobNumber(now.UnixMilli()))
		j.Number, r.draftKey = r.counter.Last, ""
		r.jobs = append(r.jobs, j)
	})
	return j
}

// Restore adds a job that has its number, and some dated erasures.
func (r *Registry) Restore(jobs room.Jobs, dated ...room.Erasure) {
	_ = r.call(func() {
		r.dated = append(r.dated, dated...)
		r.restore(jobs)
	})
}

func (r *Registry) restore(jobs room.Jobs) {
	r.jobs = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(jobs, r.jobs)), func(a, b room.Job) int { return cmp.Compare(a.Number, b.Number) }))
	for _, h := range r.holders {
		if len(jobs) > 0 {
			r.write(h, h.SetBack(jobs[0].Number-1))
		}
	}
}

// Jobs returns those that are kept.
func (r *Registry) Jobs() (jobs room.Jobs) {
	_ = r.call(func() { jobs = slices.Clone(r.jobs) })
	return jobs
}

// DropJobs forgets them all.
func (r *Registry) DropJobs() {
	_ = r.call(func() { r.counter.Dropped, r.jobs = r.jobs.Last(), nil })
}

// Waiting returns the holders that owe a job.
func (r *Registry) Waiting(j room.Job) (holders []room.Holder) {
	_ = r.call(func() {
		for _, id := range slices.Sorted(maps.Keys(r.holders)) {
			if r.holders[id].Owes(j) {
				holders = append(holders, r.holders[id].Holder)
			}
		}
	})
	return holders
}

// Holders returns them all.
func (r *Registry) Holders() []room.Holder { return r.Waiting(room.Job{Number: room.MaxJobNumber}) }

// DraftKey is new after each Add.
func (r *Registry) DraftKey(context.Context) (key string, counter room.JobNumber, err error) {
	err = r.call(func() {
		r.draftKey = cmp.Or(r.draftKey, rand.Text())
		key, counter = r.draftKey, r.counter.Last
	})
	return key, counter, err
}

// RaiseCounter raises Last, and sets Since.
func (r *Registry) RaiseCounter(_ context.Context, to room.JobCounter) (counter room.JobCounter, err error) {
	err = r.call(func() {
		r.counter.Last, r.counter.Since = max(r.counter.Last, to.Last), max(r.counter.Since, to.Since)
		counter = r.counter
	})
	return counter, err
}

func (r *Registry) read(ranges room.JobRanges, limit int) (pages []room.JobPage, _ error) {
	for _, within := range ranges {
		jobs := slices.DeleteFunc(slices.Clone(r.jobs), func(j room.Job) bool { return j.Number < within[0] || j.Number > within[1] })
		pages = append(pages, room.JobPage{Jobs: jobs[:min(len(jobs), limit)], More: len(jobs) > limit})
	}
	return pages, nil
}

// SetPage bounds the jobs of one answer, unless it is given zero.
func (r *Registry) SetPage(jobs int) { _ = r.call(func() { r.page = jobs }) }

func (r *Registry) pageSize() int { return cmp.Or(r.page, math.MaxInt) }

func (r *Registry) after(cursor room.JobNumber) room.Work {
	pages, _ := r.read(room.JobRanges{{cursor + 1, room.MaxJobNumber}}, r.pageSize())
	return room.Work{Cursor: cursor, Counter: r.counter, Jobs: pages[0].Jobs, More: pages[0].More}
}

// JobsAfter returns a page.
func (r *Registry) JobsAfter(_ context.Context, cursor room.JobNumber) (work room.Work, err error) {
	err = r.call(func() { work = r.after(cursor) })
	return work, err
}

// Work implements archive.Registry.
func (r *Registry) Work(_ context.Context, h room.Holder) (work room.Work, err error) {
	err = r.call(func() {
		if r.counter.Last = max(r.counter.Last, h.Cursor); r.holders == nil {
			r.holders, r.forgotten = map[string]*record{}, map[string]room.Millis{}
		}
		if r.holders[h.ID] == nil {
			r.holders[h.ID] = &record{}
			r.write(r.holders[h.ID], h)
		}
		known := r.holders[h.ID]
		if work.Generation = known.Generation; known.HasPassed(h.Generation) {
			return
		} else if h.Spooled != known.Spooled || h.Generation > known.Generation {
			h.Generation = max(h.Generation, known.Generation)
			r.write(known, h.With(known.Progress()))
		}
		work = r.after(known.Cursor)
		work.Revision, work.Failure, work.Generation = known.revision, known.Failure, known.Generation
		work.Owed, _ = known.Progress().Owed(room.JobPage{Jobs: work.Jobs, More: work.More}, r.pageSize(), r.read)
	})
	return work, err
}

// Confirm implements archive.Registry.
func (r *Registry) Confirm(_ context.Context, id string, p room.Progress) error {
	return r.call(func() {
		if h := r.holders[id]; h != nil && h.revision == p.Revision {
			r.write(h, h.With(p))
		}
	})
}

// ForgetHolder passes over one that is not listed.
func (r *Registry) ForgetHolder(ctx context.Context, id, heir string) error {
	return r.ForgetDisk(ctx, id, heir, 0)
}

// RecallSpools implements archive.Registry.
func (r *Registry) RecallSpools(_ context.Context, markers []room.SpoolMarker) (spent []room.SpoolMarker, err error) {
	err = r.call(func() {
		for _, m := range markers {
			if r.holders[m.ID] == nil && r.forgotten[m.ID] >= m.Generation {
				spent = append(spent, m)
			} else if r.holders[m.ID] == nil {
				r.holders[m.ID] = &record{}
				r.write(r.holders[m.ID], m.Holder())
			}
		}
	})
	return spent, err
}

// ForgetDisk passes over one that is not listed.
func (r *Registry) ForgetDisk(_ context.Context, id, heir string, generation room.Millis) error {
	var refusal error
	err := r.call(func() {
		gone := r.holders[id]
		if gone != nil && gone.HasPassed(generation) {
			refusal = room.ErrClone
			return
		} else if gone != nil {
			r.forgotten[id] = max(gone.Generation, room.MillisOf(time.Now()))
		}
		delete(r.holders, id)
		for _, h := range r.holders {
			if gone != nil && r.jobs.Last() > gone.Cursor && h.Inherits(gone.Holder, heir) {
				r.write(h, h.Owing(gone.Progress()))
			}
		}
	})
	return cmp.Or(err, refusal)
}

// EachErasure visits the dated ones.
func (r *Registry) EachErasure(_ context.Context, visit func(room.Erasure) error) error {
	var all []room.Erasure
	err := r.call(func() { all = slices.Clone(r.dated) })
	for _, e := range all {
		err = errors.Join(err, visit(e))
	}
	return err
}

// DropErasures forgets the dated ones before a time.
func (r *Registry) DropErasures(_ context.Context, before time.Time) error {
	return r.call(func() { r.dated = slices.DeleteFunc(r.dated, func(e room.Erasure) bool { return e.At.Before(before) }) })
}

// OtherPlaces knows of no move, and answers while the registry is down.
func (r *Registry) OtherPlaces(_ context.Context, kind room.HolderKind, places []string) (others []string, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, h := range r.holders {
		if h.Kind == kind && !(room.ArchiveName{Copied: places}).HasCopied(h.Holder) {
			others = append(others, h.Place)
		}
	}
	return others, nil
}

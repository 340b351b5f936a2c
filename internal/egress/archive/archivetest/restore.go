package archivetest

import (
	"maps"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// Backup is a Registry's.
type Backup struct {
	counter    room.JobCounter
	jobs       room.Jobs
	holders    []room.Holder
	isRestored bool
}

// Backup returns the present state.
func (r *Registry) Backup() (b *Backup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b = &Backup{counter: r.counter, jobs: slices.Clone(r.jobs)}
	for _, h := range r.holders {
		b.holders = append(b.holders, h.Plain())
	}
	return b
}

// Rebuild begins a new store, to which a backup is new.
func (r *Registry) Rebuild(b *Backup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counter, r.draftKey, r.jobs, r.holders, b.isRestored = room.JobCounter{}, "", nil, map[string]*record{}, false
	r.forgotten = map[string]room.Millis{}
}

// RestoreBackup does what the API does with another store's.
func (r *Registry) RestoreBackup(b *Backup) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counter.Last, r.counter.Dropped = max(r.counter.Last, b.counter.Last), max(r.counter.Dropped, b.counter.Dropped)
	holders := b.holders
	if !b.isRestored {
		holders, b.isRestored = append(slices.Clone(holders), room.UnknownHolders), true
	}
	for _, h := range holders {
		if known := r.holders[h.ID]; known != nil {
			h = h.With(known.Progress()).SetBack(h.Cursor)
		}
		r.holders[h.ID] = &record{}
		r.write(r.holders[h.ID], h)
	}
	r.restore(b.jobs)
}

// KeepJobs forgets those that every holder has passed, but for the last few.
func (r *Registry) KeepJobs(keep int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	passed := slices.Clone(r.jobs)
	for _, h := range r.holders {
		passed = slices.DeleteFunc(passed, func(j room.Job) bool { return j.Number > h.Cursor })
	}
	if dropped := len(passed) - keep; dropped > 0 {
		r.counter.Dropped, r.jobs = max(r.counter.Dropped, passed[dropped-1].Number), r.jobs[dropped:]
	}
}

// Snapshot returns a function that puts the store back to the present, with no sign of that.
func (r *Registry) Snapshot() (putBack func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	counter, jobs, holders, forgotten := r.counter, slices.Clone(r.jobs), map[string]*record{}, map[string]room.Millis{}
	maps.Copy(forgotten, r.forgotten)
	for id, h := range r.holders {
		holders[id] = new(*h)
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.counter, r.jobs, r.holders, r.forgotten = counter, jobs, holders, forgotten
	}
}

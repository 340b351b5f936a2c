package archivetest

import (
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

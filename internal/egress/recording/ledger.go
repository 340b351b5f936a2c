package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// staleAfter without an answer from the archive, a take may have been announced.
	staleAfter = 2*flushEvery + time.Second
	// uncheckedFor is how long files may wait for their check before they count as unstored.
	uncheckedFor = 30 * time.Second
	// reviewers get through 200 lessons in a second, at a bucket's 300 ms.
	reviewers = 64
)

// ledger is the archive as a recorder's spool sees it. Whichever way a file comes, its take is marked before it is written,
// and its room is checked for an erasure afterwards. A folder is held until all of its files are through both.
type ledger struct {
	archive.Archive
	marking singleflight.Group

	mu      sync.Mutex
	entries map[folder]*entry
	counter room.JobNumber // the highest that this recorder has heard of
	pending room.Jobs      // of which the archive may have no note yet
}

type entry struct {
	// Files may still come, from a session or from the spool.
	live, spooled bool
	marked        bool
	// unchecked has each file that may have been written since the last look for an erasure. Of notes it has the data, which may have to be written anew.
	unchecked            map[string][]byte
	writing              map[*room.Jobs]bool // what each write under way knew
	checkedAt, changedAt time.Time
	reviewed             bool
	jobs                 room.Jobs // that void the folder
	dated, cleared       int64     // as in datedAt and clearedUntil
}

func newLedger(a archive.Archive) *ledger { return &ledger{Archive: a, entries: map[folder]*entry{}} }

// edit begins to hold the folder, if need be.
func (l *ledger) edit(f folder, change func(*entry)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(l.entryOf(f))
}

func (l *ledger) entryOf(f folder) *entry {
	if l.entries[f] == nil {
		l.entries[f] = &entry{unchecked: map[string][]byte{}, writing: map[*room.Jobs]bool{}, checkedAt: time.Now(), jobs: l.pending.Voiding(f.stamp())}
	}
	return l.entries[f]
}

// begin returns a new folder, which is live until end. No job that the ledger knows voids it.
func (l *ledger) begin(id takeID, lesson, created int64) folder {
	l.mu.Lock()
	defer l.mu.Unlock()
	began := time.Now().UnixMilli()
	for f, e := range l.entries {
		if f.room == id.room && f.lesson == lesson {
			began = max(began, e.cleared) // whose clock may be ahead of this one
		}
	}
	f := newFolder(id, lesson, created, l.counter, time.UnixMilli(began))
	l.entryOf(f).live = true
	return f
}

func (l *ledger) end(f folder) {
	l.edit(f, func(e *entry) { e.live, e.changedAt = false, time.Now() })
}

func (e *entry) stale() bool { return time.Since(e.checkedAt) > staleAfter }

// raise reports whether the number is news.
func (l *ledger) raise(number room.JobNumber) (rose bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rose, l.counter = number > l.counter, max(l.counter, number)
	return rose
}

func (l *ledger) lastJob() room.JobNumber {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counter
}

func merged(known, more room.Jobs) room.Jobs {
	return slices.Concat(known, slices.DeleteFunc(more, func(j room.Job) bool { return has(known, j) }))
}

func has(jobs room.Jobs, j room.Job) bool {
	return slices.ContainsFunc(jobs, func(other room.Job) bool { return other.Number == j.Number })
}

// learn has every later write obey a job.
func (l *ledger) learn(j room.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending, l.counter = merged(l.pending, room.Jobs{j}), max(l.counter, j.Number)
	for f, e := range l.entries {
		if j.Voids(f.stamp()) {
			e.jobs = merged(e.jobs, room.Jobs{j})
		}
	}
}

// applied says that the archive has the job's note, and this recorder nothing that it voids.
func (l *ledger) applied(j room.Job) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = slices.DeleteFunc(l.pending, func(other room.Job) bool { return other.Number == j.Number })
}

func (l *ledger) voiding(f folder) (jobs room.Jobs) {
	l.edit(f, func(e *entry) { jobs = e.jobs })
	return jobs
}

// voidedBy lists some of the folders that a job voids.
func (l *ledger) voidedBy(j room.Job, which func(*entry) bool) (folders []folder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for f, e := range l.entries {
		if j.Voids(f.stamp()) && which(e) {
			folders = append(folders, f)
		}
	}
	return folders
}

func (e *entry) writesWithout(j room.Job) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(e.writing)), func(knew *room.Jobs) bool { return !has(*knew, j) })
}

// Create writes what the known erasures leave of a file.
func (l *ledger) Create(ctx context.Context, name string, data []byte) error {
	f, ok := folderOf(name)
	if !ok {
		return l.Archive.Create(ctx, name, data)
	}
	if err := l.prepare(ctx, f); err != nil {
		return err
	}
	return l.write(ctx, f, name, data)
}

func (l *ledger) write(ctx context.Context, f folder, name string, data []byte) (err error) {
	var jobs room.Jobs
	var dated int64
	l.edit(f, func(e *entry) { jobs, dated, e.writing[&jobs] = e.jobs, e.dated, true })
	defer l.edit(f, func(e *entry) { delete(e.writing, &jobs) })
	left, data := f.afterAll(name, data, jobs, dated)
	if left != "" {
		if err = archive.Ensure(ctx, l.Archive, left, data); !strings.HasSuffix(left, ".json") {
			data = nil
		}
		l.edit(f, func(e *entry) { e.unchecked[left], e.marked = data, e.marked && err == nil })
	}
	if left != name && err == nil {
		err = archive.Void(ctx, l, name) // an earlier try may have written it
	}
	return err
}

// prepare makes one mark for all the files that wait for it.
func (l *ledger) prepare(ctx context.Context, f folder) error {
	_, err, _ := l.marking.Do(f.name, func() (any, error) { return nil, l.mark(ctx, f) })
	return err
}

// mark is repeated after any trouble, in which another recorder may have taken this one for dead and settled the mark.
func (l *ledger) mark(ctx context.Context, f folder) error {
	var marked, informed bool
	if l.edit(f, func(e *entry) { marked, informed = e.marked && !e.stale(), e.live || e.reviewed }); marked {
		return nil
	}
	if err := l.review(ctx, f); err != nil && !informed { // a spool that was away may have missed any job
		return err
	}
	err := leaveMark(ctx, l.Archive, f)
	l.edit(f, func(e *entry) { e.marked = err == nil })
	return err
}

// review looks for an erasure, and applies it to the files that were written meanwhile.
func (l *ledger) review(ctx context.Context, f folder) error {
	var written map[string][]byte
	l.edit(f, func(e *entry) { written = maps.Clone(e.unchecked) })
	notes, err := archive.RecordingNotes.Read(ctx, l.Archive, f.room)
	if err != nil {
		return err
	}
	var jobs room.Jobs
	l.edit(f, func(e *entry) {
		e.marked, e.checkedAt, e.reviewed = e.marked && !e.stale(), time.Now(), true
		e.jobs, e.dated, l.counter = merged(e.jobs, f.voiding(notes)), f.datedAt(notes.DatedThen), max(l.counter, notes.Jobs.Last())
		jobs, e.cleared = e.jobs, f.clearedUntil(notes)
	})
	for name, data := range written {
		if left, _ := f.after(name, data, jobs); left != name {
			if err := l.write(ctx, f, name, data); err != nil {
				return err
			}
		}
		l.edit(f, func(e *entry) { delete(e.unchecked, name) })
	}
	return nil
}

func (l *ledger) reviewAll(ctx context.Context) error {
	var due []folder
	l.mu.Lock()
	for f, e := range l.entries {
		if e.live || len(e.unchecked) > 0 {
			due = append(due, f)
		}
	}
	l.mu.Unlock()
	var reviews errgroup.Group
	reviews.SetLimit(reviewers)
	for _, f := range due {
		reviews.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, uncheckedFor)
			defer cancel()
			return l.review(ctx, f)
		})
	}
	return reviews.Wait()
}

// release takes the spool's folders, as listed from a time on. It lets go of those that are complete, and returns them.
func (l *ledger) release(spooled []string, listedAt time.Time) (complete []folder) {
	waiting := map[folder]bool{}
	for _, name := range spooled {
		if f, ok := folderOf(name); ok {
			l.edit(f, func(*entry) { waiting[f] = true })
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for f, e := range l.entries {
		if e.spooled = waiting[f]; !e.spooled && !e.live && e.changedAt.Before(listedAt) && len(e.unchecked) == 0 {
			delete(l.entries, f)
			complete = append(complete, f)
		}
	}
	return complete
}

// held lists the folders' takes, in order.
func (l *ledger) held() (takes []apiclient.HeldTake) {
	live, unstored := map[takeID]bool{}, map[takeID]bool{}
	l.mu.Lock()
	for f, e := range l.entries {
		live[f.takeID] = live[f.takeID] || e.live
		unstored[f.takeID] = unstored[f.takeID] || e.spooled || len(e.unchecked) > 0 && time.Since(e.checkedAt) > uncheckedFor
	}
	l.mu.Unlock()
	for id, is := range unstored {
		takes = append(takes, apiclient.HeldTake{Room: id.room, Take: id.take, Live: live[id], Unstored: is})
	}
	slices.SortFunc(takes, func(a, b apiclient.HeldTake) int {
		return cmp.Or(cmp.Compare(a.Take, b.Take), cmp.Compare(a.Room, b.Room))
	})
	return takes
}

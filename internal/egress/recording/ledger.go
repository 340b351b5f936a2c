package recording

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

const (
	// staleAfter without an answer from the archive, a room may have been erased, or its take announced.
	staleAfter = 2*flushEvery + time.Second
	// erasingTakes is how long an erasure may go on removing files after its note, fresh ones included.
	erasingTakes = time.Minute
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
}

type entry struct {
	// Files may still come, from a session or from the spool.
	live, spooled bool
	marked        bool
	// unchecked has the capture time of each file that may have been written since the last look for an erasure.
	unchecked            map[string]int64
	checkedAt, changedAt time.Time
	erased               int64 // the room, at last
	erasureSeenAt        time.Time
}

func newLedger(a archive.Archive) *ledger { return &ledger{Archive: a, entries: map[folder]*entry{}} }

// edit begins to hold the folder, if need be.
func (l *ledger) edit(f folder, change func(*entry)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries[f] == nil {
		l.entries[f] = &entry{unchecked: map[string]int64{}, checkedAt: time.Now()}
	}
	change(l.entries[f])
}

func (l *ledger) setLive(f folder, live bool) {
	l.edit(f, func(e *entry) { e.live, e.changedAt = live, time.Now() })
}

func (e *entry) stale() bool { return time.Since(e.checkedAt) > staleAfter }

func (l *ledger) risk(f folder) (r risk) {
	l.edit(f, func(e *entry) { r = risk{e.erased, e.stale() || time.Since(e.erasureSeenAt) < erasingTakes} })
	return r
}

// Create drops a file that is known to have been erased.
func (l *ledger) Create(ctx context.Context, name string, data []byte) error {
	f, ok := folderOf(name)
	if !ok {
		return l.Archive.Create(ctx, name, data)
	}
	if err := l.prepare(ctx, f); err != nil {
		return err
	}
	captured, _ := f.capturedAt(name, func() ([]byte, error) { return data, nil })
	if captured < l.risk(f).erased {
		return archive.Void(ctx, l, name) // an earlier try may have written it
	}
	err := archive.Ensure(ctx, l.Archive, name, data)
	l.edit(f, func(e *entry) { e.unchecked[name], e.marked = captured, e.marked && err == nil })
	return err
}

// prepare makes one mark for all the files that wait for it.
func (l *ledger) prepare(ctx context.Context, f folder) error {
	_, err, _ := l.marking.Do(f.name, func() (any, error) { return nil, l.mark(ctx, f) })
	return err
}

// mark is repeated after any trouble, in which another recorder may have taken this one for dead and settled the mark.
func (l *ledger) mark(ctx context.Context, f folder) error {
	var marked bool
	if l.edit(f, func(e *entry) { marked = e.marked && !e.stale() }); marked {
		return nil
	}
	_ = l.review(ctx, f) // this only spares writing what the next review would remove
	err := leaveMark(ctx, l.Archive, f)
	l.edit(f, func(e *entry) { e.marked = err == nil })
	return err
}

// review looks for an erasure, and removes the files that one has voided.
func (l *ledger) review(ctx context.Context, f folder) error {
	var written map[string]int64
	l.edit(f, func(e *entry) { written = maps.Clone(e.unchecked) })
	erased, err := erasedAt(ctx, l.Archive, f.room)
	if err != nil {
		return err
	}
	l.edit(f, func(e *entry) {
		if e.marked, e.checkedAt = e.marked && !e.stale(), time.Now(); erased > max(e.erased, f.began) {
			e.erased, e.erasureSeenAt = erased, time.Now()
		}
	})
	for name, captured := range written {
		if captured < erased {
			if err := archive.Void(ctx, l, name); err != nil {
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

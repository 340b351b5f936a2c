package bills

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// firstPause, in notes, gives a room's owner time to store the same visits. It doubles while a stay remains unfinished.
	firstPause, longestPause = int(room.LeaveAfter/NoteEvery) + 1, int(time.Minute / NoteEvery)
	// offersAtOnce spread the reads that follow a drain, or a relay's death.
	offersAtOnce = 16
	// sweepEvery is several times storeLatest, so a book that has not changed in it is not being kept.
	sweepEvery = 30 * time.Second
)

// review drops the spans that a record settles, and reports whether any of the others is late.
func (e *entry) review(r room.Room, now room.Millis) bool {
	spans, late := r.Unbilled(e.Entry)
	e.settle(e.Spans, spans)
	return slices.ContainsFunc(late, func(s room.Span) bool { return !e.grows(s, now) })
}

// grows reports whether a span may go on. Billing it now would cut a visit into pieces.
func (e *entry) grows(s room.Span, now room.Millis) bool {
	return e.held && !e.urgent && !s.Ended && now.Time().Sub(s.Until.Time()) <= room.LeaveAfter
}

// settle drops the spans that were judged, except those to keep and those that have grown since.
func (e *entry) settle(judged, keep []room.Span) {
	e.Keep(slices.DeleteFunc(slices.Clone(e.Spans), func(s room.Span) bool {
		isIt := func(other room.Span) bool {
			return other.Member == s.Member && other.From == s.From && other.Until == s.Until
		}
		if !slices.ContainsFunc(judged, isIt) || slices.ContainsFunc(keep, isIt) {
			return false
		}
		if e.settled == nil {
			e.settled = map[string]room.Millis{}
		}
		e.settled[s.Member] = max(e.settled[s.Member], s.Until)
		return true
	}))
}

// count follows each note. Only an unbroken time with the store counts, since the owner needs it too.
func (e *entry) count(isLate bool) {
	if e.wait--; !isLate {
		e.wait, e.pause = firstPause, firstPause
	}
}

// BillLate offers the store what is due. It must come before the relay leaves its rooms' lists of former owners, since a deleted room goes with the last of those.
func (k *Keeper) BillLate(ctx context.Context) {
	now := room.MillisOf(k.config.Now())
	var due []*entry
	var offers room.Book
	k.mu.Lock()
	for e := range k.all {
		if e.urgent || e.wait <= 0 && len(due) < offersAtOnce {
			offer := e.Clone()
			offer.Spans = slices.DeleteFunc(offer.Spans, func(s room.Span) bool { return e.grows(s, now) })
			due, offers = append(due, e), append(offers, offer)
		}
	}
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	k.offer(ctx, offers, func(i int, undecided []room.Span) {
		k.mu.Lock()
		defer k.mu.Unlock()
		e := due[i]
		e.settle(offers[i].Spans, undecided)
		e.urgent, e.wait, e.pause = false, e.pause, min(2*e.pause, longestPause)
	})
}

// offer bills some entries, and calls done for each that the store has judged. Those of one room go in turn, since their writes would conflict.
func (k *Keeper) offer(ctx context.Context, entries room.Book, done func(i int, undecided []room.Span)) {
	if len(entries) == 0 {
		return
	}
	lost, err := k.rollbacks(ctx)
	if err != nil {
		return
	}
	defer k.owesBeat.Store(true)
	byRoom := map[string][]int{}
	for i, e := range entries {
		byRoom[e.Room] = append(byRoom[e.Room], i)
	}
	var calls errgroup.Group
	calls.SetLimit(offersAtOnce)
	for _, places := range byRoom {
		calls.Go(func() error {
			for _, i := range places {
				if undecided, judged := k.bill(ctx, entries[i], lost); judged {
					k.warnOfWait(lost, undecided)
					done(i, undecided)
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
}

func (k *Keeper) bill(ctx context.Context, e room.Entry, lost []room.Rollback) (undecided []room.Span, judged bool) {
	_, err := k.config.Store.Update(ctx, e.Room, func(r *room.Room) error {
		if !e.IsOf(*r) {
			return store.ErrNotFound
		}
		undecided = r.AddLate(e, lost...)
		return nil
	})
	switch {
	case errors.Is(err, store.ErrNotFound):
		return nil, true
	case errors.Is(err, store.ErrUnreadable): // that record is repaired or deleted in time
		return e.Spans, true
	}
	return undecided, err == nil
}

// sweep bills what remains in the books that nobody keeps, and deletes each once it is empty.
// It needs no verdict on their processes: a live one has lost nothing, since only what is stored leaves a book.
func (k *Keeper) sweep(ctx context.Context) {
	_, _ = k.rollbacks(ctx) // one may await this relay, which is idle
	before := k.swept
	if k.swept = nil; !k.config.Sweeps(ctx) {
		return
	}
	k.swept, _ = k.config.Store.Books(ctx)                   // the next round is as good
	for _, name := range slices.Sorted(maps.Keys(k.swept)) { // in order, so that a seed's run repeats
		revision := k.swept[name]
		if before[name] != revision {
			continue
		}
		b, err := k.config.Store.Book(ctx, name)
		if err != nil {
			return
		}
		rest, spans := slices.Clone(b), countSpans(b)
		k.offer(ctx, b, func(i int, undecided []room.Span) { rest[i].Spans = undecided })
		if left := countSpans(rest); left < spans || left == 0 {
			_, _, _ = k.config.Store.WriteBook(ctx, name, revision, slices.DeleteFunc(rest, func(e room.Entry) bool { return len(e.Spans) == 0 }))
		}
	}
}

func countSpans(b room.Book) (n int) {
	for _, e := range b {
		n += len(e.Spans)
	}
	return n
}

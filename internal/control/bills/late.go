package bills

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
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

// review drops the spans that a record settles, and reports whether any of the others is late. It needs mu held.
func (k *Keeper) review(e *entry, r room.Room, now room.Millis) bool {
	spans, late := r.Unbilled(e.Entry)
	if len(e.Before(r)) > 0 { // only an earlier life's remains can settle those
		spans, late = e.Spans, e.Spans
	}
	e.covered = without(e.Spans, spans)
	if gone := overBy(now, slices.Clone(e.covered)); len(gone) > 0 {
		k.settle(e, verdict{gone: gone, stays: r.Covering(e.Entry, gone)})
	}
	return slices.ContainsFunc(late, func(s room.Span) bool { return !e.grows(s, now) })
}

// grows reports whether a span may go on. Billing it now would cut a visit into pieces.
func (e *entry) grows(s room.Span, now room.Millis) bool {
	return e.held && !e.urgent && !s.Ended && now.Time().Sub(s.Until.Time()) <= room.LeaveAfter
}

// overBy drops the spans whose members may yet return in time. Each may then be the only proof that the gap was short.
func overBy(now room.Millis, spans []room.Span) []room.Span {
	return slices.DeleteFunc(spans, func(s room.Span) bool { return !s.Ended && now.Time().Sub(s.Until.Time()) <= room.LeaveAfter+NoteEvery })
}

// verdict is the store's on some spans.
type verdict struct {
	// gone need not be offered again.
	gone []room.Span
	// stays are the visits that settle those, unless their room is gone.
	stays    []room.Stay
	roomless bool
	// doubtful may be in no bill, for the cause in why.
	doubtful []room.Span
	why      string
}

// without returns the spans that are not among some others, or have grown since.
func without(spans, others []room.Span) []room.Span {
	return slices.DeleteFunc(slices.Clone(spans), func(s room.Span) bool {
		return slices.ContainsFunc(others, func(other room.Span) bool {
			return other.Member == s.Member && other.From == s.From && other.Until == s.Until
		})
	})
}

// settle moves an entry's judged spans to the ledger. It needs mu held.
func (k *Keeper) settle(e *entry, v verdict) {
	k.recordVerdict(e.Entry, v)
	rest := without(e.Spans, v.gone)
	for _, s := range without(e.Spans, rest) {
		if e.settled == nil {
			e.settled = map[string]room.Millis{}
		}
		e.settled[s.Member] = max(e.settled[s.Member], s.Until)
	}
	e.Keep(rest)
}

// recordVerdict needs mu held.
func (k *Keeper) recordVerdict(e room.Entry, v verdict) {
	kept := room.Entry{Room: e.Room, Identity: e.Identity, Lessons: slices.Clone(e.Lessons), Stays: v.stays}
	if v.roomless {
		kept.Life, kept.Spans, kept.Owned = e.Life, v.gone, slices.Clone(e.Owned)
	}
	if len(kept.Stays)+len(kept.Spans) > 0 {
		k.record(kept)
	}
}

// count follows each note. Only an unbroken time with the store counts, since the owner needs it too.
func (e *entry) count(isLate bool) {
	if e.wait--; !isLate {
		e.wait, e.pause = firstPause, firstPause
	}
}

// BillLate offers the store what is due.
func (k *Keeper) BillLate(ctx context.Context) {
	if !k.config.HasStore() {
		return
	}
	now := room.MillisOf(k.config.Now())
	var due []*entry
	var offers room.Book
	k.mu.Lock()
	for e := range k.all {
		if !k.isHeldBack(e) && (e.urgent || e.wait <= 0 && len(due) < offersAtOnce) {
			offer := e.Clone()
			offer.Spans = slices.DeleteFunc(offer.Spans, func(s room.Span) bool { return e.grows(s, now) })
			due, offers = append(due, e), append(offers, offer)
		}
	}
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	k.offer(ctx, offers, func(i int, v *verdict) {
		e := due[i]
		v.gone = overBy(now, v.gone)
		leaving := without(v.gone, e.covered)
		v.doubtful = slices.DeleteFunc(v.doubtful, func(part room.Span) bool {
			return !slices.ContainsFunc(leaving, func(s room.Span) bool { return s.Member == part.Member && s.From <= part.From && part.Until <= s.Until })
		})
		k.settle(e, *v)
		e.urgent, e.wait, e.pause = false, e.pause, min(2*e.pause, longestPause)
	})
}

// offer bills some entries, and calls done, with mu held, for each that the store has judged. Those of one room go in turn, since their writes would conflict.
func (k *Keeper) offer(ctx context.Context, entries room.Book, done func(i int, v *verdict)) {
	byRoom := map[string][]int{}
	for i, e := range entries {
		byRoom[e.Room] = append(byRoom[e.Room], i)
	}
	var calls errgroup.Group
	calls.SetLimit(offersAtOnce)
	for _, places := range byRoom {
		calls.Go(func() error {
			for _, i := range places {
				if v, err := k.bill(ctx, entries[i]); err == nil {
					k.mu.Lock()
					done(i, &v)
					k.mu.Unlock()
					k.doubt(entries[i], v.doubtful, v.why)
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
}

// update changes a room's record, and takes one of another room with that ID for missing.
func (k *Keeper) update(ctx context.Context, id string, isOwn func(room.Room) bool, change func(*room.Room)) error {
	_, err := k.config.Store.Update(ctx, id, func(r *room.Room) error {
		if !isOwn(*r) {
			return store.ErrNotFound
		}
		change(r)
		return nil
	})
	return err
}

// bill offers an entry to its life's record, or else to that life's remains.
func (k *Keeper) bill(ctx context.Context, e room.Entry) (v verdict, _ error) {
	k.mu.Lock()
	past, mayRepeat := e, k.compared.MayHaveBilled(e)
	k.mu.Unlock()
	err := k.update(ctx, e.Room, e.IsOf, func(r *room.Room) {
		if mayRepeat {
			spans, late := r.Unbilled(e)
			v, past.Spans = verdict{gone: without(e.Spans, without(spans, late)), doubtful: late, why: whyLost}, nil
			return
		}
		undecided, doubtful := r.AddLate(e)
		gone := without(e.Spans, undecided)
		v = verdict{gone: gone, stays: r.Covering(e, gone), doubtful: doubtful, why: whyDamaged}
		past.Spans = e.Before(*r)
	})
	switch {
	case errors.Is(err, store.ErrNotFound):
		v, past = verdict{gone: slices.Clone(e.Spans), roomless: true}, e
	case errors.Is(err, store.ErrUnreadable): // that record is repaired or deleted in time
		return verdict{}, nil
	case err != nil || len(past.Spans) == 0:
		return v, err
	}
	rest, err := k.config.Store.AddLateToDeleted(ctx, past)
	if rest = e.Doubtful(rest); len(rest) > 0 {
		v.doubtful, v.why = append(v.doubtful, rest...), whyDeleted
	}
	return v, err
}

// sweep bills what remains in the books that nobody keeps, and deletes each once it is empty.
// It needs no verdict on their processes: a live one has lost nothing, since only what is stored leaves a book.
func (k *Keeper) sweep(ctx context.Context) {
	k.mu.Lock()
	stop := k.stop // first, so that the heartbeats show any loss that has ended the wait
	k.mu.Unlock()
	awaited, lost, err := k.awaited(ctx)
	if len(k.book(k.isHeldBack)) > 0 {
		k.warnOfStop()
	}
	before := k.swept
	if k.swept = nil; err != nil || !k.config.Sweeps(ctx) {
		return
	}
	if k.swept, err = k.config.Store.Books(ctx); err != nil {
		k.swept = nil
	}
	hasLost := false
	for _, name := range slices.Sorted(maps.Keys(k.swept)) { // in order, so that a seed's run repeats
		if strings.HasPrefix(name, store.LostBooks) {
			hasLost = true
		} else if before[name] == k.swept[name] && k.sweepBook(ctx, name, lost, stop) != nil {
			return
		}
	}
	if hasLost && len(awaited) > 0 {
		k.waitWarning.Do(func() {
			k.config.Log.Warn("the store has gone back, so the bills of that time wait until these relays start or are forgotten", "relays", awaited)
		})
	} else if hasLost && before != nil { // so the snapshot's own books have been seen twice
		listed, _ := k.config.Store.Books(ctx) // with those that this round has handed in
		k.recoverShares(ctx, listed)
	}
}

// sweepBook hands in the entries from before the store went back, keeps those from before a stop, and offers the others.
func (k *Keeper) sweepBook(ctx context.Context, name string, lost room.Rollback, stop room.Millis) error {
	b, revision, err := k.config.Store.Book(ctx, name)
	if err != nil || revision != k.swept[name] {
		return err
	}
	var old, held, rest room.Book
	for _, e := range b {
		switch {
		case e.BeginsBefore(lost.Until):
			old = append(old, e)
		case e.BeginsBefore(stop):
			held = append(held, e)
		default:
			rest = append(rest, e)
		}
	}
	if len(held) > 0 {
		k.warnOfStop()
	}
	if err := k.handIn(ctx, byShare(old)); err != nil {
		return err
	}
	k.offer(ctx, slices.Clone(rest), func(i int, v *verdict) {
		k.recordVerdict(rest[i], *v)
		rest[i].Spans = without(rest[i].Spans, v.gone)
	})
	rest = append(rest, held...)
	if left := countSpans(rest); left < countSpans(b) || left == 0 {
		_, _, _ = k.config.Store.WriteBook(ctx, name, revision, slices.DeleteFunc(rest, func(e room.Entry) bool { return len(e.Spans) == 0 }))
	}
	return nil
}

func countSpans(b room.Book) (n int) {
	for _, e := range b {
		n += len(e.Spans)
	}
	return n
}

package bills

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: nothing of lost history is billed until every relay has handed in its disk. Then each room is billed once, from all of them.
// See journal/rollbacks.md.

// clocksDiffer is how much earlier than the loss a ledger is read from.
const clocksDiffer = room.LeaveAfter

// handing is a disk on its way to the store.
type handing struct {
	lost  room.Rollback
	books map[string]room.Book // those that remain
}

// handInDisk gives the store the ledger since a loss, and the book of the process before. A later call goes on where one has failed.
func (k *Keeper) handInDisk(ctx context.Context, lost room.Rollback) error {
	if k.handing.lost != lost {
		k.handing = handing{lost, byShare(k.readDisk(lost))}
	}
	return k.handIn(ctx, k.handing.books)
}

func (k *Keeper) readDisk(lost room.Rollback) (b room.Book) {
	since := room.MillisOf(lost.From.Time().Add(-clocksDiffer))
	k.writing.Lock()
	defer k.writing.Unlock()
	if k.ledger != nil {
		var err error
		if b, err = k.ledger.since(since); err != nil {
			k.config.Log.Warn("some of the ledger cannot be read, so bills go by the other disks", "error", err)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	b = append(b, k.unwritten...)
	for e := range k.all {
		if e.recalled {
			b = append(b, e.Clone())
			k.record(e.Clone()) // the store may go back again
			e.Spans = nil
		}
	}
	for i := range b {
		b[i].Since = since
	}
	return b
}

// byShare parts some entries into books with new names.
func byShare(entries room.Book) map[string]room.Book {
	books, suffix := map[string]room.Book{}, rand.Text()
	slices.SortStableFunc(entries, compareRooms) // so that they compress
	for _, e := range entries {
		name := store.LostShareOf(e.Room) + suffix
		books[name] = append(books[name], e)
	}
	return books
}

// handIn stores some books, and removes each from the map once it is there. An entry that comes twice changes nothing.
func (k *Keeper) handIn(ctx context.Context, books map[string]room.Book) error {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(offersAtOnce)
	for name, b := range maps.Clone(books) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, callWithin)
			defer cancel()
			_, _, err := k.config.Store.WriteBook(ctx, name, 0, b) // if it is not written, an earlier try has been
			if mu.Lock(); err == nil {
				delete(books, name)
			}
			mu.Unlock()
			return err
		})
	}
	return calls.Wait()
}

func compareRooms(a, b room.Entry) int {
	return cmp.Or(cmp.Compare(a.Room, b.Room), cmp.Compare(a.Identity, b.Identity))
}

// Resume has the sweep bill the suspended lessons among some rooms, even if no disk knows them.
func (k *Keeper) Resume(ctx context.Context, rooms []room.Room) {
	books := map[string]room.Book{}
	for _, r := range rooms {
		if name := store.LostShareOf(r.ID) + "suspended"; r.Attendance.Suspended != nil {
			books[name] = append(books[name], room.Entry{Room: r.ID, Identity: r.Identity})
		}
	}
	_ = k.handIn(ctx, books) // the next round is as good, also for a share that has such a book already
}

// recoverShares bills the lost history among the store's books.
func (k *Keeper) recoverShares(ctx context.Context, listed map[string]int64) {
	names := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if share := path.Dir(name) + "/"; strings.HasPrefix(name, store.LostBooks) {
			names[share] = append(names[share], name)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(offersAtOnce)
	for share := range names {
		calls.Go(func() error { return k.recoverShare(ctx, share, names[share]) })
	}
	_ = calls.Wait() // the next round repeats what has failed
}

// recoverShare bills the rooms of some books, and deletes those.
func (k *Keeper) recoverShare(ctx context.Context, share string, names []string) error {
	var all room.Book
	var latest int64
	for _, name := range names {
		b, revision, err := k.config.Store.Book(ctx, name)
		if err != nil || revision == 0 { // another node has billed them
			return err
		}
		all, latest = append(all, b...), max(latest, revision)
	}
	slices.SortStableFunc(all, compareRooms)
	for len(all) > 0 {
		n := cmp.Or(1+slices.IndexFunc(all[1:], func(e room.Entry) bool { return compareRooms(e, all[0]) != 0 }), len(all))
		if err := k.recoverRoom(ctx, all[:n]); err != nil {
			return err
		}
		all = all[n:]
	}
	return k.config.Store.DropBooks(ctx, share, latest)
}

// recoverRoom stores the bills before their visits. So a repeat after a failure makes the same bills, or none.
func (k *Keeper) recoverRoom(ctx context.Context, entries []room.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, 3*callWithin)
	defer cancel()
	var bills []room.Batch
	var visits []room.Stay
	var doubtful []room.Span
	id, identity := entries[0].Room, entries[0].Identity
	isOwn := func(r room.Room) bool { return r.Identity == identity } // of any life, since they share their events' IDs
	err := k.update(ctx, id, isOwn, func(r *room.Room) { bills, visits, doubtful = r.Recover(entries) })
	isGone := errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrUnreadable) // or it would hold up its share
	if isGone {
		bills, _, doubtful = room.Room{ID: id, Identity: identity}.Recover(entries)
	} else if err != nil {
		return err
	}
	for _, b := range bills {
		if err := k.config.Store.AddToBacklog(ctx, b); err != nil {
			return err
		}
	}
	if k.doubt(room.Entry{Room: id, Identity: identity}, doubtful, whyLost); isGone {
		return nil
	}
	return k.update(ctx, id, isOwn, func(r *room.Room) { r.PutBack(visits) })
}

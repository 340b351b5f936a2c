package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// MaxRestoreRooms are written in one round of transactions.
const MaxRestoreRooms = 500

// maxRestoreBody holds MaxRestoreRooms of the largest records.
const maxRestoreBody = MaxRestoreRooms * (16 << 10)

// backup pages through one revision, which the cursor carries with the store's identity.
func (s *server) backup(r *http.Request) (any, error) {
	var revision int64
	at, after, isLater := strings.Cut(r.URL.Query().Get("after"), "/")
	if at != "" || isLater {
		number, _, _ := strings.Cut(at, "@")
		if revision, _ = strconv.ParseInt(number, 10, 64); revision < 1 {
			return nil, invalid("after", "must be the `next` of the page before")
		}
	}
	found, err := s.Store.List(r.Context(), after, MaxPageSize, revision)
	if errors.Is(err, store.ErrCompacted) {
		return nil, invalid("after", "the backup took too long; start it again")
	}
	if err == nil && revision != 0 && at != s.instant(revision) {
		return nil, invalid("after", "the store was rebuilt during the backup; start it again")
	}
	if err != nil {
		return nil, err
	}
	origin, err := s.Store.Origin(r.Context(), found.Revision)
	page := BackupPage{Unreadable: found.Unreadable, Origin: &origin}
	if found.More {
		page.Next = s.instant(found.Revision) + "/" + found.Rooms[len(found.Rooms)-1].ID
	}
	page.Rooms = slices.DeleteFunc(found.Rooms, func(record room.Room) bool { return record.Closed })
	if err == nil {
		var unreadable []string
		unreadable, err = s.addEarlierStays(r.Context(), page.Rooms, found.Revision)
		page.Unreadable = append(page.Unreadable, unreadable...)
	}
	if err == nil && revision == 0 && r.URL.Query().Get("mark") != "false" {
		page.Marks, _ = s.Store.MarkBackup(r.Context()) // a store that takes no writes needs its backup most
	}
	return page, err
}

func (s *server) instant(revision int64) string {
	return fmt.Sprint(revision, "@", s.Store.Identity())
}

func (s *server) restore(r *http.Request) (any, error) {
	page, err := readBody[BackupPage](r, maxRestoreBody)
	if err != nil {
		return nil, err
	}
	if len(page.Rooms) > MaxRestoreRooms {
		return nil, invalid("rooms", "must be at most %d in a call", MaxRestoreRooms)
	}
	var ids []string
	saved := map[string]room.Room{}
	for i, record := range page.Rooms {
		if err := record.Validate(); err != nil {
			return nil, invalid(fmt.Sprintf("rooms[%d]", i), "%v", err)
		}
		if _, twice := saved[record.ID]; !twice && !record.Closed {
			ids, saved[record.ID] = append(ids, record.ID), record
		}
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	isOwn, err := s.beginRestore(ctx, page, r.URL.Query()) // first, so that no change to a restored room misses the wait
	if err != nil {
		return nil, err
	}
	// A rebuilt store has only the clock to go by. In milliseconds, it outruns any room's moves.
	epoch, err := s.Store.NextEpoch(ctx, uint64(s.Clock.Now().UnixMilli()))
	if err != nil {
		return nil, err
	}
	run, stored := r.URL.Query().Get("run"), r.URL.Query().Get("stored") == "true"
	c := callOf(r)
	c.part = "" // of each room
	ofRun := room.Call{ID: digest(cmp.Or(run, rand.Text())), Sent: c.noted(s.Clock.Now()).Sent}
	kept := map[string]bool{}
	var result RestoreResult
	var written []room.Room
	for i, outcome := range s.upsertRestored(ctx, ids, saved, func(record *room.Room) error {
		if record.Revision == 0 && stored {
			return store.ErrNotFound
		}
		now := s.Clock.Now()
		if (record.Revision == 0 || record.Closed) && !stored {
			if err := c.refuseIfUndoing(record.Calls, now); err != nil {
				return err
			}
			if record.Restore(saved[record.ID], now, epoch); isOwn {
				record.Outbox.Restored = room.Batch{} // the room's deletion kept its events, and ended its lesson
			}
			record.Calls.Note(ofRun, now)
		}
		record.Calls.Note(c.noted(now), now)
		kept[record.ID] = !record.Calls.Has(ofRun.ID)
		return nil
	}) {
		switch {
		case errors.Is(outcome.Err, store.ErrUnreadable): // it may be newer than the backup, so only a deletion ends it
			result.Unreadable = append(result.Unreadable, ids[i])
		case stored && errors.Is(outcome.Err, store.ErrNotFound):
		case outcome.Err != nil:
			return nil, outcome.Err
		case kept[outcome.Room.ID]:
			result.Kept++
		default:
			result.Restored++
		}
		if outcome.Err == nil { // a kept room too, as this call may repeat one that was pending
			written = append(written, outcome.Room)
		}
	}
	if pending := s.awaitRestored(r, written); pending != nil {
		pending.Stored = &result
		return nil, pending
	}
	return result, nil
}

// beginRestore makes every change wait for the relays of the backup's store, unless that is this store or they are stopped.
func (s *server) beginRestore(ctx context.Context, page BackupPage, query url.Values) (isOwn bool, err error) {
	if isOwn, err = s.Store.HasMark(ctx, cmp.Or(query.Get("mark"), page.Mark())); err != nil {
		return false, err
	}
	wait, err := s.Store.BeginRestore(ctx, *cmp.Or(page.Origin, store.OriginOfRooms(page.Rooms)), isOwn)
	if err != nil || wait == "" || query.Get("earlier_nodes_stopped") != "true" {
		return isOwn, err
	}
	if err := s.Cluster.Forget(ctx, wait, nil); CodeOf(err) != CodeNotFound { // another page may have ended it
		return isOwn, err
	}
	return isOwn, nil
}

// awaitRestored returns nil once a page is in force. If it is not to wait, it names the relays that a wait would be likely to end on.
func (s *server) awaitRestored(r *http.Request, rooms []room.Room) *Error {
	if r.URL.Query().Get("wait") == "false" {
		return s.likelyPending(r.Context(), rooms)
	}
	var applying sync.WaitGroup
	waits := make([]error, len(rooms)+1)
	for i, record := range rooms {
		applying.Go(func() { waits[i] = s.awaitRoomsRelays(r.Context(), record) })
	}
	waits[len(rooms)] = s.awaitEarlierStores(r.Context())
	applying.Wait()
	return JoinPending(waits...)
}

// likelyPending ignores failures, as the rooms are stored and the answer is pending in any case.
func (s *server) likelyPending(ctx context.Context, rooms []room.Room) *Error {
	started := map[string]string{}
	for _, record := range rooms {
		for _, name := range record.Carriers() {
			started[name] = noProcess
		}
	}
	if len(started) > 0 {
		relays, _ := s.Cluster.Relays(ctx)
		for _, relay := range relays {
			if relay.Alive {
				delete(started, relay.Name)
			} else if started[relay.Name] != "" {
				started[relay.Name] = ProcessName(relay.Started)
			}
		}
	}
	waits, _ := s.Store.Waits(ctx)
	return PendingOn(append(slices.Sorted(maps.Keys(started)), namesOf(waits)...), started)
}

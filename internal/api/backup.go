package api

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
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
	StampOrigin(page.Rooms, page.Origin)
	if err == nil && revision == 0 && r.URL.Query().Get("mark") == "true" {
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
	origins, err := page.origins()
	if err != nil {
		return nil, err
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	for _, origin := range origins { // first, so that no change to a restored room misses it
		origin.Mark = r.URL.Query().Get("mark")
		if err := s.Store.AwaitRelaysOf(ctx, origin); err != nil {
			return nil, err
		}
	}
	// A rebuilt store has only the clock to go by. In milliseconds, it outruns any room's moves.
	epoch, err := s.Store.NextEpoch(ctx, uint64(s.Clock.Now().UnixMilli()))
	if err != nil {
		return nil, err
	}
	relays, err := s.Store.Relays(ctx)
	if err != nil {
		return nil, err
	}
	registered := func(name string) bool {
		return slices.ContainsFunc(relays, func(entry store.Relay) bool { return entry.Name == name })
	}
	run, stored := r.URL.Query().Get("run"), r.URL.Query().Get("stored") == "true"
	c := callOf(r)
	c.part = "" // of each room
	ofRun := room.Call{ID: digest(cmp.Or(run, rand.Text())), Sent: c.noted(s.Clock.Now()).Sent}
	kept := map[string]bool{}
	var result RestoreResult
	var written []room.Room
	for i, outcome := range s.Store.UpsertMany(ctx, ids, func(record *room.Room) error {
		if record.Revision == 0 && stored {
			return store.ErrNotFound
		}
		now := s.Clock.Now()
		if (record.Revision == 0 || record.Closed) && !stored {
			if err := c.refuseIfUndoing(record.Calls, now); err != nil {
				return err
			}
			record.Restore(saved[record.ID], now, epoch)
			record.AwaitCarriers(saved[record.ID], registered)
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
	if err := s.dropForgotten(ctx, origins, written, func(id string) bool { return !kept[id] }); err != nil {
		return nil, err
	}
	if pending := s.awaitRestored(r, written, len(origins) > 0); pending != nil {
		pending.Stored = &result
		return nil, pending
	}
	return result, nil
}

// awaitRestored returns nil once a page is in force. If it is not to wait, it names the relays that a wait would be likely to end on.
func (s *server) awaitRestored(r *http.Request, rooms []room.Room, hasOrigin bool) *Error {
	if r.URL.Query().Get("wait") == "false" {
		var carriers []string
		for _, record := range rooms {
			carriers = append(carriers, record.Carriers()...)
		}
		if hasOrigin {
			leftOut, _, _ := s.Store.LeftOut(r.Context()) // the rooms are stored, so the answer is pending in any case
			carriers = append(carriers, leftOut...)
		}
		return JoinPending(Pending(silentOf(r.Context(), s.Cluster, carriers)...))
	}
	var applying sync.WaitGroup
	waits := make([]error, len(rooms)+1)
	for i, record := range rooms {
		applying.Go(func() { waits[i] = s.awaitRoomsRelays(r.Context(), record) })
	}
	if hasOrigin {
		waits[len(rooms)] = s.awaitLeftOut(r.Context())
	}
	applying.Wait()
	return JoinPending(waits...)
}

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
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// MaxRestoreRooms are written in one round of transactions.
const MaxRestoreRooms = 500

// maxRestoreBody holds MaxRestoreRooms of the largest records.
const maxRestoreBody = MaxRestoreRooms * (16 << 10)

func (s *server) restore(r *http.Request) (any, error) {
	page, err := readBody[BackupPage](r, maxRestoreBody)
	if err != nil {
		return nil, err
	}
	ctx, cancel := whileWanted(r)
	defer cancel()
	if err := checkPage(page); err != nil {
		return nil, err
	}
	isOwn, err := s.beginRestore(ctx, page, r.URL.Query()) // first, so that no change to a restored room misses the wait
	if err != nil {
		return nil, err
	}
	if !isOwn && r.URL.Query().Get("stored") != "true" { // or else an archive that was forgotten would return
		if err := s.restoreArchives(ctx, page); err != nil {
			return nil, err
		}
	}
	var firsts []room.Room
	parts := map[string][]room.Room{}
	for _, saved := range page.Rooms {
		if isOwn { // the room's deletion kept its events, and ended its lesson
			saved.Outbox = room.Outbox{}
		}
		if parts[saved.ID] == nil && !saved.Closed {
			parts[saved.ID] = saved.Parts()
			firsts = append(firsts, parts[saved.ID][0])
		}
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
	outcomes := s.upsertRestored(ctx, firsts, func(record *room.Room) error {
		first := parts[record.ID][0]
		adds := !stored && first.Part.From == 0
		if record.Revision == 0 && !adds {
			return store.ErrNotFound
		}
		now := s.Clock.Now()
		if (record.Revision == 0 || record.Closed) && adds {
			if err := c.refuseIfUndoing(record.Calls, now); err != nil {
				return err
			}
			record.Restore(first, now, epoch)
			record.Calls.Note(ofRun, now)
		}
		record.Calls.Note(c.noted(now), now)
		kept[record.ID] = !record.Calls.Has(ofRun.ID)
		return nil
	})
	if !stored {
		s.addParts(ctx, outcomes, parts, kept, isOwn)
	}
	result, written, refusal, err := countRestored(outcomes, firsts, kept)
	if err != nil {
		return nil, err
	}
	if !stored && !isOwn {
		if err := s.Store.RestoreBacklog(ctx, append(page.Backlog, displacedEvents(outcomes, parts)...)); err != nil {
			return nil, err
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	if pending := s.awaitRestored(r, written); pending != nil {
		pending.Stored = &result
		return nil, pending
	}
	return result, nil
}

// countRestored returns a refusal if the cluster is too old for some rooms. That fails the call, so that no caller misses it.
func countRestored(outcomes []store.Result, firsts []room.Room, kept map[string]bool) (result RestoreResult, written []room.Room, refusal *Error, _ error) {
	var tooNew []string
	var why compat.Error
	for i, outcome := range outcomes {
		switch first := firsts[i]; {
		case errors.Is(outcome.Err, store.ErrUnreadable): // it may be newer than the backup, so only a deletion ends it
			result.Unreadable = append(result.Unreadable, first.ID)
		case errors.Is(outcome.Err, store.ErrNotFound): // it was deleted after an earlier call had restored it
		case errors.As(outcome.Err, &why):
			tooNew = append(tooNew, first.ID)
		case outcome.Err != nil:
			return result, nil, nil, outcome.Err
		case first.Part.From > 0: // an earlier call has counted it
		case kept[first.ID]:
			if result.Kept++; displaces(outcome.Room, first) {
				result.Displaced = append(result.Displaced, first.ID)
			}
		default:
			result.Restored++
		}
		if outcome.Room.Revision != 0 { // a kept room too, as this call may repeat one that was pending
			written = append(written, outcome.Room)
		}
	}
	if len(tooNew) > 0 {
		refusal = &Error{Code: CodeVersion, Message: fmt.Sprintf("the rooms %q were not restored: %v", tooNew, why), Stored: new(result)}
	}
	return result, written, refusal, nil
}

// checkPage refuses a page that the cluster could not keep whole.
func checkPage(page BackupPage) error {
	if page.Version > compat.Newest {
		return compat.Error("the backup is of a later release than this node: upgrade it")
	}
	if len(page.Rooms) > MaxRestoreRooms {
		return invalid("rooms", "must be at most %d in a call", MaxRestoreRooms)
	}
	return cmp.Or(
		validateEach("erasures", page.Erasures), validateEach("jobs", page.Jobs), validateEach("holders", page.Holders), page.Counter.Validate(),
		validateEach("archives", page.Archives), validateEach("archive_names", page.Names), validateEach("rooms", page.Rooms), validateEach("backlog", page.Backlog),
	)
}

func validateEach[T interface{ Validate() error }](field string, items []T) error {
	for i, item := range items {
		if err := item.Validate(); err != nil {
			return invalid(fmt.Sprintf("%s[%d]", field, i), "%v", err)
		}
	}
	return nil
}

// upsertRestored takes as many rounds as keep each transaction within the store's limit.
func (s *server) upsertRestored(ctx context.Context, rooms []room.Room, change store.Change) (results []store.Result) {
	for len(results) < len(rooms) {
		var ids []string
		for _, saved := range room.FitParts(rooms[len(results):], room.RestoreBytes) {
			ids = append(ids, saved.ID)
		}
		results = append(results, s.Store.UpsertMany(ctx, ids, change)...)
	}
	return results
}

// addParts gives each room the attendance that did not come with its record. A failure becomes its outcome.
func (s *server) addParts(ctx context.Context, outcomes []store.Result, parts map[string][]room.Room, kept map[string]bool, isOwn bool) {
	var adding errgroup.Group
	adding.SetLimit(store.RoomsAtOnce)
	for i := range outcomes {
		adding.Go(func() error {
			outcome := &outcomes[i]
			for _, part := range parts[outcome.ID] {
				if outcome.Err == nil && len(part.Attendance.Stays) > 0 && (part.Part.From > 0 || kept[part.ID]) {
					outcome.Err = s.Store.AddPart(ctx, part, isOwn)
				}
			}
			return nil
		})
	}
	_ = adding.Wait()
}

// displaces reports whether a different room has taken a saved one's ID, and lacks its bills, members or safeguards.
// Any change of a missing room makes such a one.
func displaces(present, saved room.Room) bool {
	lacks := saved.BillBytes() > 0 || len(saved.Members) > 0 && len(present.Members) == 0 ||
		saved.NeedsTutor && !present.NeedsTutor || saved.Record && !present.Record
	return lacks && !present.Created.Equal(saved.Created)
}

// displacedEvents returns the events of saved rooms whose IDs other rooms have taken. They need no room.
func displacedEvents(outcomes []store.Result, parts map[string][]room.Room) (batches []room.Batch) {
	for _, outcome := range outcomes {
		last := parts[outcome.ID][len(parts[outcome.ID])-1]
		displaced := outcome.Err == nil && !outcome.Room.Created.Equal(last.Created)
		if batch := last.LastEvents(); displaced && last.IsLastPart() && len(batch.Events) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches
}

// beginRestore makes every change wait for the relays of the backup's store, unless that is this store or they are stopped.
func (s *server) beginRestore(ctx context.Context, page BackupPage, query url.Values) (isOwn bool, err error) {
	if isOwn, err = s.Store.HasMark(ctx, cmp.Or(query.Get("mark"), page.Mark())); err != nil {
		return false, err
	}
	wait, err := s.Store.BeginRestore(ctx, *cmp.Or(page.Origin, store.OriginOfRooms(page.Rooms)), isOwn, room.MillisOf(s.Clock.Now()))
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
	waits[len(rooms)] = s.awaitEarlierStores(r.Context(), 0)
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

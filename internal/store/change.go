package store

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// batchRooms fill a transaction if each has four relays, as in a takeover.
	batchRooms = maxOps / 5
	// parallelBatches move a full relay's rooms in one round.
	parallelBatches = 32
	// maxChanges of single rooms go to the store at once from one node. The rest
	// wait here, where a burst of joins does not delay a takeover or a read.
	maxChanges = 128
	// maxQueueWait leaves a change that does get its turn the time to finish.
	maxQueueWait = CallTimeout / 2
)

var errBatchTooLarge = errors.New("store: too many writes for one transaction")

// Change edits a room in place. It runs again, on a fresh copy, whenever another
// write got in first. An error abandons the write and is returned as it is.
type Change func(*room.Room) error

// Result is the outcome for one room of UpdateMany. If change returned an error,
// Room is the record as it stands.
type Result struct {
	Room room.Room
	Err  error
}

// Update changes a room and returns it as stored. If change alters nothing,
// nothing is written. A missing room gives ErrNotFound.
func (s *Store) Update(ctx context.Context, id string, change Change) (room.Room, error) {
	return s.changeOne(ctx, id, edit{change: change})
}

// Upsert is Update for a change that will be acknowledged. It writes even if change
// alters nothing, so that no earlier write to the room can land after it.
//
// For a missing room, change gets a new one, whose Revision is zero. If it then
// returns ErrNotFound, the room stays missing, and no earlier creation can land either.
func (s *Store) Upsert(ctx context.Context, id string, change Change) (room.Room, error) {
	return s.changeOne(ctx, id, edit{change: change, upsert: true})
}

func (s *Store) changeOne(ctx context.Context, id string, e edit) (room.Room, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	giveUp := time.After(maxQueueWait)
	for _, gate := range []chan struct{}{s.turns.of(id), s.changes} {
		select {
		case gate <- struct{}{}:
			defer func() { <-gate }()
		case <-giveUp:
			s.counters.unavailable.Add(1)
			return room.Room{}, ErrUnavailable
		case <-ctx.Done():
			return room.Room{}, ErrUnavailable
		}
	}
	result := s.changeBatch(ctx, []string{id}, e)[0]
	return result.Room, result.Err
}

// UpdateMany is Update for many rooms in a few transactions, as a takeover needs.
// Results are in the order of ids, which must differ. Calls of change do not overlap.
func (s *Store) UpdateMany(ctx context.Context, ids []string, change Change) []Result {
	return s.changeMany(ctx, ids, edit{change: change})
}

// UpsertMany is to Upsert what UpdateMany is to Update. Its change must not return ErrNotFound.
func (s *Store) UpsertMany(ctx context.Context, ids []string, change Change) []Result {
	return s.changeMany(ctx, ids, edit{change: change, upsert: true})
}

func (s *Store) changeMany(ctx context.Context, ids []string, e edit) []Result {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var changing sync.Mutex
	change := e.change
	e.change = func(r *room.Room) error {
		changing.Lock()
		defer changing.Unlock()
		return change(r)
	}
	results := make([]Result, len(ids))
	slots := make(chan struct{}, parallelBatches)
	var batches sync.WaitGroup
	for from := 0; from < len(ids); from += batchRooms {
		slots <- struct{}{}
		batches.Go(func() {
			copy(results[from:], s.changeBatch(ctx, ids[from:min(from+batchRooms, len(ids))], e))
			<-slots
		})
	}
	batches.Wait()
	return results
}

// Delete removes a room's record if it exists and passes the test.
func (s *Store) Delete(ctx context.Context, id string, test func(room.Room) bool) error {
	_, err := s.swap(ctx, []string{roomPrefix + id}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if current[0] == nil {
			return nil, nil
		}
		r, err := decodeRoom(current[0])
		if err != nil || !test(r) {
			return nil, err
		}
		return append(unassign(r, nil), deleteOp(roomPrefix+id), fenceOp(roomPrefix+id)), nil
	})
	return err
}

// changeBatch changes the rooms in one transaction, or in more if they do not fit.
func (s *Store) changeBatch(ctx context.Context, ids []string, e edit) []Result {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = roomPrefix + id
	}
	results := make([]Result, len(ids))
	written := make([]bool, len(ids))
	swap := s.swap
	if e.upsert {
		swap = s.swapHopefully
	}
	revision, err := swap(ctx, keys, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		var all []*pb.RequestOp
		for i, id := range ids {
			var writes []*pb.RequestOp
			results[i].Room, writes, results[i].Err = e.plan(id, current[i])
			written[i] = len(writes) > 0 && results[i].Err == nil
			all = append(all, writes...)
		}
		if len(all) > maxOps {
			return nil, errBatchTooLarge
		}
		return all, nil
	})
	if half := len(ids) / 2; errors.Is(err, errBatchTooLarge) && half > 0 {
		return append(s.changeBatch(ctx, ids[:half], e), s.changeBatch(ctx, ids[half:], e)...)
	}
	for i := range results {
		if err != nil {
			results[i] = Result{Err: err}
		} else if written[i] {
			results[i].Room.Revision = revision
		}
	}
	return results
}

// edit is a Change, and whether Update's rules or Upsert's apply to it.
type edit struct {
	change Change
	upsert bool
}

// plan returns the changed room and the writes that store it.
func (e edit) plan(id string, current *mvccpb.KeyValue) (room.Room, []*pb.RequestOp, error) {
	if current == nil && !e.upsert {
		return room.Room{}, nil, ErrNotFound
	}
	before := room.New(id, time.Now())
	if current != nil {
		var err error
		if before, err = decodeRoom(current); err != nil {
			return room.Room{}, nil, err
		}
	}
	after := before.Clone()
	if err := e.change(&after); errors.Is(err, ErrNotFound) && current == nil {
		return room.Room{}, []*pb.RequestOp{fenceOp(roomPrefix + id)}, err
	} else if err != nil {
		return before, nil, err
	}
	after.ID, after.Revision = id, before.Revision
	if after.Epoch < before.Epoch {
		return before, nil, fmt.Errorf("store: the epoch of room %s would go back", id)
	}
	if err := after.Validate(); err != nil {
		return before, nil, err
	}
	value, err := json.Marshal(after)
	if err != nil {
		return before, nil, err
	}
	if !e.upsert { // not against the stored bytes, whose fields another program may order differently
		if unchanged, err := json.Marshal(before); err != nil || bytes.Equal(value, unchanged) {
			return before, nil, err
		}
	}
	relays := after.Relays()
	writes := append(unassign(before, relays), putOp(roomPrefix+id, value))
	for _, relay := range relays {
		writes = append(writes, putOp(assignedTo(relay)+id, value))
	}
	return after, writes, nil
}

// unassign deletes the copies that a room's relays hold, except those to keep.
func unassign(r room.Room, keep []string) []*pb.RequestOp {
	var writes []*pb.RequestOp
	for _, relay := range r.Relays() {
		if !slices.Contains(keep, relay) {
			writes = append(writes, deleteOp(assignedTo(relay)+r.ID))
		}
	}
	return writes
}

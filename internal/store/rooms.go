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
	"github.com/brightbay/brightrelay/internal/store/member"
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

// Get returns a room, which may be Closed, or ErrNotFound.
func (s *Store) Get(ctx context.Context, id string) (room.Room, error) {
	response, err := s.read(ctx, &pb.RangeRequest{Key: []byte(roomPrefix + id)})
	if err != nil {
		return room.Room{}, err
	}
	if len(response.Kvs) == 0 {
		return room.Room{}, ErrNotFound
	}
	return decodeRoom(response.Kvs[0])
}

// Page is a run of rooms in the order of their IDs, Closed ones included.
type Page struct {
	Rooms    []room.Room
	More     bool
	Revision int64
}

// List returns up to limit rooms whose IDs sort after the given one. It reads the
// present if revision is zero, and otherwise that revision, or gives ErrCompacted.
func (s *Store) List(ctx context.Context, after string, limit int, revision int64) (Page, error) {
	response, err := s.read(ctx, &pb.RangeRequest{
		Key: []byte(roomPrefix + after + "\x00"), RangeEnd: prefixEnd(roomPrefix),
		Limit: int64(limit), Revision: revision,
	})
	if err != nil {
		return Page{}, err
	}
	if revision == 0 {
		revision = response.Header.Revision
	}
	rooms, err := decodeAll(response.Kvs, decodeRoom)
	return Page{Rooms: rooms, More: response.More, Revision: revision}, err
}

// Salvage returns the rooms on the disk of one stopped member, for when the quorum
// is lost for good. They may lack the last acknowledged changes.
func Salvage(ctx context.Context, dir string) ([]room.Room, error) {
	response, err := member.Salvage(ctx, memberDir(dir), &pb.RangeRequest{Key: []byte(roomPrefix), RangeEnd: prefixEnd(roomPrefix)})
	if err != nil {
		return nil, err
	}
	rooms, err := decodeAll(response.Kvs, decodeRoom)
	return slices.DeleteFunc(rooms, func(r room.Room) bool { return r.Closed }), err
}

// Assigned returns the rooms that name a relay as owner, standby or former owner.
func (s *Store) Assigned(ctx context.Context, relay string) ([]room.Room, error) {
	return readAll(ctx, s, assignedTo(relay), decodeRoom)
}

// WatchAssigned follows the rooms that name a relay until ctx ends, through any
// outage. It calls apply from one goroutine, in order of revision.
func (s *Store) WatchAssigned(ctx context.Context, relay string, apply func(Batch[room.Room])) {
	watch(ctx, s, assignedTo(relay), decodeRoom, apply)
}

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
	return s.Upsert(ctx, id, existing(change))
}

// Upsert is Update, but for a missing room change gets a new one, whose Revision is zero.
func (s *Store) Upsert(ctx context.Context, id string, change Change) (room.Room, error) {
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
	result := s.updateBatch(ctx, []string{id}, change)[0]
	return result.Room, result.Err
}

// UpdateMany is Update for many rooms in a few transactions, as a takeover needs.
// Results are in the order of ids, which must differ. Calls of change do not overlap.
func (s *Store) UpdateMany(ctx context.Context, ids []string, change Change) []Result {
	return s.UpsertMany(ctx, ids, existing(change))
}

// UpsertMany is to Upsert what UpdateMany is to Update.
func (s *Store) UpsertMany(ctx context.Context, ids []string, change Change) []Result {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var changing sync.Mutex
	serially := func(r *room.Room) error {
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
			copy(results[from:], s.updateBatch(ctx, ids[from:min(from+batchRooms, len(ids))], serially))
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
		return append(unassign(r, nil), deleteOp(roomPrefix+id)), nil
	})
	return err
}

func existing(change Change) Change {
	return func(r *room.Room) error {
		if r.Revision == 0 {
			return ErrNotFound
		}
		return change(r)
	}
}

// updateBatch changes the rooms in one transaction, or in more if they do not fit.
func (s *Store) updateBatch(ctx context.Context, ids []string, change Change) []Result {
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = roomPrefix + id
	}
	results := make([]Result, len(ids))
	written := make([]bool, len(ids))
	revision, err := s.swap(ctx, keys, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		var all []*pb.RequestOp
		for i, id := range ids {
			var writes []*pb.RequestOp
			results[i].Room, writes, results[i].Err = planRoom(id, current[i], change)
			written[i] = len(writes) > 0
			all = append(all, writes...)
		}
		if len(all) > maxOps {
			return nil, errBatchTooLarge
		}
		return all, nil
	})
	if half := len(ids) / 2; errors.Is(err, errBatchTooLarge) && half > 0 {
		return append(s.updateBatch(ctx, ids[:half], change), s.updateBatch(ctx, ids[half:], change)...)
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

// planRoom returns the changed room and the writes that store it.
func planRoom(id string, current *mvccpb.KeyValue, change Change) (room.Room, []*pb.RequestOp, error) {
	before := room.New(id, time.Now())
	if current != nil {
		var err error
		if before, err = decodeRoom(current); err != nil {
			return room.Room{}, nil, err
		}
	}
	after := before.Clone()
	if err := change(&after); err != nil {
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
	if err != nil || bytes.Equal(value, current.GetValue()) {
		return before, nil, err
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

func assignedTo(relay string) string { return assignedPrefix + relay + "/" }

func decodeRoom(kv *mvccpb.KeyValue) (room.Room, error) {
	var r room.Room
	if err := r.UnmarshalJSON(kv.Value); err != nil {
		return room.Room{}, fmt.Errorf("store: %s: %w", kv.Key, err)
	}
	r.Revision = kv.ModRevision
	return r, nil
}

func readAll[T any](ctx context.Context, s *Store, prefix string, decode decoder[T]) ([]T, error) {
	response, err := s.readPrefix(ctx, prefix)
	if err != nil {
		return nil, err
	}
	return decodeAll(response.Kvs, decode)
}

func (s *Store) readPrefix(ctx context.Context, prefix string) (*pb.RangeResponse, error) {
	return s.read(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: prefixEnd(prefix)})
}

type decoder[T any] func(*mvccpb.KeyValue) (T, error)

func decodeAll[T any](kvs []*mvccpb.KeyValue, decode decoder[T]) ([]T, error) {
	values := make([]T, len(kvs))
	for i, kv := range kvs {
		var err error
		if values[i], err = decode(kv); err != nil {
			return nil, err
		}
	}
	return values, nil
}

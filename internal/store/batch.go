package store

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/platform/stack"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// batchRooms share a transaction. It is about 125 writes in a takeover, during which all others wait.
	batchRooms = 25
	// batchBytes ends a transaction sooner. etcd takes 1.5 MiB, and a room is written once more for each of its relays.
	batchBytes = 1 << 20
	// parallelBatches move a full relay's rooms in one round, where there are no successions.
	parallelBatches = 32
)

// Result is the outcome for one room of many. If change returned an error, Room is the record as it stands.
type Result struct {
	ID   string
	Room room.Room
	Err  error
}

// UpdateMany is Update for many rooms in a few transactions. Results are
// in the order of ids, which must differ. Calls of change do not overlap.
func (s *Store) UpdateMany(ctx context.Context, ids []string, change Change) []Result {
	return s.changeAll(ctx, ids, edit{change: change})
}

// UpsertMany is to Upsert what UpdateMany is to Update. Its change must not return ErrNotFound.
func (s *Store) UpsertMany(ctx context.Context, ids []string, change Change) []Result {
	return s.changeAll(ctx, ids, edit{change: change, upsert: true})
}

// UpdateKnown is UpdateMany for a relay's own rooms. It saves a read by starting from records that the caller
// had from the store, which may be out of date; one without a Revision gives only its ID. It hands
// over each result as soon as there is one, from any goroutine, so that no room waits for another.
func (s *Store) UpdateKnown(ctx context.Context, known []room.Room, change Change, done func([]Result)) {
	s.changeMany(ctx, known, edit{change: change}, done)
}

// UpdateJoined is UpdateKnown for joins, which an overloaded member refuses, and which are not sent twice only because the store is slow.
func (s *Store) UpdateJoined(ctx context.Context, known []room.Room, change Change, done func([]Result)) {
	s.UpdateKnown(context.WithValue(ctx, refusable{}, true), known, change, done)
}

func (s *Store) changeAll(ctx context.Context, ids []string, e edit) []Result {
	rooms, place := make([]room.Room, len(ids)), make(map[string]int, len(ids))
	for i, id := range ids {
		rooms[i].ID, place[id] = id, i
	}
	all := make([]Result, len(ids))
	s.changeMany(ctx, rooms, e, func(results []Result) {
		for _, result := range results {
			all[place[result.ID]] = result
		}
	})
	return all
}

func (s *Store) changeMany(ctx context.Context, known []room.Room, e edit, done func([]Result)) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	var changing sync.Mutex
	change := e.change
	e.change = func(r *room.Room) error {
		changing.Lock()
		defer changing.Unlock()
		return change(r)
	}
	slots := make(chan struct{}, parallelBatches)
	var batches sync.WaitGroup
	for rooms := range slices.Chunk(known, batchRooms) {
		slots <- struct{}{}
		batches.Go(func() {
			stack.Grow()
			// Rooms that lose their first round keep no later batch waiting.
			free := sync.OnceFunc(func() { <-slots })
			defer free()
			for b := s.newBatch(rooms); len(b.rooms) > 0; {
				results := s.playRound(ctx, b, e)
				free()
				done(results)
			}
		})
	}
	batches.Wait()
}

// batch holds the rooms that are still to be changed.
type batch struct {
	rooms []batchRoom
	// readAt is a revision no later than any at which a record was found missing. Zero asks for a read.
	readAt int64
}

type batchRoom struct {
	id      string
	current storedRoom
	read    bool // from the store during this call, and not the caller's guess
}

func (s *Store) newBatch(known []room.Room) *batch {
	b := &batch{}
	if s.Answering() {
		b.readAt = s.latest.Load()
	}
	for _, r := range known {
		guess := batchRoom{id: r.ID}
		if value, err := r.MarshalJSON(); r.Revision != 0 && err == nil {
			put := putOp(layout.Rooms+r.ID, value).GetRequestPut()
			guess.current.record = &mvccpb.KeyValue{Key: put.Key, Value: put.Value, ModRevision: r.Revision}
			if guess.current.predecessor = r.Predecessor; r.Predecessor != "" {
				guess.current.record.ModRevision--
			}
		} else {
			b.readAt = 0
		}
		b.rooms = append(b.rooms, guess)
	}
	return b
}

func (b *batch) read(ctx context.Context, s *Store) error {
	var keys []string
	for _, r := range b.rooms {
		keys = append(keys, ownKeys(r.id)...)
	}
	current, readAt, err := readKeys(ctx, append(keys, layout.LastSuccession), s.transact)
	if err != nil {
		return err
	}
	for i, own := range slices.Collect(slices.Chunk(current[:len(keys)], len(keys)/len(b.rooms))) {
		b.rooms[i].current, b.rooms[i].read = storedRoomOf(append(own, current[len(keys)]), readAt), true
	}
	b.readAt = readAt
	return nil
}

// swap makes the writes if the room is as it was planned from, and otherwise reads it.
func (r batchRoom) swap(readAt int64, guards []*pb.Compare, writes []*pb.RequestOp) *pb.TxnRequest {
	swap := ifUnchanged(layout.Rooms+r.id, r.current.record, readAt, guards, writes)
	for _, key := range roomKeys(r.id) {
		swap.Failure = append(swap.Failure, getOp(key))
	}
	return swap
}

func (r batchRoom) handedOver() (_ room.Room, moved bool) {
	if r.current.record == nil || r.current.handover == nil {
		return room.Room{}, false
	}
	record, err := decodeRoomOf(r.id, r.current.record)
	if err != nil {
		return room.Room{}, false
	}
	return handedOver(record, r.current.handover)
}

// fail ends the batch.
func (b *batch) fail(err error) (results []Result) {
	for _, r := range b.rooms {
		results = append(results, Result{ID: r.id, Err: err})
	}
	b.rooms = nil
	return results
}

// playRound makes one transaction, in which each room has its own compare-and-swap. It leaves in the batch those that lost, or did not fit.
func (s *Store) playRound(ctx context.Context, b *batch, e edit) (results []Result) {
	if b.readAt == 0 {
		if err := b.read(ctx, s); err != nil {
			return b.fail(err)
		}
	}
	var swaps []*pb.TxnRequest
	var planned []Result
	var guessed, postponed []batchRoom
	space, readAt := batchBytes, b.readAt
	b.rooms = slices.DeleteFunc(b.rooms, func(r batchRoom) bool {
		if space < 0 {
			postponed = append(postponed, r)
			return true
		}
		var changed room.Room
		var writes []*pb.RequestOp
		from, err := s.basisOf(ctx, r.id, r.current)
		if err == nil {
			changed, writes, err = s.planEdit(ctx, e, from)
		}
		switch {
		case err == nil && len(writes) > maxOps-batchRooms:
			results = append(results, Result{ID: r.id, Err: errTooManyWrites})
		case err == nil && len(writes) > 0:
			swap := r.swap(b.readAt, from.guards, writes)
			if e.promotes && !from.handedOver && changed.Owner != from.Owner {
				swap.Failure = slices.Insert(swap.Failure, 0, s.handoverOp(from.Room, changed))
			}
			if space -= proto.Size(swap); space < 0 && len(swaps) > 0 {
				postponed = append(postponed, r)
				return true
			}
			swaps, planned = append(swaps, swap), append(planned, Result{ID: r.id, Room: changed})
			return false
		case r.read:
			results = append(results, Result{r.id, changed, err})
		default: // only a commit can confirm a guess
			guessed = append(guessed, r)
		}
		return true
	})
	if len(swaps) > 0 {
		revision, outcomes, err := s.commitEach(ctx, swaps, b.readAt)
		if err != nil {
			results = append(results, b.fail(err)...)
		}
		b.rooms, b.readAt = nil, revision
		for i, outcome := range outcomes {
			if planned[i].Room.Revision = revision; outcome.won {
				results = append(results, planned[i])
			} else {
				s.counters.conflicts.Add(1)
				lost := batchRoom{planned[i].ID, storedRoomOf(outcome.current, revision), true}
				b.rooms = append(b.rooms, lost) // after a handover too, so that the watches show it
				if r, moved := lost.handedOver(); moved && e.promotes {
					results = append(results, Result{ID: r.ID, Room: r})
				}
			}
		}
	}
	if len(postponed) > 0 {
		b.rooms, b.readAt = append(postponed, b.rooms...), readAt
	}
	if len(guessed) > 0 {
		b.rooms, b.readAt = append(b.rooms, guessed...), 0
	}
	return results
}

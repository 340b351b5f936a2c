package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// maxChanges of single rooms go to the store at once from one node. The rest
	// wait here, where a burst of them does not delay a takeover or a read.
	maxChanges = 128
	// maxQueueWait leaves a change that does get its turn the time to finish.
	maxQueueWait = CallTimeout / 2
)

// refusable, in a context, marks the calls that an overloaded store refuses, so that it keeps up with takeovers and reads.
type refusable struct{}

// Change edits a room in place. It runs again, on a fresh copy, whenever another
// write got in first. An error abandons the write and is returned as it is.
type Change func(*room.Room) error

// Update changes a room and returns it as stored. If change alters nothing,
// nothing is written. A missing room gives ErrNotFound.
func (s *Store) Update(ctx context.Context, id string, change Change) (room.Room, error) {
	return s.UpdateFrom(ctx, room.Room{ID: id}, change)
}

// UpdateFrom is Update that saves a read, as UpdateKnown does. What change has
// seen may be out of date, unless the returned room has a Revision.
func (s *Store) UpdateFrom(ctx context.Context, known room.Room, change Change) (room.Room, error) {
	return s.changeOne(ctx, known, edit{change: change})
}

// Upsert is Update for a change that will be acknowledged. It writes even if change
// alters nothing, so that no earlier write to the room can land after it.
//
// For a missing room, change gets a new one with its recent calls and removals, whose Revision is zero. If it then
// returns ErrNotFound, the room stays missing, and no earlier creation can land either.
// A room that change leaves closed, and that no relay can be carrying, is deleted in the same write.
func (s *Store) Upsert(ctx context.Context, id string, change Change) (room.Room, error) {
	return s.changeOne(ctx, room.Room{ID: id}, edit{change: change, upsert: true, deletes: true})
}

func (s *Store) changeOne(ctx context.Context, known room.Room, e edit) (room.Room, error) {
	id := known.ID
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, refusable{}, true), CallTimeout)
	defer cancel()
	queued, stopQueueing := context.WithTimeout(ctx, maxQueueWait)
	defer stopQueueing()
	pass, ok := s.turns.take(id, queued.Done())
	if !ok {
		return room.Room{}, s.giveUpQueueing(errRoomBusy)
	}
	defer pass()
	if !s.changes.enter(queued.Done()) {
		return room.Room{}, s.giveUpQueueing(errOverloaded)
	}
	began := time.Now()
	defer func() { s.changes.leave(time.Since(began), isOverdue(ctx)) }()

	if known.Revision != 0 {
		var results []Result
		s.changeMany(ctx, []room.Room{known}, e, func(more []Result) { results = append(results, more...) })
		return results[0].Room, results[0].Err
	}
	swap := s.swapGuarded
	if e.upsert {
		swap = s.swapHopefully
	}
	var changed room.Room
	var refusal error
	revision, err := swap(ctx, roomKeys(id), func(current []*mvccpb.KeyValue, readAt int64) (_ []*pb.Compare, writes []*pb.RequestOp, _ error) {
		from, err := s.basisOf(ctx, id, storedRoomOf(current, readAt))
		if changed, refusal = (room.Room{}), err; err == nil {
			changed, writes, refusal = s.planEdit(ctx, e, from)
		}
		if len(writes) > maxOps {
			return nil, nil, errTooManyWrites
		}
		return from.guards, writes, nil
	})
	if err != nil {
		return room.Room{}, err
	}
	if revision != 0 && refusal == nil {
		changed.Revision = revision
	}
	return changed, refusal
}

// giveUpQueueing blames the queue if the store has answered others meanwhile.
func (s *Store) giveUpQueueing(full error) error {
	err := s.giveUp()
	if ago, ok := s.confirmedAgo(); ok && ago < maxQueueWait {
		return full
	}
	return err
}

// edit is a Change, and whether Update's rules or Upsert's apply to it.
type edit struct {
	change Change
	upsert bool
	// deletes says that a record which isSpent is not kept.
	deletes bool
	// promotes says that a write which loses is stored as a handover.
	promotes bool
}

// planEdit returns the changed room and the writes that store it.
func (s *Store) planEdit(ctx context.Context, e edit, from basis) (room.Room, []*pb.RequestOp, error) {
	if !from.exists && !e.upsert {
		return room.Room{}, nil, ErrNotFound
	}
	before, id := from.Room, from.ID
	refused := before
	if from.uncertain {
		refused.Revision = 0 // so that no relay serves it
	}
	after := before.Clone()
	after.Outbox.On = after.Outbox.On || s.delivered != nil
	after.Outbox.LessonReports = after.Outbox.On
	if s.Version() >= room.Lessons.Since {
		after.Attendance.NameLessons()
	}
	evidenceFailed := s.consult(ctx, &after, &before)
	s.suspendLost(&after)
	if err := e.change(&after); errors.Is(err, ErrNotFound) && !from.exists {
		writes, failure := missingOps(after)
		return room.Room{}, writes, cmp.Or(failure, err)
	} else if err != nil {
		return refused, nil, err
	}
	after.ID, after.Revision = id, before.Revision
	if after.Epoch < before.Epoch {
		return refused, nil, fmt.Errorf("store: the epoch of room %s would go back", id)
	}
	if err := after.Validate(); err != nil {
		return refused, nil, err
	}
	if needs := after.Needs(); needs.Since > before.Needs().Since {
		if err := s.Require(ctx, needs); err != nil {
			return refused, nil, err
		}
	}
	if e.deletes && from.exists && isSpent(after) && after.Attendance.Suspended == nil {
		writes, err := deleteOps(after, from)
		last, failure := s.trackDeletion(ctx, before)
		if err := cmp.Or(err, failure); err != nil {
			return refused, nil, err
		}
		after.Consult(nil)
		return after, append(writes, last...), nil
	}
	overflow := s.track(&before, &after)
	mends := after.Predecessor != before.Predecessor
	after.Predecessor = ""
	value, err := after.MarshalJSON()
	if err := cmp.Or(err, evidenceFailed()); err != nil {
		return refused, nil, err
	}
	if !e.upsert && !from.handedOver && !mends && len(overflow) == 0 { // not against the stored bytes, whose fields another program may order differently
		plain := before
		plain.Predecessor = ""
		if unchanged, err := plain.MarshalJSON(); err != nil || bytes.Equal(value, unchanged) {
			return before, nil, err
		}
	}
	relays := after.Relays()
	writes := append(unassign(id, from.holders, relays), putOp(layout.Rooms+id, value))
	if from.handedOver {
		writes = append(writes, deleteOp(layout.Handovers+id))
	}
	for _, relay := range relays {
		writes = append(writes, putOp(assignedTo(relay)+id, value))
	}
	return after, append(writes, overflow...), nil
}

// unassign deletes the copies that a room's relays hold, except those to keep.
func unassign(id string, holders, keep []string) []*pb.RequestOp {
	var writes []*pb.RequestOp
	for _, relay := range holders {
		if !slices.Contains(keep, relay) {
			writes = append(writes, deleteOp(assignedTo(relay)+id))
		}
	}
	return writes
}

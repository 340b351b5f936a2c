package store

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A takeover that loses its compare-and-swap to a change must not wait for the disks again. So the same
// transaction then stores it beside the record, and raises the record's revision, which voids all writes in flight.
//
// Invariant: a room is its record with the handover of the same revision applied. Every write starts from that,
// and deletes the handover. Until the next one, Get, List and the watches show the room as it was before.

// TakeOver is UpdateKnown for a change that promotes a standby, and does nothing else. A room's
// first result may be followed by a second.
func (s *Store) TakeOver(ctx context.Context, known []room.Room, promote Change, done func([]Result)) {
	s.changeMany(ctx, known, edit{change: promote, promotes: true}, done)
}

// storedRoom holds the values of roomKeys. Any may be nil.
type storedRoom struct{ record, handover, calls *mvccpb.KeyValue }

func roomKeys(id string) []string {
	return []string{layout.Rooms + id, layout.Handovers + id, layout.Calls + id}
}

func storedRoomOf(values []*mvccpb.KeyValue) storedRoom {
	return storedRoom{values[0], values[1], values[2]}
}

// handOver turns the record into the room.
func (s storedRoom) handOver(r *room.Room) {
	if s.handover.GetModRevision() == s.record.GetModRevision() {
		applyHandover(s.handover, r)
	}
}

// applyHandover takes a stored handover, or nil.
func applyHandover(stored *mvccpb.KeyValue, r *room.Room) {
	if stored == nil {
		return
	}
	var h room.Handover
	if unmarshal(stored, func(value []byte) error { return json.Unmarshal(value, &h) }) != nil {
		r.Release() // whichever standby it named is then a former owner
		return
	}
	h.Apply(r)
}

func (s storedRoom) room() (room.Room, error) {
	if s.record == nil {
		return room.Room{}, ErrNotFound
	}
	r, err := decodeRoom(s.record)
	if err == nil {
		s.handOver(&r)
	}
	return r, err
}

func noHandover(id string) *pb.Compare { return unwrittenSince(layout.Handovers+id, 0) }

// handoverOp stores the handover between two records, unless the room is gone or has one already.
func handoverOp(id string, from storedRoom, to room.Room) *pb.RequestOp {
	before, _ := from.room()                              // it has just been planned from
	value, _ := json.Marshal(room.HandoverOf(before, to)) // it has only plain fields
	touch := putOp(layout.Rooms+id, nil)
	touch.GetRequestPut().IgnoreValue = true
	return txnOp(&pb.TxnRequest{
		Compare: []*pb.Compare{modified(layout.Rooms+id, pb.Compare_GREATER, 0), noHandover(id)},
		Success: []*pb.RequestOp{touch, putOp(layout.Handovers+id, value)},
	})
}

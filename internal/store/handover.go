package store

import (
	"context"
	"encoding/json"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A takeover that loses its compare-and-swap must not wait for the disks again. So the same transaction then stores it
// beside the record, as a handover, which voids the writes in flight. See journal/succession.md.
//
// Invariant: a write starts from the record with the handover applied, if that is no older and still fits it. A succession applies only otherwise.
// The write deletes the handover. Until then, lists and watches show the room without it.
//
// Invariant: nobody acts on a handover unless the record has its revision. Releases 0.6 and 0.7 would write over any other.

// TakeOver is UpdateKnown for a change that promotes a standby, and does nothing else. A room's first result may be followed by a second.
func (s *Store) TakeOver(ctx context.Context, known []room.Room, promote Change, done func([]Result)) {
	s.changeMany(ctx, known, edit{change: promote, promotes: true}, done)
}

// handoverOp does nothing if the room is gone, or has a handover already.
//
// The standbys may have changed places, and the first may yet serve the room by a succession. So the handover passes over whoever is ahead by then.
func (s *Store) handoverOp(before, after room.Room) *pb.RequestOp {
	record, key := layout.Rooms+before.ID, layout.Handovers+before.ID
	put := jsonOp(key, room.Handover{From: before.Tenure(), To: after.Owner, Place: room.MaxStandbys, Complained: after.Complained})
	// Raising the record's revision would undo a later succession, so it takes a revision that lies between the last of those and the record.
	between := max(before.Revision-1, s.successions.last.Load())
	touch := putOp(record, nil)
	touch.GetRequestPut().IgnoreValue = true
	return txnOp(&pb.TxnRequest{
		Compare: []*pb.Compare{modified(record, pb.Compare_GREATER, 0), unwrittenSince(key, 0)},
		Success: []*pb.RequestOp{put, txnOp(&pb.TxnRequest{
			Compare: []*pb.Compare{unwrittenSince(layout.LastSuccession, between), modified(record, pb.Compare_GREATER, between)}, Success: []*pb.RequestOp{touch},
		})},
	})
}

// handedOver gives the room of a record, if a stored handover has moved it for good. That may be nil.
func handedOver(record room.Room, stored *mvccpb.KeyValue) (r room.Room, moved bool) {
	if stored.GetModRevision() != record.Revision {
		return record, false
	}
	return withHandover(record, stored)
}

// withHandover also applies one that only the next write makes certain.
func withHandover(record room.Room, stored *mvccpb.KeyValue) (r room.Room, moved bool) {
	if stored.GetModRevision() < record.Revision {
		return record, false
	}
	r = record.Clone()
	if applyHandover(stored, &r); r.Tenure() == record.Tenure() {
		return record, false
	}
	return r.MovedFrom(record, stored.ModRevision), true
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

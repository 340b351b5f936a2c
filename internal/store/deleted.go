package store

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Delete removes a room's record if it exists and passes the test. One whose lesson awaits its bill from lost history stays.
func (s *Store) Delete(ctx context.Context, id string, test func(room.Room) bool) error {
	_, err := s.swapGuarded(ctx, roomKeys(id), func(current []*mvccpb.KeyValue, readAt int64) ([]*pb.Compare, []*pb.RequestOp, error) {
		if current[0] == nil {
			return nil, nil, nil
		}
		from, err := s.basisOf(ctx, id, storedRoomOf(current, readAt))
		if err != nil || !test(from.Room) || s.awaitsRecovery(from.Room) {
			return nil, nil, err
		}
		writes, err := deleteOps(from.Room, from)
		last, failure := s.trackDeletion(ctx, from.Room)
		return from.guards, append(writes, last...), cmp.Or(err, failure)
	})
	return err
}

// DeleteClosed removes the record that Upsert returned for a closing, unless it has gone with that, or changed since.
func (s *Store) DeleteClosed(ctx context.Context, closed room.Room) error {
	if isSpent(closed) {
		return nil
	}
	return s.Delete(ctx, closed.ID, func(record room.Room) bool { return record.Revision == closed.Revision })
}

// isSpent reports whether a room is closed, and no relay has to confirm that.
func isSpent(r room.Room) bool { return r.Closed && len(r.Clients) == 0 && len(r.Former) == 0 }

// deleteOps removes a room's record, and its copies.
func deleteOps(r room.Room, from basis) ([]*pb.RequestOp, error) {
	writes := append(unassign(r.ID, from.holders, nil), deleteOp(layout.Rooms+r.ID))
	if from.handedOver {
		writes = append(writes, deleteOp(layout.Handovers+r.ID))
	}
	missing, err := missingOps(r)
	return append(writes, missing...), err
}

// A missing room's recent calls and removals are kept for a sweep interval or two, and a new record starts with them.
// Otherwise a late call could make a deleted room again, or change its successor. They are written only with the room's fence.
type storedCalls struct {
	Calls   room.Calls           `json:"calls"`
	Removed map[string]time.Time `json:"removed,omitempty"`
}

// missingOps leaves a room missing, voids every creation in flight, and keeps the room's calls.
func missingOps(r room.Room) ([]*pb.RequestOp, error) {
	writes := []*pb.RequestOp{fenceOp(layout.Rooms + r.ID)}
	if len(r.Calls) == 0 {
		return writes, nil
	}
	value, err := json.Marshal(storedCalls{r.Calls, r.Removed})
	return append(writes, putOp(layout.Calls+r.ID, value)), err
}

// recall takes a value of layout.Calls, or nil. One that cannot be read may have barred any call,
// so it bars all until it is swept, or the room is deleted again.
func recall(fresh *room.Room, stored *mvccpb.KeyValue) error {
	if stored == nil {
		return nil
	}
	var kept storedCalls
	err := unmarshal(stored, func(value []byte) error { return json.Unmarshal(value, &kept) })
	fresh.Calls, fresh.Removed = kept.Calls, kept.Removed
	return err
}

// dropCalls deletes those that have not been written since a revision.
func (s *Store) dropCalls(ctx context.Context, since int64) error {
	return s.dropEach(ctx, layout.Calls, func(revision int64) bool { return revision <= since })
}

// dropEach deletes the keys with a prefix whose last write is old.
func (s *Store) dropEach(ctx context.Context, prefix string, isOld func(revision int64) bool) error {
	const step = 100
	for from := prefix; ; {
		page, err := s.read(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: prefixEnd(prefix), Limit: step, KeysOnly: true})
		if err != nil || len(page.Kvs) == 0 {
			return err
		}
		writes := []*pb.RequestOp{putOp(layout.Barrier, nil)} // as in dropReceipts
		for _, kv := range page.Kvs {
			key := string(kv.Key)
			if from = key + "\x00"; isOld(kv.ModRevision) {
				writes = append(writes, txnOp(&pb.TxnRequest{Compare: []*pb.Compare{unwrittenSince(key, kv.ModRevision)}, Success: []*pb.RequestOp{deleteOp(key)}}))
			}
		}
		if len(writes) == 1 {
			continue
		}
		if _, err := s.transact(ctx, &pb.TxnRequest{Success: writes}); err != nil {
			return err
		}
	}
}

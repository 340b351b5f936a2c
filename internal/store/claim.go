package store

import (
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A node that hears from the store sooner than a standby can beat its takeover with one change after another.
// So a takeover that loses leaves a claim, which voids the writes in flight and makes changes wait for the next try.
//
// A claim alters no room: it is an empty handover, newer than the record. Every write deletes it.

const (
	// yieldFor spans a write on slow disks, and ends the wait for a standby that has died.
	yieldFor  = CallTimeout / 2
	yieldStep = 50 * time.Millisecond
)

var errClaimed = errors.New("store: a takeover goes first")

func isTakeover(before, after room.Room) bool {
	return before.Owner != "" && after.Owner != "" && after.Owner != before.Owner
}

// claimOp does nothing if the room is gone, or has a handover or a claim.
func claimOp(id string) *pb.RequestOp {
	return txnOp(&pb.TxnRequest{
		Compare: []*pb.Compare{modified(layout.Rooms+id, pb.Compare_GREATER, 0), unwrittenSince(layout.Handovers+id, 0)},
		Success: []*pb.RequestOp{jsonOp(layout.Handovers+id, room.Handover{})},
	})
}

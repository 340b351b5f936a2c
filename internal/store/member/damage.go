package member

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/checksum"
	"github.com/brightbay/brightrelay/internal/wait"
)

var errDamaged = errors.New("a record on the disk does not match its checksum")

// awaitDamage returns true when the member should replace its database, or false when ctx ends.
// While the quorum needs it, it goes on, and others answer for its bad records.
func (m *Member) awaitDamage(ctx context.Context, etcd *running) bool {
	for wait.Sleep(ctx, readPause) {
		if etcd.damaged.Load() && m.othersHaveQuorum(ctx) && m.restartLimit.Allow() {
			return true
		}
	}
	return false
}

// isDamaged reports whether an answer holds a record that has changed on the disk.
func isDamaged(answer any) bool {
	switch a := answer.(type) {
	case *pb.RangeResponse:
		return slices.ContainsFunc(a.GetKvs(), func(kv *mvccpb.KeyValue) bool { return !checksum.Holds(kv.Key, kv.Value) })
	case *pb.TxnResponse:
		return slices.ContainsFunc(a.GetResponses(), func(r *pb.ResponseOp) bool { return isDamaged(r.GetResponseRange()) })
	}
	return false
}

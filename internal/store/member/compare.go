package member

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// For each comparison in a write, etcd's applying thread would fetch, check and decode the whole record.
// Writes compare only revisions, which its index has in memory, and the label, which never changes.

// Read is asked for the shared buffer only to decide a write's comparisons.
func (kv guardedKV) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	read := kv.WatchableKV.Read(mode, trace)
	if mode == mvcc.SharedBufReadTxMode {
		return indexRead{read, kv.guard}
	}
	return read
}

// indexRead gives no value but the label's.
type indexRead struct {
	mvcc.TxnRead
	guard *guard
}

func (r indexRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	found, err := r.TxnRead.Range(ctx, key, end, mvcc.RangeOptions{FastKeysOnly: true})
	if err != nil || string(key) != layout.Label || len(found.KVs) == 0 {
		return found, err
	}
	if label := r.guard.label.Load(); label != nil && mvcc.BytesToRev(label.revision).Main == found.KVs[0].ModRevision {
		found.KVs[0].Value = label.value
		return found, nil
	}
	return r.TxnRead.Range(ctx, key, end, options)
}

// refuseUnsupported keeps out of the log what this member would apply wrongly.
func refuseUnsupported(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if txn, ok := request.(*pb.TxnRequest); ok && comparesValue(txn) {
		return nil, grpcstatus.Error(codes.InvalidArgument, "this store compares only revisions")
	}
	if _, ok := request.(*pb.LeaseGrantRequest); ok { // at its end, etcd counts on a lock that bufferedWrite does not take
		return nil, grpcstatus.Error(codes.InvalidArgument, "this store has no leases")
	}
	return handle(ctx, request)
}

func comparesValue(txn *pb.TxnRequest) bool {
	nested := func(op *pb.RequestOp) bool { return comparesValue(op.GetRequestTxn()) }
	return slices.ContainsFunc(txn.GetSuccess(), nested) || slices.ContainsFunc(txn.GetFailure(), nested) ||
		slices.ContainsFunc(txn.GetCompare(), func(c *pb.Compare) bool {
			isLabel := string(c.Key) == layout.Label && len(c.RangeEnd) == 0
			return c.Target == pb.Compare_LEASE || c.Target == pb.Compare_VALUE && !isLabel
		})
}

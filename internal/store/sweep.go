package store

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// sweepInterval is the least time for which history and receipts are kept. It is
// far above CallTimeout, and long enough to page through a backup. At 2,000 writes
// a second, two intervals of history are about 200 MB.
const sweepInterval = 30 * time.Second

// keepSweeping bounds the store's size. Every node runs it, and sweeps if the mark
// of the last sweep has not moved for an interval of its own clock.
func (s *Store) keepSweeping(ctx context.Context) {
	seen := int64(-1)
	for {
		mark, err := s.sweep(ctx, seen)
		if err == nil {
			seen = mark
		}
		if !sleep(ctx, sweepInterval) {
			return
		}
	}
}

// sweep drops the receipts and history from before the mark, if that is still
// the mark, and sets a new one. It returns the mark that is then in place.
func (s *Store) sweep(ctx context.Context, mark int64) (int64, error) {
	response, err := s.transact(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{modified(sweepKey, pb.Compare_EQUAL, mark)},
		Success: []*pb.RequestOp{putOp(sweepKey, nil), deleteRangeOp(receiptPrefix, receiptsFrom(max(mark, 0)))},
		Failure: []*pb.RequestOp{getOp(sweepKey)},
	})
	if err != nil {
		return 0, err
	}
	moved := response.Header.Revision
	if !response.Succeeded {
		found := response.Responses[0].GetResponseRange().Kvs
		if len(found) == 0 {
			return 0, nil
		}
		// The mark may have been moved by another copy of this very call, so
		// compact all the same: what was the mark an interval ago is old enough.
		moved = found[0].ModRevision
	}
	if mark > 0 {
		_, err = hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.CompactionResponse, error) {
			return kv.Compact(ctx, &pb.CompactionRequest{Revision: mark})
		})
		if err != nil && !errors.Is(err, ErrCompacted) {
			s.log.Warn("store history was not compacted", "error", err)
		}
	}
	return moved, nil
}

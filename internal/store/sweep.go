package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/layout"
)

// sweepInterval is the least time for which history and receipts are kept. It is
// long enough to page through a backup, and to compact the largest store gently.
// Two intervals of 2,000 writes a second are about 1.5 GB.
const sweepInterval = 3 * time.Minute

// keepSweeping bounds the store's size. Every node runs it, and sweeps if the mark
// of the last sweep has not moved for an interval of its own clock.
func (s *Store) keepSweeping(ctx context.Context) {
	seen := int64(-1)
	for {
		mark, err := s.sweep(ctx, seen)
		if err == nil {
			seen = mark
		}
		if !wait.Sleep(ctx, sweepInterval) {
			return
		}
	}
}

// sweep moves the mark if it is still the one that was seen, and then drops the
// receipts, calls, successions and history from before it. It returns the mark that is then in place.
func (s *Store) sweep(ctx context.Context, seen int64) (int64, error) {
	var mark int64
	moved, err := s.swap(ctx, []string{layout.Sweep}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		if mark = current[0].GetModRevision(); mark != seen {
			return nil, nil
		}
		return []*pb.RequestOp{putOp(layout.Sweep, nil)}, nil
	})
	if err != nil || moved == 0 {
		return mark, err
	}
	if mark > 0 {
		if err := errors.Join(s.dropReceipts(ctx, mark), s.dropCalls(ctx, mark), s.dropTakes(ctx), s.dropRemains(ctx), s.dropSuccessions(ctx, mark), s.compact(ctx, mark)); err != nil {
			s.log.Warn("the store was not swept", "error", err)
		}
	}
	return moved, nil
}

func (s *Store) dropReceipts(ctx context.Context, before int64) error {
	return s.dropRange(ctx, layout.Receipts, receiptsFrom(before), 0)
}

// dropRange goes in steps, since all other writes wait for each. It stops at a key that is not proven to have an age.
func (s *Store) dropRange(ctx context.Context, from, until string, age time.Duration) error {
	const step = 500
	for more := true; more; {
		old, err := s.read(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(until), Limit: step, KeysOnly: true})
		due := old.GetKvs()
		if young := slices.IndexFunc(due, func(kv *mvccpb.KeyValue) bool { return s.AgeOf(kv.ModRevision) < age }); young >= 0 {
			due = due[:young]
		}
		if err != nil || len(due) == 0 {
			return err
		}
		end := string(due[len(due)-1].Key) + "\x00"
		// The put makes a revision on every member, also on one where a damaged key leaves nothing to delete.
		if _, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{deleteRangeOp(from, end), putOp(layout.Barrier, nil)}}); err != nil {
			return err
		}
		more = old.More
	}
	return nil
}

func (s *Store) compact(ctx context.Context, before int64) error {
	_, err := hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.CompactionResponse, error) {
		if err := s.checkEndpoint(ctx, kv); err != nil {
			return nil, err
		}
		return kv.Compact(ctx, &pb.CompactionRequest{Revision: before})
	})
	if errors.Is(err, ErrCompacted) { // by another copy of this call
		return nil
	}
	if status.Code(err) == codes.PermissionDenied {
		return fmt.Errorf("etcd does not let this user compact its history, which grows until etcd is full: grant the user the role root: %w", err)
	}
	return err
}

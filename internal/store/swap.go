package store

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxOps is what etcd allows in a transaction by default, less one for the receipt.
const maxOps = 127

// plan turns the present values of some keys (nil if missing) into the writes to make.
type plan func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error)

// swap reads the keys, and makes the planned writes if none of the keys has
// changed meanwhile; otherwise it plans again. It returns the revision of the
// write, or zero if the plan was to write nothing.
func (s *Store) swap(ctx context.Context, keys []string, plan plan) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for conflicts := 0; ; conflicts++ {
		current, readAt, err := s.readKeys(ctx, keys)
		if err != nil {
			return 0, err
		}
		writes, err := plan(current)
		if err != nil || len(writes) == 0 {
			return 0, err
		}
		revision, err := s.commit(ctx, keys, current, readAt, writes)
		if err != nil || revision != 0 {
			return revision, err
		}
		s.counters.conflicts.Add(1)
		// Writers of one room would otherwise collide round after round.
		time.Sleep(mathrand.N(time.Millisecond << min(conflicts, 5)))
	}
}

func (s *Store) readKeys(ctx context.Context, keys []string) ([]*mvccpb.KeyValue, int64, error) {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		request.Success = append(request.Success, getOp(key))
	}
	response, err := s.transact(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	current := make([]*mvccpb.KeyValue, len(keys))
	for i, r := range response.Responses {
		if kvs := r.GetResponseRange().Kvs; len(kvs) > 0 {
			current[i] = kvs[0]
		}
	}
	return current, response.Header.Revision, nil
}

// commit makes the writes if the keys are still as they were read, and returns
// their revision, or zero if not.
//
// The transaction may be sent several times, and the copy that is answered need not
// be the first to arrive, nor the last. So it leaves a receipt, which outlives later
// writes to the same keys, and by which the other copies recognise their success.
func (s *Store) commit(ctx context.Context, keys []string, current []*mvccpb.KeyValue, readAt int64, writes []*pb.RequestOp) (int64, error) {
	receipt := receiptsFrom(readAt) + "/" + rand.Text()[:16]
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{modified(receipt, pb.Compare_EQUAL, 0)},
		Success: append(writes, putOp(receipt, nil)),
		Failure: []*pb.RequestOp{getOp(receipt)},
	}
	for i, key := range keys {
		request.Compare = append(request.Compare, modified(key, pb.Compare_EQUAL, current[i].GetModRevision()))
	}
	if slices.Contains(current, nil) {
		// A missing key can come and go, so a late copy could pass where this one
		// failed. A failure therefore leaves a mark too. Once either mark may have
		// been swept, the sweep itself stops the copy.
		failed := receipt + "/failed"
		request.Failure = append(request.Failure, putOp(failed, nil))
		request.Compare = append(request.Compare, modified(failed, pb.Compare_EQUAL, 0), modified(sweepKey, pb.Compare_LESS, readAt+1))
	}
	response, err := s.transact(ctx, request)
	if err != nil {
		return 0, err
	}
	if response.Succeeded {
		return response.Header.Revision, nil
	}
	if found := response.Responses[0].GetResponseRange().Kvs; len(found) > 0 {
		return found[0].ModRevision, nil
	}
	if ctx.Err() != nil { // after a long pause, the receipt may have been swept
		return 0, ErrUnavailable
	}
	return 0, nil
}

// receiptsFrom sorts before the receipts of writes planned at the revision or later.
func receiptsFrom(revision int64) string { return fmt.Sprintf("%s%016x", receiptPrefix, revision) }

func modified(key string, result pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{
		Key: []byte(key), Target: pb.Compare_MOD, Result: result,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

func getOp(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

func putOp(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func deleteOp(key string) *pb.RequestOp { return deleteRangeOp(key, "") }

func deleteRangeOp(from, to string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{
		RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(from), RangeEnd: []byte(to)},
	}}
}

// prefixEnd is the first key after all those with a prefix that ends in a slash.
func prefixEnd(prefix string) []byte { return []byte(prefix[:len(prefix)-1] + "0") }

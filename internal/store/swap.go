package store

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// maxOps is what etcd allows in a transaction by default, less the receipt and the label.
const maxOps = 126

// plan turns the present values of some keys (nil if missing) into the writes to make.
type plan func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error)

// swap reads the keys, and makes the planned writes if none of the keys has
// changed meanwhile; otherwise it plans again. It returns the revision of the
// write, or zero if the plan was to write nothing.
func (s *Store) swap(ctx context.Context, keys []string, plan plan) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for conflicts := 0; ; conflicts++ {
		current, readAt, err := readKeys(ctx, keys, s.transact)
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
		time.Sleep(rand.N(time.Millisecond << min(conflicts, 5)))
	}
}

// swapHopefully is swap for a plan that nearly always writes. Its first try reads what one
// member holds, which saves asking the quorum: if that was out of date, the commit fails.
func (s *Store) swapHopefully(ctx context.Context, keys []string, plan plan) (int64, error) {
	if current, readAt, err := readKeys(ctx, keys, s.readOneMember); err == nil {
		if writes, err := plan(current); err == nil && len(writes) > 0 {
			if revision, err := s.commit(ctx, keys, current, readAt, writes); err != nil || revision != 0 {
				return revision, err
			}
		}
	}
	return s.swap(ctx, keys, plan)
}

type transactor func(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error)

func readKeys(ctx context.Context, keys []string, transact transactor) ([]*mvccpb.KeyValue, int64, error) {
	request := &pb.TxnRequest{}
	for _, key := range keys {
		request.Success = append(request.Success, getOp(key))
	}
	response, err := transact(ctx, request)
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
// be the first to arrive, nor the last. Once one copy has been tried, all others fail.
// By the receipt they tell whether that one succeeded.
func (s *Store) commit(ctx context.Context, keys []string, current []*mvccpb.KeyValue, readAt int64, writes []*pb.RequestOp) (int64, error) {
	// Keys that were read in time make the write safe however late it lands. After a pause, ctx may not know that time is up.
	if end, limited := ctx.Deadline(); limited && time.Now().After(end) {
		s.counters.unavailable.Add(1)
		return 0, ErrUnavailable
	}
	receipt := s.receipts.take(readAt)
	request := &pb.TxnRequest{
		Success: append(writes, putOp(receipt.key, nil)),
		Failure: []*pb.RequestOp{getOp(receipt.key)},
	}
	for i, key := range keys {
		request.Compare = append(request.Compare, modified(key, pb.Compare_EQUAL, current[i].GetModRevision()))
		if current[i] == nil {
			request.Compare = append(request.Compare, unwrittenSince(fenceOf(key), readAt))
		}
	}
	response, err := s.transact(ctx, request)
	if err != nil {
		return 0, err // a copy may still write the receipt, so it is not used again
	}
	defer s.receipts.giveBack(receipt, response.Header.Revision)
	if response.Succeeded {
		return response.Header.Revision, nil
	}
	if found := response.Responses[0].GetResponseRange().Kvs; len(found) > 0 && found[0].ModRevision > readAt {
		return found[0].ModRevision, nil
	}
	if ctx.Err() != nil { // after a long pause, the receipt may have been swept
		return 0, ErrUnavailable
	}
	return 0, nil
}

// fenceOf names the key that stands in for another while that is missing. A missing
// key has no revision, so a late write could not tell that it has come and gone.
// Keys share fences, which bounds their number and costs only a rare retry.
func fenceOf(key string) string {
	const fences = 1 << 14 // part of the stored format
	return fmt.Sprintf("%s%04x", fencePrefix, crc32.ChecksumIEEE([]byte(key))%fences)
}

// fenceOp voids every write in flight that found the key missing. Each deletion needs it.
func fenceOp(key string) *pb.RequestOp { return putOp(fenceOf(key), nil) }

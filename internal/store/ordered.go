package store

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// ordered is hedged, but fails the Store if an answer is older than an earlier
// one. Then the store was rebuilt, and what this node holds would mask its records.
func ordered[T interface{ GetHeader() *pb.ResponseHeader }](
	ctx context.Context, s *Store, call func(context.Context, pb.KVClient) (T, error),
) (T, error) {
	floor, began := s.latest.Load(), time.Since(s.opened)
	answer, err := hedged(ctx, s, call)
	if err != nil {
		return answer, err
	}
	revision := answer.GetHeader().GetRevision()
	if revision < floor {
		s.fail(fmt.Errorf("it went back from revision %d to %d, so it was replaced: restart this node", floor, revision))
		return answer, ErrUnavailable
	}
	raise(&s.latest, revision)
	raise(&s.confirmed, int64(began))
	return answer, nil
}

func raise(highest *atomic.Int64, to int64) {
	for seen := highest.Load(); seen < to && !highest.CompareAndSwap(seen, to); {
		seen = highest.Load()
	}
}

func (s *Store) read(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return ordered(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.RangeResponse, error) {
		return kv.Range(ctx, request)
	})
}

func (s *Store) transact(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	return ordered(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.TxnResponse, error) {
		return kv.Txn(ctx, request)
	})
}

// readOneMember makes a transaction's reads without the quorum. The answer may be out of
// date, but not by more than CallTimeout: a receipt is named, and swept, by its revision.
func (s *Store) readOneMember(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if ago, ok := s.confirmedAgo(); !ok || ago > CallTimeout {
		return s.transact(ctx, request)
	}
	for _, op := range request.Success {
		op.GetRequestRange().Serializable = true
	}
	floor := s.latest.Load()
	response, err := hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.TxnResponse, error) {
		return kv.Txn(ctx, request)
	})
	if err == nil && response.Header.Revision < floor {
		return nil, ErrUnavailable
	}
	return response, err
}

// confirmedAgo is how long ago a call began that a quorum has answered, if there was one.
func (s *Store) confirmedAgo() (time.Duration, bool) {
	began := time.Duration(s.confirmed.Load())
	return time.Since(s.opened) - began, began > 0
}

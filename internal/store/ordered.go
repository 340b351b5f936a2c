package store

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// transact returns only an answer of the known store that is no older than any before it.
func (s *Store) transact(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for {
		began := time.Since(s.opened)
		response, inOrder, err := s.sendLabelled(ctx, request)
		if err != nil {
			return nil, err
		}
		if inOrder {
			raise(&s.latest, response.Header.Revision)
			raise(&s.confirmed, int64(began))
			return response, nil
		}
		// Either the store was replaced, or one member's read was stale, as in some releases of etcd after a pause.
		if err := s.identify(ctx); err != nil {
			return nil, err
		}
		s.counters.hedges.Add(1)
		s.preferred.Store((s.preferred.Load() + 1) % int32(len(s.endpoints)))
	}
}

func (s *Store) sendLabelled(ctx context.Context, request *pb.TxnRequest) (_ *pb.TxnResponse, inOrder bool, _ error) {
	known, err := s.knownLabel(ctx)
	if err != nil {
		return nil, false, err
	}
	floor := s.latest.Load()
	response, err := s.send(ctx, known.labelled(request))
	if err != nil {
		return nil, false, err
	}
	return response, labelIn(response) == known && response.Header.Revision >= floor, nil
}

func (s *Store) send(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if s.replaced.Load() {
		return nil, ErrUnavailable
	}
	return hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.TxnResponse, error) {
		return kv.Txn(ctx, request)
	})
}

func raise(highest *atomic.Int64, to int64) {
	for seen := highest.Load(); seen < to && !highest.CompareAndSwap(seen, to); {
		seen = highest.Load()
	}
}

func (s *Store) read(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if request.Limit > 0 {
		return s.readPage(ctx, request)
	}
	response, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: request}}}})
	if err != nil {
		return nil, err
	}
	found := response.Responses[0].GetResponseRange()
	found.Header = response.Header
	return found, nil
}

// readPage is read for a request with a limit, which in a transaction would visit every later key.
// So it goes by itself, between two calls that show which store answers. The first gives its revision.
func (s *Store) readPage(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if request.Revision == 0 {
		present, err := s.probe(ctx)
		if err != nil {
			return nil, err
		}
		request.Revision = present
	}
	page, err := hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.RangeResponse, error) {
		return kv.Range(ctx, request)
	})
	if err != nil {
		return nil, err
	}
	page.Header.Revision = request.Revision
	_, err = s.probe(ctx)
	return page, err
}

// probe returns the store's revision.
func (s *Store) probe(ctx context.Context) (int64, error) {
	response, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{getOp(sweepKey)}})
	return response.GetHeader().GetRevision(), err
}

// readOneMember makes a transaction's reads without the quorum. The answer may be out of date, but not by more than CallTimeout.
func (s *Store) readOneMember(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !s.Answering() {
		return s.transact(ctx, request)
	}
	for _, op := range request.Success {
		op.GetRequestRange().Serializable = true
	}
	response, inOrder, err := s.sendLabelled(ctx, request)
	if err == nil && !inOrder {
		return nil, ErrUnavailable
	}
	return response, err
}

// Answering reports whether a quorum has answered within CallTimeout. The latest
// revision is then recent enough to name a receipt, which is swept by its name.
func (s *Store) Answering() bool {
	ago, ok := s.confirmedAgo()
	return ok && ago <= CallTimeout
}

// confirmedAgo is how long ago a call began that a quorum has answered, if there was one.
func (s *Store) confirmedAgo() (time.Duration, bool) {
	began := time.Duration(s.confirmed.Load())
	return time.Since(s.opened) - began, began > 0
}

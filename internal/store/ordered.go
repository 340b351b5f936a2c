package store

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
)

// transact returns only an answer of the known store that is no older than any before it.
func (s *Store) transact(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if writesRoom(request) {
		s.counters.writes.Add(1)
		s.counters.writtenBytes.Add(uint64(proto.Size(request)))
	}
	return s.confirm(ctx, request, s.isExternal())
}

func writesRoom(request *pb.TxnRequest) bool {
	return slices.ContainsFunc(request.GetSuccess(), func(op *pb.RequestOp) bool {
		return bytes.HasPrefix(op.GetRequestPut().GetKey(), []byte(layout.Rooms)) || writesRoom(op.GetRequestTxn())
	})
}

// confirm is transact. Some releases of etcd can answer a read from the past after a pause, and this
// node may have seen nothing later. With viaLog a read goes through raft's log, as a write does.
func (s *Store) confirm(ctx context.Context, request *pb.TxnRequest, viaLog bool) (*pb.TxnResponse, error) {
	began := time.Since(s.opened)
	response, err := s.sendLabelled(ctx, request, s.latest.Load, viaLog)
	if err != nil {
		return nil, err
	}
	raise(&s.latest, response.Header.Revision)
	raise(&s.confirmed, int64(began))
	return response, nil
}

// sendLabelled takes an answer of another store, or from before the floor, for that endpoint's refusal.
func (s *Store) sendLabelled(ctx context.Context, request *pb.TxnRequest, floorNow func() int64, viaLog bool) (*pb.TxnResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	known, err := s.knownSource(ctx)
	if err != nil {
		return nil, err
	}
	floor := floorNow() // only now, since identifying the store sets the first
	labelled := known.label.labelled(request)
	if viaLog && len(labelled.Compare) == 0 { // with nothing to compare, this branch is never taken
		labelled.Failure = []*pb.RequestOp{deleteOp(layout.Receipts)}
	}
	if ctx.Value(refusable{}) != nil {
		ctx = metadata.AppendToOutgoingContext(ctx, member.RefusableHeader, "1")
	}
	if slices.ContainsFunc(request.Success, isWrite) {
		ctx = context.WithValue(ctx, writing{}, true)
	}
	return hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.TxnResponse, error) {
		response, err := kv.Txn(ctx, labelled)
		if err == nil && (s.sourceOf(known.label.answering(labelled, response), response.Header) != known || response.Header.Revision < floor) {
			return nil, s.doubt()
		}
		return response, err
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
	return s.readShort(ctx, request)
}

// readShort makes one call where a page makes five. It is for a range with few keys, whatever its limit.
func (s *Store) readShort(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{rangeOp(request)}})
	if err != nil {
		return nil, err
	}
	found := response.Responses[0].GetResponseRange()
	found.Header = response.Header
	return found, nil
}

// readPage is read for a request with a limit, which in a transaction would visit every later key.
// So it goes by itself, between two calls that show which store answers.
func (s *Store) readPage(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	if request.Revision == 0 {
		present, err := s.transact(ctx, probeRequest())
		if err != nil {
			return nil, err
		}
		request.Revision = present.Header.Revision
	}
	page, err := hedged(ctx, s, func(ctx context.Context, kv pb.KVClient) (*pb.RangeResponse, error) {
		if err := s.checkEndpoint(ctx, kv); err != nil {
			return nil, err
		}
		page, err := kv.Range(ctx, request)
		if err != nil {
			return nil, err
		}
		return page, s.checkEndpoint(ctx, kv)
	})
	if err != nil {
		return nil, err
	}
	page.Header.Revision = request.Revision
	return page, s.probe(ctx)
}

// probe shows that the store answers, and has not gone back.
func (s *Store) probe(ctx context.Context) error {
	_, err := s.confirm(ctx, probeRequest(), false)
	return err
}

func probeRequest() *pb.TxnRequest {
	return &pb.TxnRequest{Success: []*pb.RequestOp{getOp(layout.Sweep)}}
}

// readOneMember makes a transaction's reads without the quorum. The answer may be out of date, but not by more than CallTimeout.
func (s *Store) readOneMember(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !s.Answering() {
		return s.transact(ctx, request)
	}
	for _, op := range request.Success {
		op.GetRequestRange().Serializable = true
	}
	floor := s.latest.Load()
	response, err := s.sendLabelled(ctx, request, noFloor, false)
	if err == nil && response.Header.Revision < floor {
		return nil, ErrUnavailable
	}
	return response, err
}

// noFloor is for a read without the quorum, where a member that lags is no cause for doubt.
func noFloor() int64 { return 0 }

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

package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// maxOps is what etcd allows in a transaction by default, less the receipt and the label.
const maxOps = 126

var errTooManyWrites = errors.New("store: too many writes for one transaction")

// plan turns the present values of some keys (nil if missing) into the writes to make.
type plan func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error)

// swap reads the keys, and makes the planned writes if the first has not
// changed meanwhile; otherwise it plans again. It returns the revision of the
// write, or zero if the plan was to write nothing.
func (s *Store) swap(ctx context.Context, keys []string, plan plan) (int64, error) {
	return s.swapGuarded(ctx, keys, func(current []*mvccpb.KeyValue, _ int64) ([]*pb.Compare, []*pb.RequestOp, error) {
		writes, err := plan(current)
		return nil, writes, err
	})
}

// guardedPlan is a plan whose writes have further conditions. One that has failed must fail for good.
type guardedPlan func(current []*mvccpb.KeyValue, readAt int64) (guards []*pb.Compare, writes []*pb.RequestOp, err error)

func (s *Store) swapGuarded(ctx context.Context, keys []string, plan guardedPlan) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for conflicts := 0; ; conflicts++ {
		current, readAt, err := readKeys(ctx, keys, s.transact)
		if err != nil {
			return 0, err
		}
		guards, writes, err := plan(current, readAt)
		if err != nil || len(writes) == 0 {
			return 0, err
		}
		revision, outcome, err := s.commit(ctx, ifUnchanged(keys[0], current[0], readAt, guards, writes), readAt)
		if err != nil || outcome.won {
			return revision, err
		}
		s.counters.conflicts.Add(1)
		// Writers of one room would otherwise collide round after round.
		time.Sleep(rand.N(time.Millisecond << min(conflicts, 5)))
	}
}

// swapHopefully is swapGuarded for a plan that nearly always writes. Its first try reads what one
// member holds, which saves asking the quorum: if that was out of date, the commit fails.
// It reads and compares the restores' waits too, which saves its acknowledgement a call.
func (s *Store) swapHopefully(ctx context.Context, keys []string, plan guardedPlan) (int64, error) {
	if current, readAt, err := readKeys(ctx, append(slices.Clip(keys), layout.LeftOut), s.readOneMember); err == nil {
		if guards, writes, err := plan(current[:len(keys)], readAt); err == nil && len(writes) > 0 {
			waits := current[len(keys)]
			guards = append(guards, unwrittenSince(layout.LeftOut, waits.GetModRevision()))
			revision, outcome, err := s.commit(ctx, ifUnchanged(keys[0], current[0], readAt, guards, writes), readAt)
			if outcome.won && len(decodeWaits(waits, s.noteUnreadable).Awaited) == 0 {
				raise(&s.reads.noWaitAt, revision)
			}
			if err != nil || outcome.won {
				return revision, err
			}
		}
	}
	return s.swapGuarded(ctx, keys, plan)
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
		current[i] = firstIn(r)
	}
	return current, response.Header.Revision, nil
}

// ifUnchanged is the compare-and-swap that makes the writes if the key is still as it was read.
func ifUnchanged(key string, current *mvccpb.KeyValue, readAt int64, guards []*pb.Compare, writes []*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: append(unchanged(key, current, readAt), guards...), Success: writes}
}

// commit tries one compare-and-swap. It returns the revision of its writes if it won, and otherwise that of its reads.
//
// The transaction may be sent several times, and the copy that is answered need not
// be the first to arrive, nor the last. Once one copy has been tried, all others fail.
// By the receipt they tell whether that one succeeded.
func (s *Store) commit(ctx context.Context, swap *pb.TxnRequest, readAt int64) (int64, outcome, error) {
	if isOverdue(ctx) {
		return 0, outcome{}, s.giveUp()
	}
	receipt := s.receipts.take(readAt)
	response, err := s.transact(ctx, &pb.TxnRequest{
		Compare: swap.Compare,
		Success: append(swap.Success, putOp(receipt.key, nil)),
		Failure: append([]*pb.RequestOp{getOp(receipt.key)}, swap.Failure...),
	})
	if err != nil {
		return 0, outcome{}, err // a copy may still write the receipt, so it is not used again
	}
	defer s.receipts.giveBack(receipt, response.Header.Revision)
	if response.Succeeded {
		return response.Header.Revision, outcome{won: true}, nil
	}
	found := foundIn(response)
	if written := found[0].GetModRevision(); written > readAt {
		return written, outcome{won: true}, nil
	}
	if isOverdue(ctx) { // after a long pause, the receipt may have been swept
		return 0, outcome{}, s.giveUp()
	}
	return response.Header.Revision, outcome{current: found[1:]}, nil
}

// outcome is that of one compare-and-swap. A loser gets the present values of the keys that it reads.
type outcome struct {
	won     bool
	current []*mvccpb.KeyValue
}

// commitEach is commit for swaps that win or lose each by itself. Each must read its key first if it fails, and then its handover.
// Only the first copy of the transaction tries them, and that one writes the receipt whatever they do.
func (s *Store) commitEach(ctx context.Context, swaps []*pb.TxnRequest, readAt int64) (revision int64, _ []outcome, _ error) {
	// Nesting costs etcd's applying thread a fifth more. Without it, a late copy would make a loser's writes.
	if len(swaps) == 1 && !slices.ContainsFunc(swaps[0].Failure, isWrite) {
		revision, only, err := s.commit(ctx, swaps[0], readAt)
		if err != nil {
			return 0, nil, err
		}
		return revision, []outcome{only}, nil
	}
	if isOverdue(ctx) {
		return 0, nil, s.giveUp()
	}
	receipt := s.receipts.take(readAt)
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(receipt.key, readAt)},
		Success: []*pb.RequestOp{putOp(receipt.key, nil)},
		Failure: []*pb.RequestOp{getOp(receipt.key)},
	}
	for _, swap := range swaps {
		request.Success = append(request.Success, txnOp(swap))
	}
	response, err := s.transact(ctx, request)
	if err != nil {
		return 0, nil, err
	}
	defer s.receipts.giveBack(receipt, response.Header.Revision)
	if !response.Succeeded {
		return s.outcomesAt(ctx, swaps, firstIn(response.Responses[0]).GetModRevision())
	}
	if isOverdue(ctx) { // after a long pause, an earlier copy's receipt may have been swept
		return 0, nil, s.giveUp()
	}
	outcomes := make([]outcome, len(swaps))
	for i, answer := range response.Responses[1:] {
		outcomes[i] = outcome{answer.GetResponseTxn().Succeeded, foundIn(answer.GetResponseTxn())}
	}
	return response.Header.Revision, outcomes, nil
}

// outcomesAt reads from the store's history what the copy did whose answer never came.
func (s *Store) outcomesAt(ctx context.Context, swaps []*pb.TxnRequest, revision int64) (int64, []outcome, error) {
	request := &pb.TxnRequest{}
	for _, swap := range swaps {
		reads := &pb.TxnRequest{}
		for _, op := range swap.Failure {
			if key := op.GetRequestRange().GetKey(); key != nil {
				reads.Success = append(reads.Success, getOp(string(key)))
				reads.Success[len(reads.Success)-1].GetRequestRange().Revision = revision
			}
		}
		request.Success = append(request.Success, txnOp(reads))
	}
	response, err := s.transact(ctx, request)
	if err != nil {
		return 0, nil, s.whyUnavailable()
	}
	outcomes := make([]outcome, len(swaps))
	for i, answer := range response.Responses {
		found := foundIn(answer.GetResponseTxn())
		outcomes[i] = outcome{found[0].GetModRevision() == revision && found[1].GetModRevision() != revision, found}
	}
	return revision, outcomes, nil
}

// foundIn returns the record or nil for each read of a transaction.
func foundIn(answer *pb.TxnResponse) (found []*mvccpb.KeyValue) {
	for _, r := range answer.Responses {
		if r.GetResponseRange() != nil {
			found = append(found, firstIn(r))
		}
	}
	return found
}

// firstIn returns the record that a read found, or nil.
func firstIn(answer *pb.ResponseOp) *mvccpb.KeyValue {
	if found := answer.GetResponseRange().GetKvs(); len(found) > 0 {
		return found[0]
	}
	return nil
}

// unchanged holds while a key is as it was read. Once it has failed, it fails for good.
func unchanged(key string, current *mvccpb.KeyValue, readAt int64) []*pb.Compare {
	compares := []*pb.Compare{modified(key, pb.Compare_EQUAL, current.GetModRevision())}
	if current == nil {
		compares = append(compares, unwrittenSince(layout.FenceOf(key), readAt))
	}
	return compares
}

// isOverdue is asked before each write. Keys that were read in time make it safe
// however late it lands. After a pause, ctx may not know that time is up.
func isOverdue(ctx context.Context) bool {
	end, limited := ctx.Deadline()
	return limited && time.Now().After(end)
}

func (s *Store) giveUp() error {
	s.counters.unavailable.Add(1)
	return s.whyUnavailable()
}

// fenceOp voids every write in flight that found the key missing. Each deletion needs it.
func fenceOp(key string) *pb.RequestOp { return putOp(layout.FenceOf(key), nil) }

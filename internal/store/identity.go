package store

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/member"
)

// label is the record that identifies a store. It is compared as it is stored.
type label string

// identity is a label, with the name under which other nodes know it.
type identity struct {
	label label
	name  string
}

func (l label) identity() *identity { return &identity{l, member.ParseLabel([]byte(l)).ID} }

// Identity names the store that first answered, and is empty until one has. Revisions mean
// nothing across stores, so no answer of another is ever returned: the Store fails instead.
func (s *Store) Identity() string {
	if known := s.identity.Load(); known != nil {
		return known.name
	}
	return ""
}

// ReplacedBy fails the Store, because the cluster has gone on with another.
func (s *Store) ReplacedBy(other string) {
	s.abandon(fmt.Errorf("it was rebuilt, since its identity was %s and is now %s: restart this node", s.Identity(), other))
}

func (s *Store) abandon(reason error) {
	s.replaced.Store(true)
	s.fail(reason)
}

// knownLabel asks the store for its label, unless that is known.
func (s *Store) knownLabel(ctx context.Context) (label, error) {
	if s.identity.Load() == nil {
		if err := s.identify(ctx); err != nil {
			return "", err
		}
	}
	return s.identity.Load().label, nil
}

// identify labels a store that has no label, and fails the Store unless it is the one that has answered so far.
// The call goes through raft's log even if it writes nothing, so unlike a read it is never stale.
func (s *Store) identify(ctx context.Context) error {
	floor := s.latest.Load()
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(member.LabelKey, 0)},
		Success: []*pb.RequestOp{putOp(member.LabelKey, member.NewLabel()), getOp(member.LabelKey)},
		Failure: []*pb.RequestOp{getOp(member.LabelKey)},
	}
	response, err := s.send(ctx, request)
	if err != nil {
		return err
	}
	found := labelIn(response).identity()
	s.identity.CompareAndSwap(nil, found)
	switch revision := response.Header.Revision; {
	case found.label != s.identity.Load().label:
		s.ReplacedBy(found.name)
	case revision < floor:
		s.abandon(fmt.Errorf("it went back from revision %d to %d, so it was replaced: restart this node", floor, revision))
	default:
		return nil
	}
	return ErrUnavailable
}

// labelled returns a request that also reads the label, last, and writes to no other store.
func (l label) labelled(request *pb.TxnRequest) *pb.TxnRequest {
	read := getOp(member.LabelKey)
	read.GetRequestRange().Serializable = request.Success[0].GetRequestRange().GetSerializable()
	with := &pb.TxnRequest{Success: append(slices.Clip(request.Success), read)}
	if slices.ContainsFunc(request.Success, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil }) {
		with.Failure = append(slices.Clip(request.Failure), read)
		with.Compare = append(slices.Clip(request.Compare), &pb.Compare{
			Key: []byte(member.LabelKey), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(l)},
		})
	}
	return with
}

// labelIn takes the label off the end of an answer.
func labelIn(response *pb.TxnResponse) (found label) {
	if last := len(response.Responses) - 1; last >= 0 {
		found = label(firstIn(response.Responses[last]).GetValue())
		response.Responses = response.Responses[:last]
	}
	return found
}

// checkEndpoint returns nil if a member belongs to the known store.
func (s *Store) checkEndpoint(ctx context.Context, e *endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	found, err := pb.NewKVClient(e.conn).Range(ctx, &pb.RangeRequest{Key: []byte(member.LabelKey), Serializable: true})
	if err != nil || len(found.Kvs) > 0 && label(found.Kvs[0].Value) == s.identity.Load().label {
		return err
	}
	// The store may have been rebuilt, or this member may be left over from an earlier one.
	_, _ = s.probe(ctx)
	return ErrUnavailable
}

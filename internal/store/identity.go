package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/member"
)

// label is the record that identifies a store. It is compared as it is stored.
type label string

// source tells which store has given an answer.
type source struct {
	label label
	// cluster is an external etcd's own ID. A copy from a snapshot has the same label, and may have any revision.
	cluster uint64
}

func (s *Store) sourceOf(l label, header *pb.ResponseHeader) source {
	if !s.isExternal() { // embedded members keep out such a copy by themselves
		return source{label: l}
	}
	return source{l, header.GetClusterId()}
}

// identity is a source, with the name under which other nodes know it.
type identity struct {
	source
	name string
}

func (s source) identity() *identity { return &identity{s, disk.ParseLabel([]byte(s.label)).ID} }

// Identity names the store that most endpoints first answered for, and is empty until they have.
// Revisions mean nothing across stores, so no answer of another is ever returned.
func (s *Store) Identity() string {
	if known := s.identity.Load(); known != nil {
		return known.name
	}
	return ""
}

// Roster names the store's members as this node was given them. Nodes that have the same one
// take their store's identity from the same majority.
func (s *Store) Roster() string { return s.roster }

// IsAlone reports whether this node embeds the store's only member.
func (s *Store) IsAlone() bool { return s.own != nil && len(s.endpoints) == 1 }

// ReplacedBy fails the Store, because the cluster has gone on with another.
func (s *Store) ReplacedBy(other string) {
	s.Abandon(fmt.Errorf("it was rebuilt, since its identity was %s and is now %s: restart this node", s.Identity(), other))
}

// Yield is Abandon for a store that IsAlone, and that another cluster counts as its own node. One that holds rooms
// only warns: it may be the rebuilt store, and that cluster a leftover.
func (s *Store) Yield(reason error) {
	if member.HoldsNoRoom(context.Background(), func(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
		return pb.NewKVClient(s.own.conn).Range(ctx, request)
	}) {
		s.Abandon(reason)
		return
	}
	s.warning.Do(func() { s.log.Error("two stores are running; this one holds rooms, so it goes on", "conflict", reason) })
}

// Abandon fails the Store, which makes no further call.
func (s *Store) Abandon(reason error) {
	s.replaced.Store(true)
	select {
	case s.failed <- reason:
	default:
	}
}

// knownSource waits until the store is identified.
func (s *Store) knownSource(ctx context.Context) (source, error) {
	select {
	case <-s.identified:
		return s.identity.Load().source, nil
	case <-ctx.Done():
		return source{}, s.giveUp()
	}
}

// errStranger is one endpoint's refusal.
var errStranger = errors.New("a member has answered for another store, or from the past")

// doubt has all endpoints asked whether the store is still the known one.
func (s *Store) doubt() error {
	select {
	case s.doubts <- struct{}{}:
	default:
	}
	return errStranger
}

// keepIdentified learns which store this is, lets calls begin after a hold, and asks again after each doubt.
func (s *Store) keepIdentified(ctx context.Context, hold time.Duration) {
	for s.identity.Load() == nil && ctx.Err() == nil {
		s.identify(ctx)
	}
	if !wait.Sleep(ctx, hold) {
		return
	}
	for close(s.identified); ; wait.Sleep(ctx, resendAfter) {
		select {
		case <-s.doubts:
			s.identify(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// claim is what one endpoint says of its store.
type claim struct {
	source   source
	members  string // a membership, in a form that can be compared
	wentBack bool
}

// identify goes by what most endpoints say, since any one may belong to another store. It adopts
// their source, or fails the Store unless theirs is the one that has answered so far.
func (s *Store) identify(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	type answer struct {
		*pb.TxnResponse
		members membership
		err     error
	}
	floor, answers := s.latest.Load(), make(chan answer, len(s.endpoints))
	for _, e := range s.endpoints {
		asking.Go(func() {
			response, err := e.askLabel(ctx)
			var listed vetting
			if err == nil && s.isExternal() {
				listed, err = e.askMembership(ctx)
			}
			answers <- answer{response, listed.members, err}
		})
	}
	votes, revisions := map[claim]int{}, map[claim]int64{}
	var refusals error
	for range s.endpoints {
		a := <-answers
		if a.err != nil {
			refusals = errors.Join(refusals, a.err)
			continue
		}
		said := claim{s.sourceOf(labelIn(a.TxnResponse), a.Header), fmt.Sprint(a.members), a.Header.Revision < floor}
		votes[said]++
		revisions[said] = max(revisions[said], a.Header.Revision)
		// Of an even number, half will do at the start if their store is as large as the list.
		margin := 2*votes[said] - len(s.endpoints)
		if margin > 0 || margin == 0 && s.identity.Load() == nil && len(a.members) >= len(s.endpoints) {
			s.membership.Store(&a.members)
			s.accept(said, floor, revisions[said])
			return
		}
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		s.warning.Do(func() {
			s.log.Warn("the store does not answer", "stores_heard", len(votes), "last_refusal", refusals)
		})
	}
	<-ctx.Done()
}

func (s *Store) accept(said claim, floor, revision int64) {
	found := said.source.identity()
	s.identity.CompareAndSwap(nil, found)
	switch {
	case found.label != s.identity.Load().label:
		s.ReplacedBy(found.name)
	case found.cluster != s.identity.Load().cluster:
		s.Abandon(errors.New("it is now another etcd cluster, as after a restore from a snapshot, so it was replaced: restart this node"))
	case said.wentBack:
		s.Abandon(fmt.Errorf("it went back from revision %d to %d, so it was replaced: restart this node", floor, revision))
	default:
		raise(&s.latest, revision) // or a node that has just started would believe any endpoint's past
	}
}

// askLabel labels a store that has no label, and reads it. It tries until ctx ends.
// The call goes through raft's log even if it writes nothing, so unlike a read it is never stale.
func (e *endpoint) askLabel(ctx context.Context) (*pb.TxnResponse, error) {
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{unwrittenSince(layout.Label, 0)},
		Success: []*pb.RequestOp{putOp(layout.Label, disk.NewLabel()), getOp(layout.Label)},
		Failure: []*pb.RequestOp{getOp(layout.Label)},
	}
	var refusal error
	for {
		response, err := pb.NewKVClient(e.conn).Txn(ctx, request)
		if errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace) {
			// A full etcd refuses a put even in the branch that would not run. Deleting a label that is not there takes the same way, and no space.
			read, failed := pb.NewKVClient(e.conn).Txn(ctx, &pb.TxnRequest{Compare: request.Compare, Success: []*pb.RequestOp{deleteOp(layout.Label)}, Failure: request.Failure})
			if failed == nil && !read.Succeeded {
				return read, nil
			}
		}
		if err == nil {
			return response, nil
		}
		if refusal == nil || ctx.Err() == nil {
			refusal = err
		}
		if !wait.Sleep(ctx, refusalPause) {
			return nil, refusal
		}
	}
}

// labelled returns a request that writes to no other store. Unless it writes, it also reads the label, last.
func (l label) labelled(request *pb.TxnRequest) *pb.TxnRequest {
	read := getOp(layout.Label)
	read.GetRequestRange().Serializable = request.Success[0].GetRequestRange().GetSerializable()
	if !slices.ContainsFunc(request.Success, isWrite) {
		return &pb.TxnRequest{Success: append(slices.Clip(request.Success), read)}
	}
	isThisStore := &pb.Compare{Key: []byte(layout.Label), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(l)}}
	return &pb.TxnRequest{
		Compare: append(slices.Clip(request.Compare), isThisStore),
		Success: request.Success,
		Failure: append(slices.Clip(request.Failure), read),
	}
}

// answering returns the label of the store that has answered a labelled request.
func (l label) answering(request *pb.TxnRequest, response *pb.TxnResponse) label {
	if len(request.Compare) > 0 && response.Succeeded {
		return l
	}
	return labelIn(response)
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
func (s *Store) checkEndpoint(ctx context.Context, kv pb.KVClient) error {
	_, err := s.revisionAt(ctx, kv)
	return err
}

// revisionAt returns how far such a member has got.
func (s *Store) revisionAt(ctx context.Context, kv pb.KVClient) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	known, err := s.knownSource(ctx)
	if err != nil {
		return 0, err
	}
	// In a transaction, since etcd's proxy answers a plain read from its cache.
	read := getOp(layout.Label)
	read.GetRequestRange().Serializable = true
	found, err := kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{read}})
	if err != nil || s.sourceOf(labelIn(found), found.Header) == known {
		return found.GetHeader().GetRevision(), err
	}
	return 0, s.doubt()
}

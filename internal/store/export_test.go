package store

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// These are the watch's own.
const MostReplayed, ProgressWithin = mostReplayed, progressWithin

// TablePause is the least time between a node's reads of all successions.
const TablePause = tablePause

// HasTable reports whether a node's table of successions has that of a revision.
func (s *Store) HasTable(revision int64) bool {
	table := s.successions.table.Load()
	return table != nil && table.last >= revision
}

// Sweep does at once what takes two sweep intervals.
func (s *Store) Sweep(ctx context.Context) (err error) {
	mark := int64(-1)
	for i := 0; i < 3 && err == nil; i++ {
		mark, err = s.sweep(ctx, mark)
	}
	return err
}

// Receipts counts those that are kept.
func (s *Store) Receipts(ctx context.Context) (int, error) {
	response, err := s.readPrefix(ctx, layout.Receipts)
	return len(response.GetKvs()), err
}

// LoseOwnMember leaves the store with only the other members to ask.
func (s *Store) LoseOwnMember() { _ = s.own.conn.Close() }

// PreferOwnMember sends the next call to the embedded member first.
func (s *Store) PreferOwnMember() { s.preferred.Store(int32(slices.Index(s.endpoints, s.own))) }

// ProposeWithoutQuorum makes a leader's log longer than the others'.
func (s *Store) ProposeWithoutQuorum(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = pb.NewKVClient(s.own.conn).Put(ctx, &pb.PutRequest{Key: []byte(layout.Sweep)})
}

// PreferEndpoint sends the next call to that one first.
func (s *Store) PreferEndpoint(i int32) { s.preferred.Store(i) }

// Membership is the known list of an external etcd's members.
func (s *Store) Membership() []uint64 { return *s.membership.Load() }

// ForgetVersion lets a test raise the version of one store many times.
func (s *Store) ForgetVersion() { s.version.Store(0) }

// PutEndedTake stores one.
func (s *Store) PutEndedTake(ctx context.Context, id string, take room.Take) error {
	value, _ := json.Marshal(take)
	_, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(takeKey(id, take.Started), value)}})
	return err
}

// SetLatency has the node believe that answers take so long.
func (s *Store) SetLatency(mean time.Duration) { s.latency.Store(int64(mean)) }

// ReadsUnderWay counts the calls that read rooms, and the rooms that wait for the next.
func (s *Store) ReadsUnderWay() (calls, waiting int) {
	s.reads.mu.Lock()
	defer s.reads.mu.Unlock()
	if s.reads.next != nil {
		waiting = len(s.reads.next.rooms)
	}
	return s.reads.underWay, waiting
}

// DropHolder forgets one as release 0.7 does.
func (s *Store) DropHolder(ctx context.Context, id string) error {
	key := layout.Holders + id
	_, err := s.swap(ctx, []string{key}, func([]*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		return []*pb.RequestOp{deleteOp(key), fenceOp(key)}, nil
	})
	return err
}

package store

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func remainsOf(id, identity string) string { return layout.Remains + id + "/" + identity + "/" }

// remainsOps stores those that a change has left, unless nobody would get their bills.
func (s *Store) remainsOps(before *room.Room, m *room.Remains) []*pb.RequestOp {
	if m == nil || s.delivered == nil && !before.Outbox.On {
		return nil
	}
	m.Unnamed = s.Version() < room.Lessons.Since
	return []*pb.RequestOp{jsonOp(fmt.Sprint(remainsOf(m.Room, m.Life.Identity), m.Until), m)}
}

// AddLateToDeleted bills an entry of a life that is over. It returns what no remains can judge.
func (s *Store) AddLateToDeleted(ctx context.Context, e room.Entry) (rest []room.Span, _ error) {
	found, err := s.readPrefix(ctx, remainsOf(e.Room, e.Identity))
	if err != nil {
		return nil, err
	}
	rest = e.Spans
	for _, kv := range found.Kvs {
		key := string(kv.Key)
		_, err := s.swap(ctx, []string{key}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
			var late room.Batch
			m := decodeOrZero[room.Remains](current[0], s.noteUnreadable)
			if late, rest = m.AddLate(e); len(late.Events) == 0 {
				return nil, nil
			}
			return append(batchOps(late), jsonOp(key, m)), nil
		})
		if err != nil {
			return nil, err
		}
		e.Spans = rest
	}
	return rest, nil
}

func (s *Store) dropRemains(ctx context.Context) error {
	return s.dropEach(ctx, layout.Remains, func(revision int64) bool { return s.AgeOf(revision) >= room.EvidenceLasts })
}

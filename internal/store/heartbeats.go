package store

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// WriteHeartbeat replaces a relay's. None is ever deleted, since a missing one shows that the store has gone back.
func (s *Store) WriteHeartbeat(ctx context.Context, h room.Heartbeat) error {
	_, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{jsonOp(layout.Heartbeats+h.Relay, h)}})
	return err
}

// Heartbeats returns those that can be read.
func (s *Store) Heartbeats(ctx context.Context) (room.Heartbeats, error) {
	found, err := s.readPrefix(ctx, layout.Heartbeats)
	if err != nil {
		return nil, err
	}
	all := room.Heartbeats{}
	decoded, _ := decodeAll(found.Kvs, decodeJSON[room.Heartbeat], s.noteUnreadable)
	for _, h := range decoded {
		all[h.Relay] = h
	}
	return all, nil
}

package store

import (
	"context"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Peek asks one member, once, for its copy of a room. That needs no quorum, and may be out of date by any amount.
func (s *Store) Peek(ctx context.Context, id string) (room.Room, error) {
	ctx, cancel := context.WithTimeout(ctx, minHedgeDelay)
	defer cancel()
	member := s.endpoints[rand.N(len(s.endpoints))]
	response, err := s.kvOf(member).Range(ctx, &pb.RangeRequest{Key: []byte(layout.Rooms + id), Serializable: true})
	if err != nil {
		return room.Room{}, err
	}
	if len(response.Kvs) == 0 {
		return room.Room{}, ErrNotFound
	}
	return decodeRoomOf(id, response.Kvs[0])
}

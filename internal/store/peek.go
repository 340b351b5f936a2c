package store

import (
	"context"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Peek asks one member for its copy of a room. That needs no quorum, and may be out of date by any amount.
func (s *Store) Peek(ctx context.Context, id string) (room.Room, error) {
	ctx, cancel := context.WithTimeout(ctx, minHedgeDelay)
	defer cancel()
	member := s.kvOf(s.endpoints[rand.N(len(s.endpoints))])
	found, err := member.Range(ctx, &pb.RangeRequest{Key: []byte(layout.Rooms + id), Serializable: true})
	if err != nil {
		return room.Room{}, err
	} else if len(found.Kvs) == 0 {
		return room.Room{}, ErrNotFound
	}
	record, err := decodeRoomOf(id, found.Kvs[0])
	if err != nil || record.Standby == "" {
		return record, err
	}
	found, err = member.Range(ctx, &pb.RangeRequest{Key: []byte(successionKey(record.Succession())), Serializable: true, Revision: found.Header.Revision})
	return successionsIn(found.GetKvs()).roomOf(record), err
}

package store

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Peek asks one member for its copy of a room, and the others in turn if that one does not answer. That needs no quorum, and may be out of date by any amount.
func (s *Store) Peek(ctx context.Context, id string) (r room.Room, err error) {
	first := int(s.preferred.Load())
	for i := range s.endpoints {
		if r, err = s.peekAt(ctx, s.endpoints[(first+i)%len(s.endpoints)], id); status.Code(err) == codes.Unknown || err == nil {
			break
		}
	}
	return r, err
}

// peekAt gives an error with a gRPC code only if the member has not answered.
func (s *Store) peekAt(ctx context.Context, e *endpoint, id string) (room.Room, error) {
	ctx, cancel := context.WithTimeout(ctx, minHedgeDelay)
	defer cancel()
	member := s.kvOf(e)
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

package store

import (
	"context"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// RoomOf returns the ID in the key of a room's record.
func RoomOf(key string) string { return strings.TrimPrefix(key, layout.Rooms) }

// CloseUnreadable puts a closed room in place of a record that cannot be read, so that it can be
// deleted like any other. Its relays may still carry it by their own copies, so one of those says
// whom the deletion must wait for. If none can be read, it waits for all who hold one.
// Of a missing room, it drops the recent calls if those cannot be read.
// A record that can be read is left as it is. So is one whose recent calls, as a copy has them, make admit refuse.
func (s *Store) CloseUnreadable(ctx context.Context, id string, admit func(room.Calls) error) error {
	key := layout.Rooms + id
	_, err := s.swapGuarded(ctx, roomKeys(id), func(current []*mvccpb.KeyValue, readAt int64) ([]*pb.Compare, []*pb.RequestOp, error) {
		stored := storedRoomOf(current, readAt)
		if current[0] == nil {
			if recall(&room.Room{}, stored.calls) == nil {
				return nil, nil, nil
			}
			return nil, []*pb.RequestOp{deleteOp(layout.Calls + id), fenceOp(key)}, nil
		}
		if _, err := decodeRoom(current[0]); err == nil {
			return nil, nil, nil
		}
		copies, err := s.copiesOf(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		closed := room.New(id, time.Now())
		for _, held := range copies { // with no client named, only that relay's own word ends the wait
			closed.Former = append(closed.Former, room.Former{Relay: holderOf(held), Clients: []string{"unknown"}})
		}
		var from basis
		if sound, _ := decodeAll(copies, decodeRoom, s.noteUnreadable); len(sound) > 0 {
			from.Room = sound[0].Clone()
			applyHandover(stored.handover, &from.Room) // of any revision, since the damage may have been a write
			if err := s.succeed(ctx, &from, sound[0], stored); err != nil {
				return nil, nil, err
			}
			closed = from.Room
		}
		if err := admit(closed.Calls); err != nil {
			return nil, nil, err
		}
		closed.Close()
		closed.Predecessor = ""
		closed.Attendance.Pages = 0 // they go now, since nothing may show how many there are
		value, err := closed.MarshalJSON()
		writes := []*pb.RequestOp{putOp(key, value), deleteOp(layout.Handovers + id), dropPagesOp(id, 0)}
		for _, held := range copies {
			if slices.Contains(closed.Relays(), holderOf(held)) {
				writes = append(writes, putOp(string(held.Key), value))
			} else {
				writes = append(writes, deleteOp(string(held.Key)))
			}
		}
		return from.guards, writes, err
	})
	return err
}

// copiesOf asks each relay's part of the store, since the record cannot say who holds one.
// It does not go by the registry, which leaves out relays that were forgotten.
func (s *Store) copiesOf(ctx context.Context, id string) (copies []*mvccpb.KeyValue, _ error) {
	for from := []byte(layout.Assigned); ; {
		next, err := s.read(ctx, &pb.RangeRequest{Key: from, RangeEnd: prefixEnd(layout.Assigned), Limit: 1})
		if err != nil || len(next.Kvs) == 0 {
			return copies, err
		}
		relay := holderOf(next.Kvs[0])
		held, err := s.read(ctx, &pb.RangeRequest{Key: []byte(assignedTo(relay) + id)})
		if err != nil {
			return nil, err
		}
		copies, from = append(copies, held.Kvs...), prefixEnd(assignedTo(relay))
	}
}

func holderOf(held *mvccpb.KeyValue) string {
	relay, _, _ := strings.Cut(strings.TrimPrefix(string(held.Key), layout.Assigned), "/")
	return relay
}

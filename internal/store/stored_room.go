package store

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// storedRoom holds the values of roomKeys at one revision. Any may be nil.
type storedRoom struct {
	record, handover, calls, lastSuccession *mvccpb.KeyValue
	// readAt is zero for a caller's guess, which has only a record, and the room's Predecessor.
	readAt      int64
	predecessor string
	// successions, unless nil, are as of readAt, and include the record's own.
	successions *successions
}

func roomKeys(id string) []string { return append(ownKeys(id), layout.LastSuccession) }

func ownKeys(id string) []string {
	return []string{layout.Rooms + id, layout.Handovers + id, layout.Calls + id}
}

func storedRoomOf(values []*mvccpb.KeyValue, readAt int64) storedRoom {
	return storedRoom{record: values[0], handover: values[1], calls: values[2], lastSuccession: values[3], readAt: readAt}
}

// basis is what a write to a room starts from.
type basis struct {
	room.Room
	exists bool
	// holders have a copy of the record.
	holders []string
	// guards hold while no succession or handover has come.
	guards []*pb.Compare
	// handedOver says that the record has a handover beside it, which may not fit.
	handedOver bool
	// uncertain says that the room has moved by one that a write has yet to make certain.
	uncertain bool
}

// basisOf gives a missing room as a new one with its recent calls.
func (s *Store) basisOf(ctx context.Context, id string, stored storedRoom) (basis, error) {
	if stored.record == nil {
		b := basis{Room: room.New(id, time.Now())}
		return b, recall(&b.Room, stored.calls)
	}
	r, err := decodeRoomOf(id, stored.record)
	if err != nil {
		return basis{}, err
	}
	b := basis{Room: r, exists: true, holders: r.Relays(), handedOver: stored.handover != nil}
	b.guards = []*pb.Compare{unwrittenSince(layout.Handovers+id, stored.handover.GetModRevision())}
	if stored.predecessor != "" {
		b.Revision, b.Predecessor = r.Revision+1, stored.predecessor
		if !slices.Contains(b.holders, b.Predecessor) {
			b.holders = append(b.holders, b.Predecessor)
		}
		return b, nil
	}
	b.Room, b.uncertain = withHandover(r, stored.handover)
	b.uncertain = b.uncertain && stored.handover.ModRevision > r.Revision
	return b, s.succeed(ctx, &b, r, stored)
}

// succeed applies a succession to a basis that is still as its record has it, or else guards it against one.
func (s *Store) succeed(ctx context.Context, b *basis, record room.Room, stored storedRoom) (err error) {
	if b.Tenure() != record.Tenure() || record.Standby == "" {
		return nil
	}
	if b.Room, err = s.roomOf(ctx, record, stored); b.Predecessor == "" {
		b.guards = append(b.guards, unwrittenSince(successionKey(record.Succession()), record.Revision))
	}
	return err
}

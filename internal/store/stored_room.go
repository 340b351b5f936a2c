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

// storedRoom holds the values of roomKeys at one revision. Any may be nil.
type storedRoom struct {
	record, handover, calls, lastSuccession *mvccpb.KeyValue
	// readAt is zero for a caller's guess, which has only a record, and the room's Predecessor.
	readAt      int64
	predecessor string
}

func roomKeys(id string) []string {
	return []string{layout.Rooms + id, layout.Handovers + id, layout.Calls + id, layout.LastSuccession}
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
	// guards hold while no succession, handover or claim has come.
	guards []*pb.Compare
	// handedOver says that the record has a handover or a claim beside it.
	handedOver, claimed bool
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
	b.claimed = stored.handover.GetModRevision() > r.Revision
	b.guards = []*pb.Compare{unwrittenSince(layout.Handovers+id, stored.handover.GetModRevision())}
	if stored.predecessor != "" {
		b.Revision, b.Predecessor = r.Revision+1, stored.predecessor
		if !slices.Contains(b.holders, b.Predecessor) {
			b.holders = append(b.holders, b.Predecessor)
		}
		return b, nil
	}
	if stored.handover.GetModRevision() == r.Revision {
		applyHandover(stored.handover, &b.Room)
	}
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

// Release 0.6 stored a takeover that had lost its compare-and-swap beside the record, as a handover of the same revision.
// Every write starts from that, and deletes it.

// applyHandover takes a stored handover, or nil.
func applyHandover(stored *mvccpb.KeyValue, r *room.Room) {
	if stored == nil {
		return
	}
	var h room.Handover
	if unmarshal(stored, func(value []byte) error { return json.Unmarshal(value, &h) }) != nil {
		r.Release() // whichever standby it named is then a former owner
		return
	}
	h.Apply(r)
}

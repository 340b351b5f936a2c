package store

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
)

// Erasure says that a room's reports up to a time must go. It is kept for the relays that were away.
type Erasure struct {
	Room string    `json:"room"`
	At   time.Time `json:"at"`
}

func erasuresFrom(at time.Time) string {
	return fmt.Sprintf("%s%016d/", layout.Erasures, max(at.UnixMilli(), 0))
}

// NoteErasure stores one.
func (s *Store) NoteErasure(ctx context.Context, e Erasure) error {
	value, _ := json.Marshal(e) // it has only plain fields
	_, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{putOp(erasuresFrom(e.At)+e.Room, value)}})
	return err
}

// EachErasure visits those from a time on, the earliest first, and stops at an error.
func (s *Store) EachErasure(ctx context.Context, from time.Time, visit func(Erasure) error) error {
	const page = 500
	for key := erasuresFrom(from); ; {
		found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(key), RangeEnd: prefixEnd(layout.Erasures), Limit: page})
		if err != nil {
			return err
		}
		erasures, _ := decodeAll(found.Kvs, decodeJSON[Erasure], s.noteUnreadable)
		for _, e := range erasures {
			if err := visit(e); err != nil {
				return err
			}
		}
		if !found.More {
			return nil
		}
		key = string(found.Kvs[len(found.Kvs)-1].Key) + "\x00"
	}
}

// RedateErasure gives an earlier time to one that a fast clock has dated.
func (s *Store) RedateErasure(ctx context.Context, e Erasure, at time.Time) error {
	if err := s.NoteErasure(ctx, Erasure{e.Room, at}); err != nil {
		return err
	}
	key := erasuresFrom(e.At) + e.Room
	return s.dropRange(ctx, key, key+"\x00", 0)
}

// DropErasures forgets those before a time.
func (s *Store) DropErasures(ctx context.Context, before time.Time) error {
	return s.dropRange(ctx, layout.Erasures, erasuresFrom(before), 0)
}

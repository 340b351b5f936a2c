package store

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Erasure is kept until the reports that it voids have expired.
type Erasure = room.Erasure

func erasuresFrom(at time.Time) string {
	return fmt.Sprintf("%s%016d/", layout.Erasures, max(at.UnixMilli(), 0))
}

// NoteErasure stores one.
func (s *Store) NoteErasure(ctx context.Context, e Erasure) error {
	return s.NoteErasures(ctx, []Erasure{e})
}

// NoteErasures stores a backup's. A repeat adds none.
func (s *Store) NoteErasures(ctx context.Context, all []Erasure) error {
	return putAll(ctx, s, all, func(e Erasure) string { return erasuresFrom(e.At) + e.Room })
}

// putAll stores small values that have only plain fields.
func putAll[T any](ctx context.Context, s *Store, all []T, keyOf func(T) string) error {
	for some := range slices.Chunk(all, maxOps) {
		var writes []*pb.RequestOp
		for _, each := range some {
			value, _ := json.Marshal(each)
			writes = append(writes, putOp(keyOf(each), value))
		}
		if _, err := s.transact(ctx, &pb.TxnRequest{Success: writes}); err != nil {
			return err
		}
	}
	return nil
}

// EachErasure visits those from a time on, the earliest first, and stops at an error.
func (s *Store) EachErasure(ctx context.Context, from time.Time, visit func(Erasure) error) error {
	const page = 500
	for after := strings.TrimPrefix(erasuresFrom(from), layout.Erasures); ; {
		found, err := s.reader().pageAfter(ctx, layout.Erasures, after, page, 0)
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
		after = found.last
	}
}

// RedateErasure gives an earlier time to one that a fast clock has dated.
func (s *Store) RedateErasure(ctx context.Context, e Erasure, at time.Time) error {
	if err := s.NoteErasure(ctx, Erasure{Room: e.Room, At: at}); err != nil {
		return err
	}
	key := erasuresFrom(e.At) + e.Room
	return s.dropRange(ctx, key, key+"\x00", 0)
}

// DropErasures forgets those before a time.
func (s *Store) DropErasures(ctx context.Context, before time.Time) error {
	return s.dropRange(ctx, layout.Erasures, erasuresFrom(before), 0)
}

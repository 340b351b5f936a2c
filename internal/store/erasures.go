package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Erasure is a dated one, which only releases up to 0.6 made. It is kept until the reports that it voids have expired.
type Erasure = room.Erasure

func erasuresFrom(at time.Time) string {
	return fmt.Sprintf("%s%016d/", layout.Erasures, max(at.UnixMilli(), 0))
}

// RestoreErasures stores a backup's. A repeat adds none.
func (s *Store) RestoreErasures(ctx context.Context, all []Erasure) error {
	return putAll(ctx, s, all, func(e Erasure) string { return erasuresFrom(e.At) + e.Room })
}

// putAll stores small values that have only plain fields.
func putAll[T any](ctx context.Context, s *Store, all []T, keyOf func(T) string) error {
	for some := range slices.Chunk(all, maxOps) {
		var writes []*pb.RequestOp
		for _, each := range some {
			writes = append(writes, jsonOp(keyOf(each), each))
		}
		if _, err := s.transact(ctx, &pb.TxnRequest{Success: writes}); err != nil {
			return err
		}
	}
	return nil
}

// EachErasure visits them, the earliest first, and stops at an error.
func (s *Store) EachErasure(ctx context.Context, visit func(Erasure) error) error {
	const page = 500
	for after := ""; ; {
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

// DropErasures forgets those before a time.
func (s *Store) DropErasures(ctx context.Context, before time.Time) error {
	return s.dropRange(ctx, layout.Erasures, erasuresFrom(before), 0)
}

package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// ErrOtherArchive refuses a move that another has overtaken.
var ErrOtherArchive = errors.New("the cluster has come to name another archive")

// ArchiveNames returns those of the kinds that have one.
func (s *Store) ArchiveNames(ctx context.Context) ([]room.ArchiveName, error) {
	return readAll(ctx, s, layout.ArchiveIDs, decodeJSON[room.ArchiveName])
}

// WatchArchiveNames returns when ctx ends. Gone has kinds.
func (s *Store) WatchArchiveNames(ctx context.Context, apply func(Batch[room.ArchiveName])) {
	watch(ctx, s, layout.ArchiveIDs, decodeJSON[room.ArchiveName], apply)
}

// changeName gives change the name of a kind, or zero, and stores it if that returns true.
func (s *Store) changeName(ctx context.Context, kind room.HolderKind, change func(*room.ArchiveName) (bool, error)) (name room.ArchiveName, err error) {
	key := layout.ArchiveIDs + string(kind)
	_, err = s.swap(ctx, []string{key}, func(current []*mvccpb.KeyValue) ([]*pb.RequestOp, error) {
		name = decodeOrZero[room.ArchiveName](current[0], s.noteUnreadable)
		if changed, err := change(&name); !changed {
			return nil, err
		}
		return []*pb.RequestOp{jsonOp(key, name)}, nil
	})
	return name, err
}

// OfferArchive returns the name of the offer's kind. The first offer that has an ID becomes that.
func (s *Store) OfferArchive(ctx context.Context, offer room.ArchiveName) (answer room.ArchiveAnswer, err error) {
	answer.Name, err = s.changeName(ctx, offer.Kind, func(name *room.ArchiveName) (bool, error) {
		if name.ID != "" || offer.ID == "" {
			return false, nil
		}
		*name = room.ArchiveName{Kind: offer.Kind, ID: offer.ID, Location: offer.Location}
		return true, nil
	})
	if err != nil || answer.Name.ID != "" {
		return answer, err
	}
	answer.Used, err = s.HasUsed(ctx, offer.Location)
	return answer, err
}

// HasUsed reports whether a location has had an archive.
func (s *Store) HasUsed(ctx context.Context, location string) (bool, error) {
	names, err := s.ArchiveNames(ctx)
	holders, unread := s.Holders(ctx)
	uses, unlisted := s.listed(ctx)
	return slices.ContainsFunc(names, func(n room.ArchiveName) bool { return n.Location == location }) ||
		slices.ContainsFunc(holders, func(h room.Holder) bool { return h.Kind == h.Kind.Archive() && h.Place == location }) ||
		slices.ContainsFunc(uses, func(use room.Archive) bool { return use.Location == location }), cmp.Or(err, unread, unlisted)
}

// MoveArchive replaces the name that has an ID, which may be empty. With the same ID it notes that a copy has ended.
// That may have brought back what was erased, so the places that it has not left behind apply every job again.
func (s *Store) MoveArchive(ctx context.Context, replaces string, next room.ArchiveName) error {
	if err := s.Require(ctx, room.ArchiveMoves); err != nil {
		return err
	}
	if replaces == next.ID {
		err := s.rewind(ctx, room.Progress{}, func(h room.Holder) bool { return h.Kind == next.Kind && !next.HasCopied(h) })
		if err != nil {
			return err
		}
	}
	_, err := s.changeName(ctx, next.Kind, func(name *room.ArchiveName) (bool, error) {
		switch name.ID {
		case replaces:
			*name = next
			return true, nil
		case next.ID: // a repeat
			return false, nil
		}
		return false, ErrOtherArchive
	})
	return err
}

// RestoreArchiveNames stores a backup's. They replace those of a store with no rooms, whose first nodes could not tell a mount point from a new archive.
func (s *Store) RestoreArchiveNames(ctx context.Context, names []room.ArchiveName) error {
	if len(names) == 0 {
		return nil
	}
	page, err := s.List(ctx, "", 1, 0)
	for _, saved := range names {
		if err == nil {
			_, err = s.changeName(ctx, saved.Kind, func(name *room.ArchiveName) (bool, error) {
				replaces := name.ID == "" || len(page.Rooms) == 0
				*name = saved
				return replaces, nil
			})
		}
	}
	return err
}

// OtherPlaces lists where files of a kind may lie beside some places, unless a move has copied them.
func (s *Store) OtherPlaces(ctx context.Context, kind room.HolderKind, places []string) (others []string, err error) {
	const afterDash = "."
	found, err := s.transact(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{getOp(layout.ArchiveIDs + string(kind)), {
		Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{
			Key: []byte(layout.Holders + kind.HolderID("")), RangeEnd: []byte(layout.Holders + string(kind) + afterDash),
		}},
	}}})
	if err != nil {
		return nil, err
	}
	name := decodeOrZero[room.ArchiveName](firstIn(found.Responses[0]), s.noteUnreadable)
	name.Copied = append(name.Copied, places...)
	for _, kv := range found.Responses[1].GetResponseRange().Kvs {
		if h := s.holderIn(kv); !name.HasCopied(h) {
			others = append(others, "the archive at "+h.Place+" ("+h.ID+")")
		}
	}
	return others, nil
}

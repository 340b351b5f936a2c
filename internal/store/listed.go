package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Version 0.6 listed each archive that had been used. Stores and backups of that time still have the list.

// ListArchives notes some uses under the keys that version 0.6 reads, until the raise.
func (s *Store) ListArchives(ctx context.Context, uses ...room.Archive) error {
	return putAll(ctx, s, uses, func(a room.Archive) string {
		return fmt.Sprintf("%s%.16x/%s/%t/%t/%s", layout.Archives, sha256.Sum256([]byte(a.Location)), a.ID, a.Reports, a.Restored, digestOf(a.Server, a.Stamp, a.Heir))
	})
}

func (s *Store) listed(ctx context.Context) ([]room.Archive, error) {
	return readAll(ctx, s, layout.Archives, decodeJSON[room.Archive])
}

// RaiseWithListed turns the store's list into holders before a raise, and drops it afterwards.
func (s *Store) RaiseWithListed(ctx context.Context, to compat.Version) error {
	uses, err := s.listed(ctx)
	if err != nil {
		return err
	} else if len(uses) == 0 || to < room.ArchiveMoves.Since {
		return s.RaiseVersion(ctx, to)
	}
	if err = s.holdListed(ctx, uses); err == nil {
		err = s.RaiseVersion(ctx, to)
	}
	if err != nil {
		return err
	}
	return s.dropRange(ctx, layout.Archives, string(prefixEnd(layout.Archives)), 0)
}

// RestoreListed takes a backup's list. It names the archive that was at a location which this store's nodes have, in case that is a mount point.
func (s *Store) RestoreListed(ctx context.Context, uses []room.Archive) error {
	if len(uses) == 0 {
		return nil
	}
	present, err := s.ArchiveNames(ctx)
	var names []room.ArchiveName
	for _, kind := range room.ArchiveKinds {
		for _, name := range present {
			there := slices.DeleteFunc(slices.Clone(uses), func(use room.Archive) bool {
				return use.Kind() != kind || use.ID == "" || use.Location != name.Location
			})
			if len(there) > 0 && !slices.ContainsFunc(there, func(use room.Archive) bool { return use.ID == name.ID }) {
				names = append(names, room.ArchiveName{Kind: kind, ID: there[0].ID, Location: name.Location})
			}
		}
	}
	if err == nil {
		err = s.RestoreArchiveNames(ctx, names)
	}
	if err == nil {
		err = s.Require(ctx, room.ArchiveMoves)
	}
	if errors.As(err, new(compat.Error)) { // the raise takes them up
		return s.ListArchives(ctx, uses...)
	} else if err != nil {
		return err
	}
	return s.holdListed(ctx, uses)
}

// holdListed makes a holder of each listed archive that no process has registered, so that erasures wait for it.
func (s *Store) holdListed(ctx context.Context, uses []room.Archive) error {
	names, err := s.ArchiveNames(ctx)
	if err != nil {
		return err
	}
	holders, err := s.Holders(ctx)
	for _, use := range uses {
		place := "listed" + digestOf(use.Location, use.Server, use.VolumeID())
		if use.VolumeID() == "" || slices.ContainsFunc(names, func(n room.ArchiveName) bool { return n.ID == use.ID }) {
			for _, h := range holders {
				if id, ok := h.PlaceID(); ok && use.IsAt(h.Place) {
					place = id
				}
			}
		}
		h := room.Holder{ID: use.Kind().HolderID(place), Kind: use.Kind(), Place: use.Place()}
		if err == nil && !slices.ContainsFunc(holders, func(known room.Holder) bool { return known.ID == h.ID }) {
			err = s.register(ctx, h, room.MaxJobNumber)
		}
	}
	return err
}

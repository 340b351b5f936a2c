package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/brightbay/brightrelay/internal/store/layout"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// usesOf begins the keys of a location's uses. Earlier programs wrote this key alone.
func usesOf(location string) string {
	return fmt.Sprintf("%s%.16x", layout.Archives, sha256.Sum256([]byte(location)))
}

func keyOfUse(a room.Archive) string {
	key := fmt.Sprintf("%s/%s/%t/%t", usesOf(a.Location), a.ID, a.Reports, a.Restored)
	if a.Server+a.Stamp+a.Heir != "" {
		key += "/" + digestOf(a.Server, a.Stamp, a.Heir)
	}
	return key
}

// NoteArchives remembers uses. None replaces another.
func (s *Store) NoteArchives(ctx context.Context, uses ...room.Archive) error {
	return putAll(ctx, s, uses, keyOfUse)
}

// Archives returns the uses of every location. It fails if one cannot be read.
func (s *Store) Archives(ctx context.Context) ([]room.Archive, error) {
	return s.archivesIn(ctx, layout.Archives, prefixEnd(layout.Archives))
}

// KnowsArchive reports whether a location has been used, and returns the IDs that earlier stores knew there.
func (s *Store) KnowsArchive(ctx context.Context, location string) (used bool, earlier []string, err error) {
	uses, err := s.archivesIn(ctx, usesOf(location), prefixEnd(usesOf(location)+"/"))
	for _, use := range uses {
		if use.Restored && use.ID != "" {
			earlier = append(earlier, use.ID)
		}
	}
	return len(uses) > 0, earlier, err
}

func (s *Store) archivesIn(ctx context.Context, from string, until []byte) ([]room.Archive, error) {
	found, err := s.read(ctx, &pb.RangeRequest{Key: []byte(from), RangeEnd: until})
	if err != nil {
		return nil, err
	}
	uses, unreadable := decodeAll(found.Kvs, decodeJSON[room.Archive], s.noteUnreadable)
	if len(unreadable) > 0 {
		err = fmt.Errorf("%w: %q", ErrUnreadable, unreadable)
	}
	return uses, err
}

// ForgetArchive drops a location's uses.
func (s *Store) ForgetArchive(ctx context.Context, location string) error {
	return s.dropRange(ctx, usesOf(location), string(prefixEnd(usesOf(location)+"/")), 0)
}

// ForgetReplaced drops a location's uses of other servers and volumes than the present one, and says whether there were any.
func (s *Store) ForgetReplaced(ctx context.Context, present room.Archive) (found bool, err error) {
	uses, err := s.archivesIn(ctx, usesOf(present.Location), prefixEnd(usesOf(present.Location)+"/"))
	uses = slices.DeleteFunc(uses, func(use room.Archive) bool {
		return (use.Server == "" || use.Server == present.Server) && (present.ID == "" || use.ID == "" || use.ID == present.ID)
	})
	if err == nil && len(uses) > 0 && present.ID != "" { // with no use left, an empty mount point would pass for a new archive
		err = s.NoteArchives(ctx, present)
	}
	for _, use := range uses {
		if key := keyOfUse(use); err == nil {
			err = s.dropRange(ctx, key, key+"\x00", 0)
		}
	}
	return len(uses) > 0, err
}

package report

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A part goes from memory to a disk to the archive, and leaves each only once it is in the next. So a reader that looks in that order misses none.

func (k *Keeper) inMemory(room string) (parts []*part) {
	k.mu.Lock()
	defer k.mu.Unlock()
	erased := k.erasedLocked(room)
	for _, p := range slices.AppendSeq(slices.Clone(k.sealed), maps.Values(k.open)) {
		if p.Room != room {
			continue
		}
		if left := p.unpacked().after(erased); left != nil {
			parts = append(parts, left)
		}
	}
	return parts
}

// listIn finds nothing in a place that is nil, and nor does readIn.
func (k *Keeper) listIn(ctx context.Context, place archive.Archive, r Request) (reply Reply, err error) {
	if place == nil {
		return reply, nil
	}
	if reply.Names, reply.Erased, err = list(ctx, k.guardOf(place), r.Room, r.From); err == nil && place == k.config.Disk {
		var notes []archive.File
		notes, err = k.toDisk.Files(ctx, removals)
		reply.Removed = namesOf(notes)
	}
	return reply, err
}

func (k *Keeper) readIn(ctx context.Context, place archive.Archive, r Request) (Reply, error) {
	if place == nil {
		return Reply{}, nil
	}
	return read(ctx, k.guardOf(place), r)
}

func (k *Keeper) listOwn(ctx context.Context, r Request) (Reply, error) {
	held := k.inMemory(r.Room)
	reply, err := k.listIn(ctx, k.config.Disk, r)
	if reply.Erased = reply.and(k.erased(r.Room)); k.config.Place != nil {
		reply.Archive = k.config.Place()
	}
	for _, p := range held {
		reply.Names = append(reply.Names, p.name())
	}
	return reply, err
}

func (k *Keeper) readOwn(ctx context.Context, r Request) (reply Reply, err error) {
	held := k.inMemory(r.Room)
	if reply, err = k.readIn(ctx, k.config.Disk, r); reply.Parts == nil {
		reply.Parts = map[string][]byte{}
	}
	for _, p := range held {
		if p.Overlaps(*r.Read) {
			reply.Parts[p.name()] = p.encode()
		}
	}
	return reply, err
}

func read(ctx context.Context, a archive.Archive, r Request) (Reply, error) {
	names, _, err := list(ctx, a, r.Room, r.From)
	reply := Reply{Parts: map[string][]byte{}}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for _, name := range names {
		if covers, _, ok := parseName(name); ok && covers.Overlaps(*r.Read) {
			reads.Go(func() error {
				data, err := a.Read(ctx, name)
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					reply.Parts[name] = data
				} else if errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return err
			})
		}
	}
	return reply, errors.Join(err, reads.Wait())
}

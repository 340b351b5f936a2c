package report

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A part goes from memory to a disk to the archive, and leaves each only once it is in the next. So a reader that looks in that order misses none.

func (k *Keeper) inMemory(room string) (parts []*part) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range slices.AppendSeq(slices.Clone(k.sealed), maps.Values(k.open)) {
		if p.Room == room {
			parts = append(parts, p.unpacked())
		}
	}
	return parts
}

func (k *Keeper) listOwn(ctx context.Context, room string) (reply Reply, err error) {
	held := k.inMemory(room)
	if k.config.Disk != nil {
		reply.Names, reply.Erased, err = list(ctx, k.config.Disk, room)
	}
	for _, p := range held {
		reply.Names = append(reply.Names, p.name())
	}
	return reply, err
}

func (k *Keeper) readOwn(ctx context.Context, room string, period quality.Period) (reply Reply, err error) {
	held := k.inMemory(room)
	if reply.Parts = map[string][]byte{}; k.config.Disk != nil {
		reply, err = read(ctx, k.config.Disk, room, period)
	}
	for _, p := range held {
		if p.Overlaps(period) {
			reply.Parts[p.name()] = p.encode()
		}
	}
	return reply, err
}

func read(ctx context.Context, a archive.Archive, room string, period quality.Period) (Reply, error) {
	names, _, err := list(ctx, a, room)
	reply := Reply{Parts: map[string][]byte{}}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	for _, name := range names {
		if covers, _, ok := parseName(name); ok && covers.Overlaps(period) {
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

func (k *Keeper) eraseOwn(ctx context.Context, room string, at time.Time) (err error) {
	k.mu.Lock()
	maps.DeleteFunc(k.open, func(key source, _ *part) bool { return key.room == room })
	k.sealed = slices.DeleteFunc(k.sealed, func(p *part) bool { return p.Room == room })
	k.unsent.Entries = slices.DeleteFunc(k.unsent.Entries, func(e quality.Entry) bool { return e.Room == room })
	k.mu.Unlock()
	if k.config.Disk != nil {
		_, err = Erase(ctx, k.config.Disk, room, at)
	}
	return err
}

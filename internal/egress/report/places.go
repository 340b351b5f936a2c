package report

import (
	"context"
	"slices"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// guardOf is what a caller that must not hang uses a place through.
func (k *Keeper) guardOf(place archive.Archive) *archive.Guard {
	if place == k.config.Archive {
		return k.toArchive
	}
	return k.toDisk
}

func (k *Keeper) change(ctx context.Context, place archive.Archive, use func(context.Context) error) error {
	return k.guardOf(place).Change(ctx, use)
}

func (k *Keeper) writeIn(ctx context.Context, place archive.Archive, f file) error {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	id := roomOf(f.name)
	return k.keep(ctx, place, id, func(ctx context.Context) error {
		return write(ctx, place, f, func() Erased { return k.erased(id) }, k.reopen)
	})
}

// keep is change for one that adds a file of a room.
func (k *Keeper) keep(ctx context.Context, place archive.Archive, id string, use func(context.Context) error) error {
	return k.change(ctx, place, func(ctx context.Context) error {
		defer k.begin(place, id)()
		enlist := k.enlistArchive
		if place == k.config.Disk {
			enlist = k.enlist
		}
		if err := enlist(ctx); err != nil {
			return err
		}
		return use(ctx)
	})
}

func (k *Keeper) writesDisk() bool { return k.config.Disk != nil && k.config.DiskBytes > 0 }

// places lists where parts may be written, the better first.
func (k *Keeper) places() []archive.Archive {
	return slices.DeleteFunc([]archive.Archive{k.config.Archive, k.config.Disk}, func(a archive.Archive) bool {
		return a == nil || a == k.config.Disk && !k.writesDisk()
	})
}

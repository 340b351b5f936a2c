package report

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A file system that hangs heeds no context. So each use of the archive or the disk has a goroutine of its own, which its caller can leave behind.

const (
	// maxUses of one kind are under way in a place, since each that hangs holds a thread.
	maxUses = 32
	// changeWithin is the time that a change gets, whether or not its caller still waits.
	changeWithin = time.Minute
)

// turns has an element for each use that is under way.
type turns chan struct{}

// lanes keeps writes that hang from holding up reads.
type lanes struct{ reads, changes turns }

func newLanes() lanes { return lanes{make(turns, maxUses), make(turns, maxUses)} }

// run returns when use does, or when ctx ends.
func (t turns) run(ctx context.Context, use func() (Reply, error)) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, err
	}
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return Reply{}, ctx.Err()
	}
	var reply Reply
	done := make(chan error, 1)
	go func() {
		var err error
		reply, err = use()
		<-t
		done <- err
	}()
	select {
	case err := <-done:
		return reply, err
	case <-ctx.Done():
		return Reply{}, ctx.Err()
	}
}

func (k *Keeper) lanesOf(place archive.Archive) lanes {
	if place == k.config.Archive {
		return k.toArchive
	}
	return k.toDisk
}

// look finds nothing in a place that is nil.
func (k *Keeper) look(ctx context.Context, place archive.Archive, use func() (Reply, error)) (Reply, error) {
	if place == nil {
		return Reply{}, nil
	}
	return k.lanesOf(place).reads.run(ctx, use)
}

// change lets a write that was left behind go on, since it has yet to look for an erasure.
func (k *Keeper) change(ctx context.Context, place archive.Archive, use func(context.Context) error) error {
	_, err := k.lanesOf(place).changes.run(ctx, func() (Reply, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), changeWithin)
		defer cancel()
		return Reply{}, use(ctx)
	})
	return err
}

func (k *Keeper) writeIn(ctx context.Context, place archive.Archive, f file) error {
	ctx, cancel := context.WithTimeout(ctx, writeWithin)
	defer cancel()
	id := roomOf(f.name)
	return k.keep(ctx, place, id, func(ctx context.Context) error {
		return write(ctx, place, f, func() Erased { return k.erased(id) })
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

package report

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// overtaken returns the jobs that a part of version 0.7 may have escaped. That stamped a part with the job for which it rewrote it,
// even if an earlier job had yet to be applied. So where a stamp is a job of the room, only the part's start shows what came after it.
func (e Erased) overtaken(file room.Stamp) room.Jobs {
	if !slices.ContainsFunc(e.Jobs, func(j room.Job) bool { return j.Number == file.Erasure && (j.Member != "" || j.Lesson != 0) }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.Jobs), func(j room.Job) bool {
		// A job's number is its time, unless a wrong clock has raised the counter.
		return j.Number >= file.Erasure || file.Began >= min(room.Millis(j.Number), cmp.Or(j.Asked, room.Millis(j.Number)))
	})
}

// repairDisk applies the jobs of each room in which one may have overtaken another. An archive gets that from Sweep.
func (k *Keeper) repairDisk(ctx context.Context) error {
	if k.config.Disk == nil {
		return nil
	}
	err := k.learn(ctx, room.MaxJobNumber)
	k.mu.Lock()
	rooms := slices.DeleteFunc(slices.Collect(maps.Keys(k.jobs)), func(id string) bool { return len(k.jobs[id]) < 2 })
	k.mu.Unlock()
	for _, id := range rooms {
		err = cmp.Or(err, k.change(ctx, k.config.Disk, func(ctx context.Context) error { return purge(ctx, k.config.Disk, id, k.erased(id)) }))
	}
	return err
}

// SweepRoom applies an archive's notes of one room again.
func SweepRoom(ctx context.Context, a archive.Archive, id string) error {
	return purge(ctx, a, id, Erased{})
}

// Sweep applies every erasure that an archive has a note of again.
func Sweep(ctx context.Context, a archive.Archive) error {
	noted, err := archive.ReportNotes.Rooms(ctx, a)
	if err != nil || len(noted) == 0 {
		return err
	}
	folders, unlisted := days(archive.WithHidden(ctx), a)
	var purges archive.Removals
	unread := eachShard(archive.WithHidden(ctx), a, folders, func(shard string) error {
		rooms, err := a.Folders(archive.WithHidden(ctx), shard)
		for _, folder := range rooms {
			if id := archive.Unescape(path.Base(folder)); noted[id] {
				purges.Go(func() error {
					e, err := notedIn(ctx, a, id)
					return cmp.Or(err, purgeFolder(ctx, a, folder, e))
				})
			}
		}
		return err
	})
	return cmp.Or(unlisted, unread, purges.Wait())
}

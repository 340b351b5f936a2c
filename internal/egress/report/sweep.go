package report

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	sweepEvery, uploadAgainAfter = 10 * time.Minute, 30 * time.Second
	day                          = 24 * time.Hour
	// erasuresOutlast the reports that they void by this.
	erasuresOutlast = 2 * day
	// blockBytes is the least that a file or a folder takes of a disk.
	blockBytes = 4096
)

func (k *Keeper) sweep(ctx context.Context) {
	var err error
	if k.reshuffled.Swap(false) {
		clear(k.daySizes)
	}
	if k.config.Disk != nil {
		err = errors.Join(k.expire(ctx, k.config.Disk), k.uploadOrCount(ctx), k.trimDisk(ctx), k.expireNotes(ctx), k.expireRemovals(ctx))
	}
	if k.Cluster.KnowsTime() && k.Cluster.Sweeps(ctx) {
		err = errors.Join(err, k.Registry.DropErasures(ctx, k.keptFrom().Add(-erasuresOutlast)), k.expireArchive(ctx))
	}
	if err != nil && ctx.Err() == nil {
		k.config.Log.Warn("reports will be expired or archived later", "error", err)
	}
}

func (k *Keeper) expireArchive(ctx context.Context) error {
	if k.config.Archive == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sweepEvery)
	defer cancel()
	_, err := archive.InTurn(ctx, k.expiring, func() (Reply, error) { return Reply{}, k.expire(archive.WithHidden(ctx), k.config.Archive) })
	return errors.Join(err, k.purgeAgain(ctx))
}

// eachShard visits the folders within some days, and stops at an error.
func eachShard(ctx context.Context, a archive.Archive, days []string, visit func(folder string) error) error {
	for _, day := range days {
		shards, err := a.Folders(ctx, day)
		for _, shard := range shards {
			if err == nil {
				err = errors.Join(ctx.Err(), visit(shard))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func removeDays(ctx context.Context, a archive.Archive, days []string) (files int, err error) {
	err = eachShard(ctx, a, days, func(shard string) error {
		count, err := a.Remove(ctx, shard)
		files += count
		return err
	})
	return files, err
}

func (k *Keeper) endedAgo(folder string) time.Duration {
	began, _ := dayOf(folder)
	return k.config.Now().Sub(began.Add(day))
}

func (k *Keeper) expire(ctx context.Context, a archive.Archive) error {
	folders, err := days(ctx, a)
	if err == nil && k.Cluster.KnowsTime() {
		keep := k.config.Now().Sub(k.keptFrom())
		_, err = removeDays(ctx, a, slices.DeleteFunc(folders, func(folder string) bool { return k.endedAgo(folder) <= keep }))
	}
	return err
}

func (k *Keeper) keptFrom() time.Time { return k.Cluster.ProvenTime(k.config.Keep).Add(-k.config.Keep) }

// awaitSweep repeats a failed upload during a pause. It returns false once ctx has ended.
func (k *Keeper) awaitSweep(ctx context.Context, pause time.Duration) bool {
	due := time.Now().Add(pause)
	for k.uploadFailed && time.Until(due) > uploadAgainAfter && wait.Sleep(ctx, uploadAgainAfter) {
		_ = k.uploadOrCount(ctx) // the sweep logs it
	}
	return wait.Sleep(ctx, time.Until(due))
}

// uploadOrCount keeps the alert up while reports wait on one disk, however few lessons end.
func (k *Keeper) uploadOrCount(ctx context.Context) error {
	err := k.upload(ctx)
	if k.uploadFailed = err != nil && ctx.Err() == nil; k.uploadFailed {
		k.failed.Add(1)
	}
	return err
}

// upload moves to the archive what was written to the disk while that was down, or before there was one.
func (k *Keeper) upload(ctx context.Context) error {
	disk := k.config.Disk
	folders, err := days(ctx, disk)
	if err != nil || k.config.Archive == nil {
		return err
	}
	clear(k.daySizes)
	return eachShard(ctx, disk, folders, func(shard string) error {
		files, err := disk.Files(ctx, shard)
		for _, name := range namesOf(files) {
			var data []byte
			if err == nil {
				data, err = disk.Read(ctx, name)
			}
			if err == nil {
				err = k.writeIn(ctx, k.config.Archive, file{name, data})
			}
			if err == nil {
				_, err = disk.Remove(ctx, name)
			}
		}
		return err
	})
}

// trimDisk removes the oldest days that do not fit the limit, since the store may share the disk. Relays that have space get them first.
func (k *Keeper) trimDisk(ctx context.Context) error {
	if !k.writesDisk() {
		return nil // its files go to the archive, or to other relays
	}
	excess, err := k.measureDisk(ctx)
	if len(excess) == 0 {
		return err
	}
	_, _, _ = k.moveDays(ctx, excess) // what is left is counted below
	var files int
	for _, folder := range excess {
		if left, _ := k.config.Disk.Folders(ctx, folder); len(left) > 0 {
			note := func() error { return archive.Ensure(ctx, k.config.Disk, removals+path.Base(folder), nil) }
			_ = note() // a full disk may take it only afterwards
			count, failed := removeDays(ctx, k.config.Disk, []string{folder})
			files, err = files+count, errors.Join(err, failed, note())
		}
	}
	if files > 0 {
		k.dropped.Add(uint64(files))
		k.config.Log.Warn("removed reports before their time: raise --report-disk-mb, or set --archive", "up_to", path.Base(excess[len(excess)-1]))
	}
	return err
}

// removals has an empty file for each day that trimDisk has removed, so that readers are told.
const removals = root + "removed/"

func (k *Keeper) expireRemovals(ctx context.Context) error {
	notes, err := k.config.Disk.Files(ctx, removals)
	for _, name := range namesOf(notes) {
		if err == nil && k.Cluster.KnowsTime() && k.endedAgo(name) > k.config.Now().Sub(k.keptFrom()) {
			_, err = k.config.Disk.Remove(ctx, name)
		}
	}
	return err
}

// measureDisk returns the oldest days that do not fit the limit. They count as used until the next sweep, so that none is given straight back.
func (k *Keeper) measureDisk(ctx context.Context) (excess []string, err error) {
	before := k.diskUsed.Load()
	folders, err := days(ctx, k.config.Disk)
	if err != nil {
		return nil, err
	}
	var used int64
	for i, folder := range slices.Backward(folders) {
		size, err := k.sizeOf(ctx, folder)
		if err != nil {
			return nil, err
		}
		if used += size; used > k.config.DiskBytes {
			excess = folders[:i+1]
			k.reshuffled.Store(true)
			break
		}
	}
	k.diskUsed.Add(used - before) // files may have come meanwhile
	k.measured.Store(true)
	return excess, nil
}

func inBlocks(size int64) int64 { return (size + blockBytes - 1) / blockBytes * blockBytes }

func (k *Keeper) sizeOf(ctx context.Context, folder string) (size int64, err error) {
	if size, known := k.daySizes[folder]; known {
		return size, nil
	}
	err = eachShard(ctx, k.config.Disk, []string{folder}, func(shard string) error {
		files, err := k.config.Disk.Files(ctx, shard)
		for i, file := range files {
			if size += inBlocks(file.Size); i == 0 || path.Dir(file.Name) != path.Dir(files[i-1].Name) {
				size += blockBytes
			}
		}
		return err
	})
	if err == nil && k.endedAgo(folder) > time.Hour {
		k.daySizes[folder] = size
	}
	return size, err
}

package report

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: a disk that has a report is listed as a holder. With an archive that works it has none, but for its draft.

// diskIDs has one empty file, whose name is the disk's ID as a holder. It stays for good, so that any backup's list can end.
// Under diskUsers, another is named by that ID, the relay that uses it and the archive.Birth of the first.
const diskIDs, diskUsers = string(archive.ReportNotes) + ".holder/", string(archive.ReportNotes) + ".user/"

// Under diskGenerations, empty files are named by the ID and a generation. The highest counts.
const diskGenerations = string(archive.ReportNotes) + ".generation/"

// unlistWithin is short, since the store may be stopping too.
const unlistWithin = time.Second

// identify gives the disk an ID, unless it has one of its own. It needs the turn of listing.
func (k *Keeper) identify(ctx context.Context) error {
	if k.diskID != "" {
		return nil
	}
	disk := k.config.Disk
	files, err := disk.Files(ctx, diskIDs)
	id := "relay-" + rand.Text()[:12]
	for _, file := range files {
		isCopy, unknown := k.isCopyOf(ctx, path.Base(file.Name))
		if err = cmp.Or(err, unknown); err == nil && isCopy {
			_, err = disk.Remove(ctx, file.Name)
		} else {
			id = path.Base(file.Name)
		}
	}
	if err == nil {
		err = archive.Ensure(ctx, disk, diskIDs+id, nil)
	}
	var generation room.Millis
	if err == nil {
		generation, err = k.generationOf(ctx, id)
	}
	if err != nil {
		return err
	}
	if relay, birth := k.userOf(ctx, id); relay != k.config.Relay || birth != archive.Birth(disk, diskIDs+id) {
		_, _ = disk.Remove(ctx, diskUsers) // a full disk must still apply jobs
		_ = archive.Ensure(ctx, disk, diskUsers+id+"/"+k.config.Relay+"~"+archive.Birth(disk, diskIDs+id), nil)
	}
	k.diskID, k.generation = id, archive.NewGeneration(generation)
	return nil
}

func (k *Keeper) generationOf(ctx context.Context, id string) (generation room.Millis, err error) {
	files, err := k.config.Disk.Files(ctx, diskGenerations+id+"/")
	for _, file := range files {
		noted, _ := strconv.ParseInt(path.Base(file.Name), 10, 64)
		generation = max(generation, room.Millis(noted))
	}
	return generation, err
}

// advance lists the disk with a higher generation. It needs the turn of listing.
func (k *Keeper) advance(ctx context.Context) error {
	h, err := k.diskHolding(ctx)
	if err != nil {
		return err
	}
	_, err = h.Advance(ctx, func(generation room.Millis) error {
		disk := k.config.Disk
		earlier, _ := disk.Files(ctx, diskGenerations) // or else they go next time
		name := fmt.Sprint(diskGenerations, k.diskID, "/", int64(generation))
		err := archive.Ensure(ctx, disk, name, nil)
		for _, file := range earlier {
			if err == nil && file.Name != name {
				_, _ = disk.Remove(ctx, file.Name)
			}
		}
		return err
	})
	if errors.Is(err, room.ErrClone) {
		if err = k.disown(ctx); err == nil {
			err = k.advance(ctx)
		}
	}
	k.listed = k.listed || err == nil
	return err
}

// disown has a disk that has proved to be a clone take another ID. It needs the turn of listing.
func (k *Keeper) disown(ctx context.Context) error {
	k.config.Log.Warn("this disk is an earlier copy of another, for which erasures wait until it returns or is forgotten", "holder", k.diskID)
	k.diskID, k.listed = "", false
	_, err := k.config.Disk.Remove(ctx, diskIDs)
	return err
}

// userOf finds none on the disk of an earlier release.
func (k *Keeper) userOf(ctx context.Context, id string) (relay, birth string) {
	if files, _ := k.config.Disk.Files(ctx, diskUsers+id+"/"); len(files) > 0 {
		relay, birth, _ = strings.Cut(path.Base(files[0].Name), "~")
	}
	return relay, birth
}

// isCopyOf is true for an ID that was born on another disk. So it is for another relay's, unless the disk has its reports and that relay has ended.
// An empty disk may be one of many images, so it keeps no such ID. But it ends that, unless the store knows of a later generation.
func (k *Keeper) isCopyOf(ctx context.Context, id string) (bool, error) {
	relay, birth := k.userOf(ctx, id)
	switch {
	case relay == "":
		return false, nil
	case birth != archive.Birth(k.config.Disk, diskIDs+id):
		return true, nil
	case relay == k.config.Relay:
		return false, nil
	}
	alive, _, err := k.Cluster.Living(ctx)
	if runs := slices.Contains(alive, relay); runs || err != nil || !k.diskIsEmpty(ctx) {
		return runs, err
	}
	generation, err := k.generationOf(ctx, id)
	if err == nil && generation != 0 {
		err = k.Registry.ForgetDisk(ctx, id, "", generation)
	}
	if errors.Is(err, store.ErrNoHolder) || errors.Is(err, room.ErrClone) {
		err = nil
	}
	return true, err
}

func (k *Keeper) diskHolding(ctx context.Context) (archive.Holding, error) {
	disk := k.config.Disk
	if err := k.identify(ctx); err != nil {
		return archive.Holding{}, err
	}
	return archive.Holding{
		Registry: k.Registry, Holder: room.Holder{ID: k.diskID, Kind: room.RelayDisk, Host: k.config.Relay, Place: k.config.DiskPath},
		Generation: k.generation, Place: disk, Notes: archive.ReportNotes, Behind: k.dropUnjudged,
		Apply: func(ctx context.Context, disk archive.Archive, j room.Job) error {
			err := k.heedRestored(ctx, j)
			return cmp.Or(err, purge(ctx, disk, j.Room, k.erased(j.Room)), k.awaitDraft(ctx, j.Room))
		},
	}, nil
}

// heedRestored is heed for a job that may be older than the counter.
func (k *Keeper) heedRestored(ctx context.Context, j room.Job) error {
	err := k.heed(ctx, j.Room, j.Number)
	if k.Counter() >= j.Number {
		k.know(room.Jobs{j}, 0, 0)
	}
	return err
}

// enlist must come between begin and each write to the disk.
func (k *Keeper) enlist(ctx context.Context) error {
	_, err := archive.InTurn(ctx, k.listing, func() (Reply, error) {
		if !k.listed {
			return Reply{}, k.list(ctx)
		} else if k.generation.IsDue() {
			k.diskChore.Wake()
		}
		return Reply{}, nil
	})
	return err
}

// list needs the turn of listing.
func (k *Keeper) list(ctx context.Context) error {
	err := k.learn(ctx, room.MaxJobNumber)
	if err == nil && k.diskIsEmpty(ctx) { // so it owes no job, and makes none pending again
		err = archive.ReportNotes.SetCursor(ctx, k.config.Disk, k.Counter())
	}
	if err == nil {
		err = k.advance(ctx)
	}
	return err
}

func (k *Keeper) diskIsEmpty(ctx context.Context) bool {
	folders, err := days(ctx, k.config.Disk)
	return err == nil && len(folders) == 0 && !k.holdsDraft()
}

func (k *Keeper) diskIsInUse(ctx context.Context) bool {
	return k.isWriting(func(w *writing) bool { return w.place == k.config.Disk }) || !k.diskIsEmpty(ctx)
}

// unlist takes the disk off the list if it is empty, and reports whether it is.
func (k *Keeper) unlist(ctx context.Context) (empty bool, err error) {
	reply, err := archive.InTurn(ctx, k.listing, func() (Reply, error) {
		if k.diskIsInUse(ctx) {
			return Reply{}, nil
		}
		k.listed = false
		ids, err := k.config.Disk.Files(ctx, diskIDs)
		if len(ids) > 0 { // or else it has never been listed
			err = k.identify(ctx)
		}
		if len(ids) > 0 && err == nil {
			if err = k.Registry.ForgetDisk(ctx, k.diskID, "", k.generation.Count()); errors.Is(err, store.ErrNoHolder) {
				err = nil
			} else if errors.Is(err, room.ErrClone) {
				err = k.disown(ctx)
			}
		}
		return Reply{Takes: true}, err
	})
	return reply.Takes, err
}

// tendDisk lists at once a disk that is the reports' only place, so that they can be written while the store is down.
func (k *Keeper) tendDisk(ctx context.Context) error {
	if k.config.Archive != nil || !k.writesDisk() {
		if empty, err := k.unlist(ctx); empty || err != nil {
			return err
		}
	}
	var h archive.Holding
	_, err := archive.InTurn(ctx, k.listing, func() (_ Reply, err error) {
		if !k.listed {
			err = k.list(ctx)
		} else if k.generation.IsDue() && k.diskIsInUse(ctx) {
			err = k.advance(ctx)
		}
		if err == nil {
			h, err = k.diskHolding(ctx)
		}
		return Reply{}, err
	})
	if err == nil {
		_, err = h.CatchUp(ctx)
	}
	if errors.Is(err, room.ErrClone) { // a twin has advanced first
		_, err = archive.InTurn(ctx, k.listing, func() (Reply, error) { return Reply{}, k.advance(ctx) })
		k.diskChore.Wake()
	}
	return err
}

// dropUnjudged removes the files that a job which is no longer kept may have voided. An archive has the notes to judge them by.
func (k *Keeper) dropUnjudged(ctx context.Context, dropped room.JobNumber) error {
	if k.config.Archive != nil {
		return nil
	}
	disk := k.config.Disk
	folders, err := days(ctx, disk)
	return cmp.Or(err, eachShard(ctx, disk, folders, func(shard string) error {
		files, err := disk.Files(ctx, shard)
		for _, name := range namesOf(files) {
			if err == nil && stampOf(name).Erasure < dropped {
				_, err = disk.Remove(ctx, name)
				k.dropped.Add(1)
				k.reshuffled.Store(true)
			}
		}
		return err
	}))
}

// HoldingOf applies jobs to the reports of an archive, which archive.Holding.At must give it.
func HoldingOf(r archive.Registry) archive.Holding {
	return archive.Holding{Registry: r, Holder: room.Holder{Kind: room.ReportsArchive}, Notes: archive.ReportNotes, Apply: Apply}
}

func (k *Keeper) archiveHolding(ctx context.Context) (archive.Holding, error) {
	h, err := HoldingOf(k.Registry).At(ctx, k.config.Archive)
	apply := h.Apply
	h.Apply = func(ctx context.Context, a archive.Archive, j room.Job) error {
		_ = k.heedRestored(ctx, j) // Spread waits for this relay's writes
		return apply(ctx, a, j)
	}
	return h, err
}

// enlistArchive must come before each write there. Only a process's first needs the store.
func (k *Keeper) enlistArchive(ctx context.Context) error {
	if k.archiveListed.Load() {
		return nil
	}
	h, err := k.archiveHolding(ctx)
	if err == nil {
		_, err = h.Register(ctx)
	}
	k.archiveListed.CompareAndSwap(false, err == nil)
	return err
}

// reopen has the archive owe some jobs again. It keeps trying, since the write that it ends holds them pending meanwhile.
func (k *Keeper) reopen(ctx context.Context, jobs room.Jobs) error {
	for {
		h, err := k.archiveHolding(ctx)
		if err == nil {
			err = h.Reopen(ctx, jobs)
		}
		if err == nil || !wait.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func (k *Keeper) tendArchive(ctx context.Context) error {
	h, err := k.archiveHolding(ctx)
	if err = cmp.Or(err, k.enlistArchive(ctx)); err == nil {
		_, err = h.CatchUp(ctx)
	}
	return err
}

// purgeAgain removes what a relay wrote just after a job had been applied, and was killed before it could check. No reader shows that meanwhile.
func (k *Keeper) purgeAgain(ctx context.Context) (err error) {
	var rooms []string
	k.mu.Lock()
	for id, jobs := range k.jobs {
		if slices.ContainsFunc(jobs, func(l learned) bool { return l.Number > k.firstCounter && time.Since(l.at) < 2*sweepEvery }) {
			rooms = append(rooms, id)
		}
	}
	k.mu.Unlock()
	for _, id := range rooms {
		err = cmp.Or(err, k.change(ctx, k.config.Archive, func(ctx context.Context) error { return purge(ctx, k.config.Archive, id, Erased{}) }))
	}
	return err
}

// chore runs the rounds of a place, which may hang.
func (k *Keeper) chore(ctx context.Context, c archive.Chore, every time.Duration, round func(context.Context) error) {
	turn := make(archive.Turns, 1)
	c.Run(ctx, every, func(within context.Context) error {
		_, err := archive.InTurn(within, turn, func() (Reply, error) { return Reply{}, round(within) })
		if err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrUnavailable) {
			k.warnErasing.Do(func() { k.config.Log.Warn("erasures will be applied later", "error", err) })
		}
		return err
	})
}

package report

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Releases up to 0.6 dated their erasures. Those still bind the files of such releases, which have no stamp.

// rereadEvery a relay reads the store's, since a restore may bring some.
const rereadEvery = time.Hour

func isUnstamped(s room.Stamp) bool { return s.Lesson == 0 && s.Erasure == 0 }

// afterDated takes every entry up to a time, and every member who has not been heard since.
func (p *part) afterDated(erased time.Time) *part {
	left := p.unpacked()
	left.Members = slices.DeleteFunc(left.Members, func(m quality.Member) bool {
		heard, known := p.Heard[m.ID]
		return known && !heard.After(erased)
	})
	if len(left.Members) == len(p.Members) && p.From.After(erased) {
		return p
	}
	if left.keepOnly(quality.Period{From: erased.Add(time.Millisecond).UTC(), Until: p.Until}); left.size() == 0 {
		return nil
	}
	for _, m := range left.Members {
		if len(m.Samples) > 0 {
			m.Samples[0] = m.Samples[0].Since(erased)
		}
	}
	return left
}

// followDated applies the store's to a disk or an archive that was away from one, and so has no note of it.
func (k *Keeper) followDated(ctx context.Context) error {
	dated := map[string]time.Time{}
	err := k.Registry.EachErasure(ctx, func(e room.Erasure) error {
		dated[e.Room] = slices.MinFunc([]time.Time{e.At, k.config.Now()}, time.Time.Compare)
		return nil
	})
	if err != nil {
		return err
	}
	k.mu.Lock()
	k.dated = dated
	k.mu.Unlock()
	for _, place := range []archive.Archive{k.config.Disk, k.config.Archive} {
		for id, at := range dated {
			if place == nil || place == k.config.Archive && !k.Cluster.Sweeps(ctx) {
				break
			}
			err = cmp.Or(err, k.change(ctx, place, func(ctx context.Context) error {
				if noted, err := notedIn(ctx, place, id); err != nil || place == k.config.Archive && noted.Until.After(at) {
					return err
				}
				return purge(ctx, place, id, Erased{Until: at})
			}))
		}
	}
	return cmp.Or(err, k.repairDisk(ctx))
}

// expireNotes removes the disk's notes once all that they void has expired. It reads each, and so runs once a day.
func (k *Keeper) expireNotes(ctx context.Context) error {
	if time.Since(k.notesSweptAt) < day || !k.Cluster.KnowsTime() {
		return nil
	}
	k.notesSweptAt = time.Now()
	before := k.keptFrom().Add(-erasuresOutlast)
	files, err := k.config.Disk.Files(ctx, string(archive.ReportNotes))
	for _, note := range files {
		if at, isDated := archive.DateOfNote(note.Name); err == nil && isDated && at.Before(before) {
			_, err = k.config.Disk.Remove(ctx, note.Name)
		}
	}
	return err
}

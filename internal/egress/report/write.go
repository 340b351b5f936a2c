package report

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

const (
	// A part is written once it is so long, has so many entries, or has had none for so long.
	partLasts, partEntries, partIdle = 15 * time.Minute, 400, 20 * time.Second
	// copyWaits is the time that a relay has to write a part, and to say so, before its partner does it.
	copyWaits = time.Minute

	writeEvery, writeWithin, stopWithin = 2 * time.Second, 5 * time.Second, 10 * time.Second
	// maxSealed entries, about 60 MB, may wait while nothing takes them. A part itself takes as much as partWeight.
	maxSealed, partWeight = 1_000_000, 40
)

func (k *Keeper) isDue(p *part) bool {
	var wait time.Duration
	entries := partEntries
	if p.Relay != k.config.Relay && k.config.Archive != nil {
		wait, entries = copyWaits, 2*entries
	}
	now := k.config.Now()
	return now.Sub(p.From) > partLasts+wait || now.Sub(p.Until).Abs() > partIdle+wait || p.size() >= entries
}

func (k *Keeper) seal(due func(*part) bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.heard, func(_ string, at time.Time) bool { return time.Since(at) > silentFor })
	for key, p := range k.open {
		if due(p) || key.process != k.process && k.heard[key.process].IsZero() {
			delete(k.open, key)
			k.sealed = append(k.sealed, p)
		}
	}
	entries := 0
	for i, p := range slices.Backward(k.sealed) {
		if entries += p.size() + partWeight; entries > maxSealed {
			if k.sealed = slices.Delete(k.sealed, 0, i+1); len(k.places()) > 0 {
				k.dropped.Add(uint64(i + 1))
			}
			break
		}
	}
}

// isOld reports that a partner has had the time to write its copy of a part.
func (k *Keeper) isOld(p *part) bool { return k.config.Now().Sub(p.Until) > partLasts }

// writeSealed gives up a place for the round at its first failure, so that one which hangs costs a single wait.
func (k *Keeper) writeSealed(ctx context.Context) {
	for _, place := range k.places() {
		k.mu.Lock()
		parts := slices.Clone(k.sealed)
		k.mu.Unlock()
		var failed atomic.Bool
		var writes errgroup.Group
		writes.SetLimit(atOnce)
		for _, p := range parts {
			writes.Go(func() (err error) {
				if !failed.Load() {
					err = k.writePart(ctx, place, p)
					failed.CompareAndSwap(false, err != nil)
				}
				return err
			})
		}
		if err := writes.Wait(); err != nil && ctx.Err() == nil {
			k.failed.Add(1)
			k.warn.Do(func() { k.config.Log.Warn("reports cannot be written", "error", err) })
		}
	}
}

func (k *Keeper) writePart(ctx context.Context, place archive.Archive, p *part) error {
	if err := k.writeIn(ctx, place, p.file()); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.begun.place != nil {
		k.spent = append(k.spent, p.begun)
	}
	k.sealed = slices.DeleteFunc(k.sealed, func(other *part) bool { return other == p })
	if place == k.config.Archive && p.Relay == k.config.Relay {
		k.unsent.Archived = append(k.unsent.Archived, Archived{p.Room, p.Until, p.Lesson, p.Erasure})
	}
	return nil
}

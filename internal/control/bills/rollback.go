package bills

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	heartbeatFile = "heartbeat"
	// keptRollbacks bounds a heartbeat's size.
	keptRollbacks = 16
)

// recallHeartbeat reads the last one that the store took from the process before.
func (k *Keeper) recallHeartbeat() {
	if k.config.Dir == "" {
		return
	}
	data, err := os.ReadFile(filepath.Join(k.config.Dir, heartbeatFile))
	if err == nil {
		err = json.Unmarshal(data, &k.beat)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.config.Log.Warn("this disk cannot show whether the store has gone back", "error", err)
	}
	k.savedBeat = k.beat.At
}

func (k *Keeper) saveHeartbeat() {
	k.mu.Lock()
	h := room.Heartbeat{Relay: k.beat.Relay, At: k.beat.At, Store: k.beat.Store}
	k.mu.Unlock()
	if k.config.Dir == "" || h.At == k.savedBeat {
		return
	}
	data, _ := json.Marshal(h) // it has only plain fields
	if err := durable.WritePrivate(filepath.Join(k.config.Dir, heartbeatFile), data); err != nil {
		k.diskWarning.Do(func() { k.config.Log.Warn("the book of attendance is not on disk", "error", err) })
		return
	}
	k.savedBeat = h.At
}

func (k *Keeper) beatIfOwed(ctx context.Context) {
	if k.config.HasStore() && k.owesBeat.Swap(false) && k.heartbeat(ctx) != nil {
		k.owesBeat.Store(true) // the book's own write warns
	}
}

// heartbeat writes one. Before that it hands in the disk, if the store has gone back.
func (k *Keeper) heartbeat(ctx context.Context) error {
	all, err := k.compare(ctx)
	if err != nil {
		return err
	}
	next := all[k.config.Relay]
	if lost := all.Since(next.Answered); lost.Noticed != 0 {
		if err := k.handInDisk(ctx, lost); err != nil {
			return err
		}
		next.Answered = lost.Noticed
	}
	now := room.MillisOf(k.config.Now())
	k.mu.Lock()
	k.owesDisk, k.compared = false, maps.Clone(all)
	next.Relay, next.At, next.HasBook = k.config.Relay, max(now, k.beat.At+1, next.At+1), len(k.entries) > 0
	k.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	if err := k.config.Store.WriteHeartbeat(ctx, next); err != nil {
		return err
	}
	next.Store = k.config.Store.Identity()
	k.mu.Lock()
	k.beat = next
	k.mu.Unlock()
	if all[next.Relay] = next; len(k.book(k.isHeldBack)) > 0 { // or else the sweep is soon enough
		k.reviewStop(ctx, all)
	}
	return nil
}

// HasCompared reports whether the store has been told of any lost history that this disk shows.
func (k *Keeper) HasCompared() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.owesDisk
}

// compare returns the store's heartbeats. If they lack the disk's last, it first tells the other nodes so.
func (k *Keeper) compare(ctx context.Context) (room.Heartbeats, error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	all, err := k.config.Store.Heartbeats(ctx)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	last := k.beat
	k.mu.Unlock()
	lost, isNews := all.Lost(last, room.MillisOf(k.config.Now()))
	_, knowsRelay := all[last.Relay] // release 0.7 notes no store, and one that was rebuilt has no heartbeat
	if !isNews || last.Store != k.config.Store.Identity() && (last.Store != "" || !knowsRelay) {
		return all, nil
	}
	k.config.Log.Warn("the store has lost history, which will be billed from the relays' disks", "from", lost.From.Time(), "until", lost.Until.Time())
	own := all[k.config.Relay]
	own.Relay, own.Rollbacks = k.config.Relay, slices.Concat(own.Rollbacks[max(0, len(own.Rollbacks)+1-keptRollbacks):], []room.Rollback{lost})
	if err := k.config.Store.WriteHeartbeat(ctx, own); err != nil {
		return nil, err
	}
	return k.config.Store.Heartbeats(ctx)
}

// awaited names the relays that have yet to hand in their disks. It also does this relay's part: it answers, or else prunes its ledger.
func (k *Keeper) awaited(ctx context.Context) (_ []string, lost room.Rollback, _ error) {
	all, err := k.config.Store.Heartbeats(ctx)
	if k.witness(all); err == nil && all.Since(all[k.config.Relay].Answered).Noticed == 0 {
		k.reviewStop(ctx, all)
	}
	if lost = all.Since(0); err != nil || lost.Noticed == 0 && len(k.oldHours()) == 0 {
		return nil, lost, err
	}
	var listed []store.Relay
	if listed, err = k.config.Store.Relays(ctx); err != nil {
		return nil, lost, err
	}
	k.mu.Lock()
	owes := k.owesDisk || all[k.config.Relay].Answered < lost.Noticed
	k.mu.Unlock()
	if owes {
		k.owesBeat.Store(true)
	} else {
		k.pruneLedger(all, listed)
	}
	return store.Unanswered(all, listed), lost, nil
}

// witness has an idle relay note another's heartbeat as its own last. It writes none, and may yet be the first to start after a return.
func (k *Keeper) witness(all room.Heartbeats) {
	now, identity := room.MillisOf(k.config.Now()), k.config.Store.Identity()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, h := range all {
		if !k.owesDisk && !k.beat.HasBook && k.beat.At < h.At && h.At <= now {
			k.beat = room.Heartbeat{Relay: h.Relay, At: h.At, Store: identity}
		}
	}
}

// noteOutrun is for a store that has lost too little for the heartbeats to show. A lesson that a book saw in it counts as one.
func (k *Keeper) noteOutrun() {
	held, identity := k.config.Rooms(), k.config.Store.Identity()
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, r := range held {
		for _, e := range k.entries[r.ID] {
			if seen := e.Outruns(r); seen > k.beat.At {
				k.beat = room.Heartbeat{Relay: k.config.Relay, At: seen, Store: identity}
			}
		}
	}
}

package bills

import (
	"context"
	"slices"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Invariant: time from before a stop of all nodes is billed late only once every relay has started again.
// The store may have returned to a snapshot in that stop, and any one disk may be the only one to show it. See journal/rollbacks.md.

// reviewStop ends that wait for good, since the store goes back only while this process is down.
func (k *Keeper) reviewStop(ctx context.Context, all room.Heartbeats) {
	k.mu.Lock()
	isOver := k.stop == 0
	k.mu.Unlock()
	if isOver {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	listed, err := k.config.Store.Relays(ctx)
	if err != nil {
		return // the next heartbeat is as good
	}
	stop := k.runningSince(ctx, listed)
	unstarted := slices.DeleteFunc(listed, func(relay store.Relay) bool {
		h, beats := all[relay.Name] // release 0.6 writes none
		return room.MillisOf(relay.Started) >= stop && (!beats || h.Damaged || !h.At.Time().Add(clocksDiffer).Before(stop.Time()))
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.stop, k.unstarted = stop, nil; len(unstarted) == 0 {
		k.stop = 0
	}
	for _, relay := range unstarted {
		k.unstarted = append(k.unstarted, relay.Name)
	}
}

// noteBlindStart is for a disk with no heartbeat, which cannot show whether the store has gone back.
func (k *Keeper) noteBlindStart(ctx context.Context) {
	k.mu.Lock()
	isBlind := k.beat.At == 0
	k.mu.Unlock()
	if !isBlind {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	listed, _ := k.config.Store.Relays(ctx) // with none, it goes by its own start
	stop := min(k.runningSince(ctx, listed), room.MillisOf(k.config.Now()))
	k.mu.Lock()
	defer k.mu.Unlock()
	k.blindStop = stop
}

// BeforeJoin must come before a change that lists a client.
func (k *Keeper) BeforeJoin(r *room.Room) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r.SuspectStop(k.blindStop)
}

// runningSince is the start of the relay that has run the longest.
func (k *Keeper) runningSince(ctx context.Context, listed []store.Relay) room.Millis {
	slices.SortStableFunc(listed, func(a, b store.Relay) int { return a.Started.Compare(b.Started) })
	var older []string
	for _, relay := range listed {
		if relay.Name == k.config.Relay {
			break
		}
		older = append(older, relay.Name)
	}
	if len(older) > 0 && k.config.Alive != nil {
		older = k.config.Alive(ctx, older)
	}
	for _, relay := range listed {
		if relay.Name == k.config.Relay || slices.Contains(older, relay.Name) {
			return room.MillisOf(relay.Started)
		}
	}
	return room.MillisOf(k.config.Now())
}

// isHeldBack reports whether an earlier process's entry must not be billed late yet. It needs mu held.
func (k *Keeper) isHeldBack(e *entry) bool {
	return e.recalled && (k.owesDisk || e.BeginsBefore(k.stop))
}

// warnOfStop says why some entries are held back.
func (k *Keeper) warnOfStop() {
	k.mu.Lock()
	names := k.unstarted
	k.mu.Unlock()
	if len(names) > 0 {
		k.waitWarning.Do(func() {
			k.config.Log.Warn("all nodes have been down, so further bills of the time before wait until these relays start or are forgotten", "relays", names)
		})
	}
}

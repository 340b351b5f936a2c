// Package recovery is what an operator does after a loss: the file of a backup, and ending the wait for a relay that is gone.
package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A dead relay and one that is cut off from everyone look the same, so only the operator can end a wait for either.
// Such a call may be late or repeated, so it must name the process. The checks for signs of life only guard against a slip.

// forgetPasses are for rooms that change meanwhile. Each pass has fewer.
const forgetPasses = 5

// Forgetter ends waits at one node.
type Forgetter struct {
	Store *store.Store
	Clock *wallclock.Clock
	// Hears reports whether a relay's heartbeat comes, or a peer vouches for a new one, before ctx ends.
	Hears func(ctx context.Context, relay string) bool
	// Write changes rooms in the store.
	Write func(ctx context.Context, ids []string, change func(*room.Room)) (failed int)
}

// Forget carries out the operator's call, as api.Cluster describes it.
// A relay that embeds a member stays one of the store's, and may be replaced later.
func (f Forgetter) Forget(ctx context.Context, relay string, started *time.Time) error {
	if store.IsWait(relay) {
		return f.endWait(ctx, relay)
	}
	entry, err := f.announce(ctx, relay, started)
	if err != nil {
		return err
	}
	if err := f.expectSilence(ctx, entry); err != nil {
		return err
	}
	return f.remove(ctx, entry, started != nil && started.Equal(entry.Started), func(now store.Relay) error {
		switch err := sameProcess(entry.Started, now); {
		case err != nil || now.Forgetting == entry.Forgetting:
			return err
		case now.Forgetting == "":
			return api.RelayAlive("another node hears it")
		default:
			return store.UnavailableError("another call is forgetting this relay")
		}
	})
}

// ForgetOwn is for a process that vouches for its own end.
func (f Forgetter) ForgetOwn(ctx context.Context, self store.Relay) error {
	return f.remove(ctx, self, true, func(now store.Relay) error { return sameProcess(self.Started, now) })
}

// endWait ends a restore's wait, unless a relay of that backup still answers.
func (f Forgetter) endWait(ctx context.Context, name string) error {
	waits, err := f.Store.Waits(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(waits, func(wait store.Wait) bool { return wait.Name == name })
	if i < 0 && len(waits) > 0 {
		return api.NoSuchWait(waits)
	} else if i < 0 {
		return api.ErrNoRelay
	}
	if err := f.expectNoEarlierRelay(ctx, waits[i].URLs); err != nil {
		return err
	}
	return f.Store.EndWait(ctx, name)
}

// announce marks a relay's entry, so that a node which hears it can object. This node may be the deaf one.
// The entry has only a name if it cannot be read, or if only rooms name the relay.
func (f Forgetter) announce(ctx context.Context, relay string, started *time.Time) (store.Relay, error) {
	entry, err := f.Store.UpdateRelay(ctx, relay, func(entry *store.Relay) error {
		if entry.Forgetting = rand.Text(); entry.URL == "" {
			return api.ErrNoRelay
		}
		if started == nil {
			return nil
		}
		return sameProcess(*started, *entry)
	})
	if errors.Is(err, api.ErrNoRelay) {
		if rooms, err := f.Store.Assigned(ctx, relay); err != nil || len(rooms) > 0 {
			return store.Relay{Name: relay}, err
		}
	} else if errors.Is(err, store.ErrUnreadable) {
		return store.Relay{Name: relay}, nil
	}
	return entry, err
}

// Object is every node's part in a forget, the relay's own included.
func (f Forgetter) Object(ctx context.Context, announced store.Relay) {
	listening, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	if !f.Hears(listening, announced.Name) {
		return
	}
	_, _ = f.Store.UpdateRelay(ctx, announced.Name, func(entry *store.Relay) error {
		if entry.Forgetting != announced.Forgetting {
			return errors.New("it is over")
		}
		entry.Forgetting = ""
		return nil
	})
}

// remove takes a process out of its rooms and off the registry, for as long as check passes its relay's entry.
func (f Forgetter) remove(ctx context.Context, process store.Relay, mayEndWaits bool, check func(store.Relay) error) error {
	for range forgetPasses {
		// This node may have been paused, and the relay's next process may carry lessons by now.
		// So a room is changed only as it was before the registry last showed this process.
		rooms, err := f.Store.Assigned(ctx, process.Name)
		if err != nil {
			return err
		}
		entries, err := f.Store.Relays(ctx)
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(entries, func(entry store.Relay) bool { return entry.Name == process.Name }); i >= 0 {
			if err := check(entries[i]); err != nil {
				return err
			}
		} else if !process.Started.IsZero() { // the entry has gone, so it cannot show that no other process has run since
			mayEndWaits = false
		}
		if !mayEndWaits && slices.ContainsFunc(rooms, func(r room.Room) bool { return plan.Awaits(r, process.Name) }) {
			return api.RelayAwaited(process.Name, process.Started)
		}
		if f.dropFromRooms(ctx, process.Name, rooms) {
			return f.Store.DeleteRelayIf(ctx, process.Name, check)
		}
	}
	return store.ErrUnavailable
}

// dropFromRooms leaves out the rooms that have changed since they were read, and reports whether it did all.
func (f Forgetter) dropFromRooms(ctx context.Context, relay string, rooms []room.Room) bool {
	var ids []string
	read := map[string]int64{} // by room, since a succession raises a room's revision only by one
	for _, r := range rooms {
		ids, read[r.ID] = append(ids, r.ID), r.Revision
	}
	done := true
	failed := f.Write(ctx, ids, func(r *room.Room) {
		if r.Revision > read[r.ID] {
			done = false
			return
		}
		plan.Forget(r, relay, f.Clock.Now())
	})
	return done && failed == 0
}

func sameProcess(started time.Time, now store.Relay) error {
	if !now.Started.Equal(started) {
		return api.StartedAgain(now.Name, now.Started)
	}
	return nil
}

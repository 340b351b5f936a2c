package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/cluster/plan"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// A dead relay and one that is cut off from everyone look the same, so only the operator can end a wait for either.
// Such a call may be late or repeated, so it must name the process. The checks for signs of life only guard against a slip.

// forgetPasses are for rooms that change meanwhile. Each pass has fewer.
const forgetPasses = 5

// Forget implements api.Cluster. A relay that embeds a member stays one of the store's, and may be replaced later.
func (c *Cluster) Forget(ctx context.Context, relay string, started *time.Time) error {
	if !c.hasJoined() {
		return errStarting
	}
	if store.IsWait(relay) {
		return c.endWait(ctx, relay)
	}
	entry, err := c.announceForget(ctx, relay, started)
	if err != nil {
		return err
	}
	if err := c.expectSilence(ctx, entry); err != nil {
		return err
	}
	return c.remove(ctx, entry, started != nil && started.Equal(entry.Started), func(now store.Relay) error {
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

// ForgetSelf takes this process out of its rooms and off the registry. It must send no more media, and not register again.
func (c *Cluster) ForgetSelf(ctx context.Context) error {
	return c.remove(ctx, c.config.Self, true, func(now store.Relay) error { return sameProcess(c.config.Self.Started, now) })
}

// endWait ends a restore's wait, unless a relay of that backup still answers.
func (c *Cluster) endWait(ctx context.Context, name string) error {
	waits, err := c.config.Store.Waits(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(waits, func(wait store.Wait) bool { return wait.Name == name })
	if i < 0 && len(waits) > 0 {
		return api.NoSuchWait(waits)
	} else if i < 0 {
		return api.ErrNoRelay
	}
	if err := c.expectNoEarlierRelay(ctx, waits[i].URLs); err != nil {
		return err
	}
	return c.config.Store.EndWait(ctx, name)
}

// announceForget marks a relay's entry, so that a node which hears it can object. This node may be the deaf one.
// The entry has only a name if it cannot be read, or if only rooms name the relay.
func (c *Cluster) announceForget(ctx context.Context, relay string, started *time.Time) (store.Relay, error) {
	entry, err := c.config.Store.UpdateRelay(ctx, relay, func(entry *store.Relay) error {
		if entry.Forgetting = rand.Text(); entry.URL == "" {
			return api.ErrNoRelay
		}
		if started == nil {
			return nil
		}
		return sameProcess(*started, *entry)
	})
	if errors.Is(err, api.ErrNoRelay) {
		if rooms, err := c.config.Store.Assigned(ctx, relay); err != nil || len(rooms) > 0 {
			return store.Relay{Name: relay}, err
		}
	} else if errors.Is(err, store.ErrUnreadable) {
		return store.Relay{Name: relay}, nil
	}
	return entry, err
}

// objectToForget is every node's part in a forget, the relay's own included.
func (c *Cluster) objectToForget(ctx context.Context, announced store.Relay) {
	listening, cancel := context.WithTimeout(ctx, listenFor)
	defer cancel()
	if !c.answersPeers(listening, announced.Name) {
		return
	}
	_, _ = c.config.Store.UpdateRelay(ctx, announced.Name, func(entry *store.Relay) error {
		if entry.Forgetting != announced.Forgetting {
			return errors.New("it is over")
		}
		entry.Forgetting = ""
		return nil
	})
}

// remove takes a process out of its rooms and off the registry, for as long as check passes its relay's entry.
func (c *Cluster) remove(ctx context.Context, process store.Relay, mayEndWaits bool, check func(store.Relay) error) error {
	for range forgetPasses {
		// This node may have been paused, and the relay's next process may carry lessons by now.
		// So a room is changed only as it was before the registry last showed this process.
		rooms, err := c.config.Store.Assigned(ctx, process.Name)
		if err != nil {
			return err
		}
		entries, err := c.config.Store.Relays(ctx)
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
		if !mayEndWaits && slices.ContainsFunc(rooms, func(r room.Room) bool { return awaits(r, process.Name) }) {
			return api.RelayAwaited(process.Name, process.Started)
		}
		if c.dropFromRooms(ctx, process.Name, rooms) {
			return c.config.Store.DeleteRelayIf(ctx, process.Name, check)
		}
	}
	return store.ErrUnavailable
}

// dropFromRooms leaves out the rooms that have changed since they were read, and reports whether it did all.
func (c *Cluster) dropFromRooms(ctx context.Context, relay string, rooms []room.Room) bool {
	var ids []string
	var latest int64
	for _, r := range rooms {
		ids, latest = append(ids, r.ID), max(latest, r.Revision)
	}
	done := true
	failed := c.write(ctx, ids, func(r *room.Room) {
		if r.Revision > latest {
			done = false
			return
		}
		plan.Forget(r, relay, c.config.Clock.Now())
	})
	return done && failed == 0
}

func sameProcess(started time.Time, now store.Relay) error {
	if !now.Started.Equal(started) {
		return api.StartedAgain(now.Name, now.Started)
	}
	return nil
}

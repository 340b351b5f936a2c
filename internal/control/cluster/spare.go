package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
)

const askToStopEvery = 100 * time.Millisecond

// AwaitSpared returns once the store keeps its quorum without this node's member, or ctx ends. It does not wait
// if no relay would be left to use the store, or if the member is out of the quorum anyway.
func (c *Cluster) AwaitSpared(ctx context.Context) {
	members := c.config.StoreMembers
	if len(members) == 1 || !slices.Contains(members, c.name) || !c.hasJoined() {
		return
	}
	for votedAt, said := c.now(), false; ask(c, (*plan.Planner).OthersStay) && ctx.Err() == nil; {
		entries, err := c.config.Store.Relays(ctx)
		out := c.config.Store.MembersOut(ctx, c.ReadWithin()) // second, since a member that restarts withdraws its claim before it has caught up
		if !slices.Contains(out, c.name) {
			votedAt = c.now()
		} else if c.now()-votedAt > store.CallTimeout { // an election is shorter
			return
		}
		if err == nil && !slices.Contains(out, c.name) {
			claims, mayStop := plan.TurnToStop(c.name, members, entries, out)
			if mayStop {
				return
			}
			if c.claimStop(ctx, entries, claims) {
				continue
			}
			if !said {
				c.config.Log.Warn("waiting to stop until the store can spare this member; a second signal stops it at once", "members_out", out)
			}
			said = true
		}
		wait.Sleep(ctx, askToStopEvery)
	}
}

// claimStop makes or withdraws this process's claim, and reports whether that has changed its entry.
func (c *Cluster) claimStop(ctx context.Context, entries []store.Relay, claims bool) bool {
	if slices.ContainsFunc(entries, func(e store.Relay) bool { return e.Name == c.name && e.IsLeaving() == claims }) {
		return false
	}
	_, err := c.config.Store.UpdateRelay(ctx, c.name, func(entry *store.Relay) error {
		if !entry.Started.Equal(c.config.Self.Started) {
			return store.ErrNotFound
		}
		if entry.Leaving = (time.Time{}); claims {
			entry.Leaving = entry.Started
		}
		return nil
	})
	return err == nil
}

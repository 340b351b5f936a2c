package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/wait"
)

// checkAgainAfter is how often a pending change looks for a takeover, and calls a relay again.
const checkAgainAfter = 100 * time.Millisecond

// AwaitApplied implements api.Cluster. It waits until every relay that may carry
// the room has applied the record, or has dropped out of the record.
func (c *Cluster) AwaitApplied(ctx context.Context, r room.Room) error {
	c.announceReservation(r)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiting := carriers(r, r.Epoch)
	confirmed := make(chan string, len(waiting))
	for _, relay := range waiting {
		go func() {
			if c.hasApplied(ctx, relay, r) || c.handOver(ctx, relay, r) {
				confirmed <- relay
			}
		}()
	}
	for len(waiting) > 0 {
		select {
		case relay := <-confirmed:
			waiting = slices.DeleteFunc(waiting, func(name string) bool { return name == relay })
		case <-time.After(checkAgainAfter):
			if latest, err := c.config.Store.Get(ctx, r.ID); err == nil || errors.Is(err, store.ErrNotFound) {
				still := carriers(latest, r.Epoch)
				waiting = slices.DeleteFunc(waiting, func(name string) bool { return !slices.Contains(still, name) })
			}
		case <-ctx.Done():
			c.count("changes_pending", 1)
			return fmt.Errorf("waiting for relay %s", strings.Join(waiting, " and "))
		}
	}
	return nil
}

// handOver sends a relay the record until it has applied it, or ctx ends.
func (c *Cluster) handOver(ctx context.Context, relay string, r room.Room) bool {
	for ok := true; ok; ok = wait.Sleep(ctx, checkAgainAfter) {
		if _, err := c.call(ctx, call{To: relay, Room: &r, Revision: r.Revision}); err == nil {
			return true
		}
	}
	return false
}

// Stats implements api.Cluster.
func (c *Cluster) Stats(ctx context.Context, r room.Room) ([]api.PersonStats, error) {
	if r.Owner == "" {
		return nil, nil
	}
	people, err := c.call(ctx, call{To: r.Owner, Room: &r, Revision: r.Revision, Stats: true})
	if err != nil {
		return nil, &api.Error{Code: api.CodeUnavailable, Message: "the room's relay, " + r.Owner + ", does not answer"}
	}
	return people, nil
}

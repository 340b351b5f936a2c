package api

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// applyTimeout spans a takeover, so that a call made during one is usually acknowledged.
	applyTimeout = 3 * time.Second
	// briefTimeout is for a caller whose next change waits until this one is stored.
	briefTimeout = 250 * time.Millisecond
	// waitsPause is between a pending change's looks at the waits of restores.
	waitsPause = 250 * time.Millisecond
)

// awaitApplied returns nil once no relay can serve the room by an older record, and otherwise Pending.
func (s *server) awaitApplied(ctx context.Context, record room.Room) error {
	if c, ok := ctx.Value(callKey{}).(*call); ok && c.name.brief {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, briefTimeout)
		defer cancel()
	}
	earlier := make(chan error, 1)
	go func() { earlier <- s.awaitEarlierStores(ctx, record.Revision) }()
	if pending := JoinPending(s.awaitRoomsRelays(ctx, record), <-earlier); pending != nil {
		return pending
	}
	return nil
}

// awaitRoomsRelays waits for the relays that this store knows of.
func (s *server) awaitRoomsRelays(ctx context.Context, record room.Room) error {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	if err := s.Cluster.AwaitApplied(ctx, record); err != nil {
		s.Log.Debug("change is pending", "room", record.ID, "reason", err)
		if CodeOf(err) == CodePending {
			return err
		}
		return Pending()
	}
	return nil
}

// awaitEarlierStores waits for the relays of an earlier store, which may carry any room. The revision is a change's own, or zero.
func (s *server) awaitEarlierStores(ctx context.Context, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	var awaited []string
	for {
		if waits, err := s.Store.WaitsSince(ctx, revision); err == nil && len(waits) == 0 {
			return nil
		} else if err == nil {
			awaited = namesOf(waits)
		}
		if !wait.Sleep(ctx, waitsPause) {
			return Pending(awaited...)
		}
	}
}

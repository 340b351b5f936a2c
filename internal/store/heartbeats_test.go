package store_test

import (
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestALateCopyOfAHeartbeatReplacesNoLaterOne(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	s, ctx := c.Stores[0], t.Context()
	holding, lands := holdingFront(t, c)
	get(t, holding, put(t, s, "a", "", "").ID) // it has now heard from the store
	_ = holding.WriteHeartbeat(ctx, room.Heartbeat{Relay: "n0", At: 1})
	stored := func() room.Heartbeat {
		return patiently(t, func() (room.Heartbeats, error) { return s.Heartbeats(ctx) })["n0"]
	}
	patiently(t, func() (any, error) {
		return nil, s.WriteHeartbeat(ctx, room.Heartbeat{Relay: "n0", At: 2, Revision: stored().Revision})
	})
	if landed := lands(); landed || stored().At != 2 {
		t.Errorf("it has landed: %t, and the store has %+v", landed, stored())
	}
}

package control

import (
	"context"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// withEvents is the dearer case, in which a record keeps all of its events until it is deleted.
func withEvents() store.Config {
	return store.Config{Delivered: func(string, uint64) bool { return false }}
}

// turnOnEvents gives the cluster the version that has them.
func (r *simulatedRelays) turnOnEvents(b *testing.B) {
	_, err := r.stores[0].UpdateRelay(b.Context(), relayName(0), func(entry *store.Relay) error { entry.Version = compat.Newest; return nil })
	must(b, err)
	for _, s := range r.stores {
		must(b, s.Require(b.Context(), room.Lessons))
	}
}

func hasEvents(r room.Room) bool { return len(r.Outbox.Events) > len(r.Members) }

func observeLeaves(r *room.Room) { r.Observe(room.Presence{}, time.Now()) }

// drainBacklog makes the calls of the node that delivers deleted rooms' events.
func drainBacklog(ctx context.Context, s *store.Store) {
	for wait.Sleep(ctx, 100*time.Millisecond) {
		page, _ := s.Backlog(ctx, "", 500) // the next round tries again
		var keys []string
		for _, batch := range page.Batches {
			keys = append(keys, batch.Key)
		}
		_ = s.DropFromBacklog(ctx, keys)
	}
}

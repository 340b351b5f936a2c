package signal

import (
	"context"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
)

const (
	// turnsPerCore is about half a second of a core's work, and enough to keep it
	// busy while each join waits for its round trips.
	turnsPerCore = 128
	// turnLasts is longer than a client waits for its media, so few turns end that way in a crowd.
	turnLasts = 3 * time.Second
	// reviewTurnEvery frees turns faster than the door lets joins in.
	reviewTurnEvery = 250 * time.Millisecond
)

// turns bounds the joins that are under way, from the store's answer until the media is
// connected, and lets the others wait in order. If a crowd shared the processors
// evenly, each would give up half done and start again, and nobody would get in.
type turns struct {
	taken chan struct{}
	// crowded reports whether joins are waiting for the processors.
	crowded func() bool
}

func newTurns(engine *shard.Engine) turns {
	return turns{make(chan struct{}, turnsPerCore*shard.Cores()), engine.Crowded}
}

// turn is one join's.
type turn struct {
	// end may be called any number of times.
	end     func()
	crowded func() bool
	until   time.Time
}

// take waits for a turn.
func (t turns) take(ctx context.Context) (turn, bool) {
	select {
	case t.taken <- struct{}{}:
	case <-ctx.Done():
		return turn{}, false
	}
	end := sync.OnceFunc(func() { <-t.taken })
	time.AfterFunc(turnLasts, end)
	return turn{end: end, crowded: t.crowded, until: time.Now().Add(turnLasts)}, true
}

// awaitClient says that the join is admitted. From then on it keeps its turn only while the relay may be
// what it waits for, so that clients who are slow, or never connect, hold up nobody.
func (t turn) awaitClient() {
	time.AfterFunc(reviewTurnEvery, func() {
		if t.crowded() && time.Now().Before(t.until) {
			t.awaitClient()
		} else {
			t.end()
		}
	})
}

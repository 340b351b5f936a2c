package line

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// Patience spans an election in the store.
	Patience = 2500 * time.Millisecond
	// queuedAfter is longer than a healthy admission, and well before a client asks by other ways.
	queuedAfter = 50 * time.Millisecond
	// longestHold is as long as the SDK waits in line.
	longestHold = 100 * time.Second
)

// Hold returns the context of a dial's wait, which ends after Patience. Each time that
// tell reports that it has told the client `queued`, the dial gets that long again, up to longestHold.
func Hold(client context.Context, tell func() bool) (_ context.Context, stop func()) {
	ctx, cancel := context.WithTimeout(client, longestHold)
	giveUp, stopped := time.AfterFunc(Patience, cancel), make(chan struct{})
	telling := time.AfterFunc(queuedAfter, func() { // nearly every wait ends before, and then costs no goroutine
		defer close(stopped)
		for waits := ctx.Err() == nil; waits; waits = wait.Sleep(ctx, protocol.QueuedEvery) {
			if tell() {
				giveUp.Reset(Patience)
			}
		}
	})
	return ctx, func() {
		if cancel(); telling.Stop() {
			close(stopped)
		}
		<-stopped
		giveUp.Stop()
	}
}

type arrival struct{}

// Arrive notes in a dial's context that it reached the node so long ago.
func Arrive(ctx context.Context, ago time.Duration) context.Context {
	return context.WithValue(ctx, arrival{}, time.Now().Add(-ago))
}

// SinceArrival is zero if the context has no such note.
func SinceArrival(ctx context.Context) time.Duration {
	if at, ok := ctx.Value(arrival{}).(time.Time); ok {
		return time.Since(at)
	}
	return 0
}

package signal

import (
	"sync"
	"time"
)

const (
	// turnsPerCore is about half a second of a core's work, and enough to keep it
	// busy while each join waits for its round trips.
	turnsPerCore = 128
	// turnWithin leaves time for the store before a client gives up on its welcome.
	turnWithin = 2 * time.Second
	// turnLasts keeps a client that never connects from holding others up. It is
	// longer than a client waits for its media, so few turns end that way.
	turnLasts = 3 * time.Second
)

// turns bounds the joins that are under way, from admission until the media is
// connected, and lets the others wait in order. If a crowd shared the processors
// evenly, each would give up half done and start again, and nobody would get in.
type turns chan struct{}

// take waits for a turn. Its done may be called any number of times.
func (t turns) take() (done func(), ok bool) {
	select {
	case t <- struct{}{}:
	case <-time.After(turnWithin):
		return nil, false
	}
	done = sync.OnceFunc(func() { <-t })
	time.AfterFunc(turnLasts, done)
	return done, true
}

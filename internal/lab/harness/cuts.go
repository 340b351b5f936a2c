package harness

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
)

// Clients stands for everything that is not a node, where a node's index is expected.
const Clients = -1

// Route is one direction between two nodes, or between a node and Clients.
type Route struct{ From, To int }

// cuts is the set of routes that carry nothing. Cuts may overlap.
type cuts struct {
	mu    sync.Mutex // held to change state
	state atomic.Pointer[cutState]
}

// cutState never changes, so the packet path reads it without a lock.
type cutState struct {
	count    map[Route]int
	replaced chan struct{}
}

func newCuts() *cuts {
	c := &cuts{}
	c.state.Store(&cutState{count: map[Route]int{}, replaced: make(chan struct{})})
	return c
}

func (c *cuts) add(routes []Route, by int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.state.Load()
	count := maps.Clone(old.count)
	for _, route := range routes {
		if count[route] += by; count[route] == 0 {
			delete(count, route)
		}
	}
	c.state.Store(&cutState{count: count, replaced: make(chan struct{})})
	close(old.replaced)
}

func (c *cuts) any() bool { return len(c.state.Load().count) > 0 }

func (c *cuts) blocks(route Route) bool { return c.state.Load().count[route] > 0 }

// awaitStream returns once TCP between the route's ends can move. It needs both
// directions, since its acknowledgements travel the other way.
func (c *cuts) awaitStream(ctx context.Context, route Route) error {
	for {
		state := c.state.Load()
		if state.count[route] == 0 && state.count[Route{route.To, route.From}] == 0 {
			return nil
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

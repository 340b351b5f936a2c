package apiclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// Strays are the tries that got no answer, and that a node may still accept. Repeat waits those out, unless its caller gives up.
// The room's next change must then do so, or the stray could arrive after it and undo it.
type Strays struct {
	mu    sync.Mutex
	tries []*stray
}

// stray is a try, from before it is sent: a caller who cancels it need not wait for it to return.
type stray struct {
	room     string
	givenUp  func() bool
	returned chan struct{}
	until    time.Time // set before returned is closed
}

// begin returns the function that takes the try's outcome.
func (s *Strays) begin(ctx context.Context, room string) (end func(error)) {
	if s == nil {
		return func(error) {}
	}
	try := &stray{room: room, givenUp: func() bool { return ctx.Err() != nil }, returned: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tries = append(s.tries, try)
	return func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		try.until = time.Now()
		if unsettled, is := errors.AsType[*unsettledError](err); is {
			try.until = unsettled.until
		}
		close(try.returned)
		now := time.Now()
		s.tries = slices.DeleteFunc(s.tries, func(old *stray) bool { return !old.until.IsZero() && !old.until.After(now) })
	}
}

// await returns false if ctx ends first.
func (s *Strays) await(ctx context.Context, room string) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	givenUp := slices.DeleteFunc(slices.Clone(s.tries), func(try *stray) bool { return try.room != room || !try.givenUp() })
	s.mu.Unlock()
	for _, try := range givenUp {
		select {
		case <-ctx.Done():
			return false
		case <-try.returned:
		}
		if !wait.Sleep(ctx, time.Until(try.until)) {
			return false
		}
	}
	return true
}

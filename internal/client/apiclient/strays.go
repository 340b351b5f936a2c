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
	mu   sync.Mutex
	list []stray
}

type stray struct {
	room    string
	until   time.Time
	givenUp func() bool
}

func (s *Strays) note(ctx context.Context, room string, err error) {
	unsettled, is := errors.AsType[*unsettledError](err)
	if s == nil || !is {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = slices.DeleteFunc(s.list, func(old stray) bool { return time.Now().After(old.until) })
	s.list = append(s.list, stray{room, unsettled.until, func() bool { return ctx.Err() != nil }})
}

// await returns false if ctx ends first.
func (s *Strays) await(ctx context.Context, room string) bool {
	if s == nil {
		return true
	}
	var longest time.Duration
	s.mu.Lock()
	for _, one := range s.list {
		if one.room == room && one.givenUp() {
			longest = max(longest, time.Until(one.until))
		}
	}
	s.mu.Unlock()
	return longest == 0 || wait.Sleep(ctx, longest)
}

package cluster

import (
	"errors"
	"sync"
)

// mostCalls is more than a relay has rooms with one standby. It takes ten more failures than successes to reach one call at a time.
const mostCalls = 1 << 10

var errThrottled = errors.New("most calls to that relay fail, so few are made")

// throttle bounds the calls under way to a peer while most of them fail. Each room repeats its own, and a call
// that has timed out is still sent and served. So together they would keep a slow peer slow: journal/whole-peak.md.
type throttle struct {
	mu       sync.Mutex
	underWay int
	halvings int // of mostCalls
}

// do makes the call, or fails at once.
func (t *throttle) do(call func() error) error {
	t.mu.Lock()
	if t.halvings > 0 && t.underWay >= mostCalls>>t.halvings {
		t.mu.Unlock()
		return errThrottled
	}
	t.underWay++
	t.mu.Unlock()

	err := call()

	t.mu.Lock()
	defer t.mu.Unlock()
	if t.underWay--; err == nil {
		t.halvings = max(t.halvings-1, 0)
	} else if mostCalls>>t.halvings > 1 {
		t.halvings++
	}
	return err
}

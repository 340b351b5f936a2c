package store

import (
	"math"
	"sync"
	"time"
)

const (
	// cutEvery is about how long a cut takes to show at the store.
	cutEvery = 300 * time.Millisecond
	cutShare = 0.6
	// doubleEvery is how fast the limit comes back.
	doubleEvery = time.Second
)

// throttle has a node refuse its own changes while members refuse them. A refusal at the store still costs that a call.
type throttle struct {
	mu      sync.Mutex
	running int
	cutTo   float64
	cutAt   time.Time // zero until the first cut
}

func (t *throttle) limit(now time.Time) float64 {
	if t.cutAt.IsZero() {
		return math.Inf(1)
	}
	return t.cutTo * math.Exp2(float64(now.Sub(t.cutAt))/float64(doubleEvery))
}

// begin reports whether a change may go ahead. It must then be ended.
func (t *throttle) begin(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if float64(t.running) >= t.limit(now) {
		return false
	}
	t.running++
	return true
}

func (t *throttle) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running--
}

// cut takes a member's refusal.
func (t *throttle) cut(now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.cutAt) >= cutEvery {
		t.cutTo, t.cutAt = max(2, min(t.limit(now), float64(t.running))*cutShare), now
	}
}

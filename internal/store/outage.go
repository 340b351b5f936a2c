package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// outage is a circuit breaker. Each call repeats itself every refusalPause, which gets it through an election quickly, and costs
// a crowd that waits for a quorum whole cores. So once the store has been silent for longer than an election, one probe asks for all.
type outage struct {
	// over is nil while the store answers. It is closed by the next answer.
	over atomic.Pointer[chan struct{}]
	// began wakes the probe.
	began      chan struct{}
	answeredAt atomic.Int64 // a Duration since the store was opened
}

// outagePause replaces refusalPause, since every node's probe reaches the same few members.
const outagePause = 100 * time.Millisecond

// scouting, in a context, marks the probe's calls.
type scouting struct{}

// awaitOutage reports whether there is none, or it has ended before ctx.
func (s *Store) awaitOutage(ctx context.Context) bool {
	over := s.outage.over.Load()
	if over == nil || ctx.Value(scouting{}) != nil {
		return true
	}
	select {
	case <-*over:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s *Store) pauseAfterRefusal() time.Duration {
	if s.outage.over.Load() != nil {
		return outagePause
	}
	return refusalPause
}

func (s *Store) endOutage() {
	s.outage.answeredAt.Store(int64(time.Since(s.opened)))
	if s.outage.over.Load() == nil {
		return
	}
	if over := s.outage.over.Swap(nil); over != nil {
		close(*over)
	}
}

// AnsweredWithin reports whether any answer has come that lately, however long it took.
func (s *Store) AnsweredWithin(d time.Duration) bool { return s.answeredSince(time.Now().Add(-d)) }

func (s *Store) answeredSince(t time.Time) bool {
	return time.Duration(s.outage.answeredAt.Load()) > t.Sub(s.opened)
}

// noteTimeout begins an outage if a call has waited for a while, and no other has been answered either.
func (s *Store) noteTimeout(waited time.Duration) {
	silence := time.Since(s.opened) - time.Duration(s.outage.answeredAt.Load())
	if waited > resendAfter/2 && silence >= CallTimeout && s.outage.over.CompareAndSwap(nil, new(make(chan struct{}))) {
		select {
		case s.outage.began <- struct{}{}:
		default:
		}
	}
}

// keepScouting probes the store through each outage.
func (s *Store) keepScouting(ctx context.Context) {
	for ctx = context.WithValue(ctx, scouting{}, true); ; {
		select {
		case <-ctx.Done():
			return
		case <-s.outage.began:
		}
		for s.outage.over.Load() != nil && s.probe(ctx) != nil {
			if !wait.Sleep(ctx, outagePause) {
				return
			}
		}
	}
}

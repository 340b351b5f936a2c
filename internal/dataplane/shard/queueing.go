package shard

import (
	"runtime"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

const (
	// probeEvery is a tick or two, so that probes cost next to nothing.
	probeEvery = 10 * time.Millisecond
	// probeHolds is how long a finished probe is believed.
	probeHolds = 100 * time.Millisecond
)

// queueing measures how long a goroutine waits for a processor, as a heartbeat does.
// It probes only while it is being read.
type queueing struct {
	mu           sync.Mutex
	due          time.Duration // of the probe under way, or zero
	last, lastAt time.Duration
}

func (q *queueing) delay(now time.Duration) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.due == 0 {
		q.due = now + probeEvery
		time.AfterFunc(probeEvery, q.finish)
	}
	if now-q.lastAt > probeHolds {
		q.last = 0
	}
	return max(q.last, now-q.due)
}

func (q *queueing) finish() {
	runtime.Gosched() // a timer's goroutine jumps the queue
	q.mu.Lock()
	defer q.mu.Unlock()
	now := udp.Now()
	q.due, q.last, q.lastAt = 0, now-q.due, now
}

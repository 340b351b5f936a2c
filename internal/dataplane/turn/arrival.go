package turn

import (
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// The kernel's own stamps do not say when a TCP stream's bytes came: segments that wait together get the time of
// the last. So bytes are dated by the last moment at which their reader is known to have been waiting for them.
const (
	// beat is how often the process shows that it is running.
	beat = 5 * time.Millisecond
	// stallAfter is the silence that counts as a stall, and so the most by which an age is understated.
	stallAfter = 3 * beat
	// stallEcho is how long after a stall readers may still be waking for what came during it.
	stallEcho = 100 * time.Millisecond
)

// pulse notices when the process is paused, or its goroutines are starved.
type pulse struct {
	mu                       sync.Mutex
	last, stalled, recovered time.Duration
}

func (p *pulse) run(stop <-chan struct{}, needed func() bool) {
	p.mu.Lock()
	p.last = udp.Now() // the rest before this was no stall
	p.mu.Unlock()
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for needed() {
		select {
		case <-ticker.C:
			p.awakeUntil()
		case <-stop:
			return
		}
	}
}

// awakeUntil returns the earliest time at which something may have happened that a waiting goroutine learns of now.
func (p *pulse) awakeUntil() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := udp.Now()
	if now-p.last > stallAfter {
		if p.last-p.recovered > stallEcho {
			p.stalled = p.last
		}
		p.recovered = now
	}
	if p.last = now; now-p.recovered <= stallEcho {
		return p.stalled
	}
	return now
}

// order dates the bytes that came behind a lost segment. They wake no reader, so they may
// have come at any time since the stream was last known to be in order.
type order struct {
	segments uint32        // that had come out of order, at the last read
	broken   bool          // some of them may not have been read yet
	keptAt   time.Duration // the last time at which none was waiting
}

// earliest returns when the bytes of a read can first have come. It takes the time before the read, and the kernel's count after it.
func (o *order) earliest(began time.Duration, segments uint32, holdsNothing func() bool) time.Duration {
	if !o.broken && segments == o.segments {
		o.keptAt = began
		return began
	}
	earliest := o.keptAt
	// One read may end at a second hole, behind which segments wait that have been counted already.
	if o.segments, o.broken = segments, !holdsNothing(); !o.broken {
		o.keptAt = began
	}
	return earliest
}

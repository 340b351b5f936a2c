package turn

import (
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/udp"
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

func (p *pulse) run(stop <-chan struct{}) {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for {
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

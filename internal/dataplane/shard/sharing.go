package shard

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/control/capacity"
)

// sharing measures what other processes leave of the relay's cores. Unlike a shard's waits, that shows before
// the relay has any lesson. It measures only while it is being read.
type sharing struct {
	mu             sync.Mutex
	at, used, idle time.Duration // as of the last measure
	taken          float64       // cores
}

// left measures again if the last measure is that old. Each takes half a millisecond.
func (s *sharing) left(now, maxAge time.Duration, cores float64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if elapsed := now - s.at; elapsed >= maxAge {
		used := readClock(unix.CLOCK_PROCESS_CPUTIME_ID)
		idle, known := capacity.Idle(procfs.DefaultMountPoint)
		if s.taken = 0; known && s.at != 0 {
			s.taken = cores - capacity.Left(cores, float64(used-s.used)/float64(elapsed), float64(idle-s.idle)/float64(elapsed))
		}
		s.at, s.used, s.idle = now, used, idle
	}
	return cores - s.taken
}

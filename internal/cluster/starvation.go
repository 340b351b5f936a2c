package cluster

import "time"

const (
	// starvedAt is reached within a second by a shard that runs a quarter of the time.
	starvedAt = 700 * time.Millisecond
	// starvedLasts keeps a drain going when losing the first rooms brings a brief relief.
	starvedLasts = time.Second
	// overloadShowsIn covers the keyframes of rooms that have just moved here, and then starvedAt.
	overloadShowsIn = 3 * time.Second
)

// starvation is a relay's own history of being short of CPU, as the times of the last of each.
type starvation struct {
	starved  time.Duration
	relieved time.Duration // it took rooms from a starved owner
	overrun  time.Duration // it starved soon after
	barred   time.Duration // that happened again within shunFor, so it was no coincidence
}

func (s *starvation) note(now time.Duration) {
	if s.starved = now; now-s.relieved >= overloadShowsIn || s.overrun > s.relieved {
		return
	}
	if now-s.overrun < shunFor {
		s.barred = now
	}
	s.overrun = now
}

func (s *starvation) ongoing(now time.Duration) bool { return now-s.starved < starvedLasts }

// mayRelieve reports whether to take a starved owner's rooms. If such rooms keep
// starving this relay too, the load is the cause, and would be passed round and round.
func (s *starvation) mayRelieve(now time.Duration) bool {
	return !s.ongoing(now) && now-s.barred > shunFor
}

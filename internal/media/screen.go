package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// A screen is pages on a low mean, and a page may take seconds on a link that is large enough for that mean.
// journal/slides.md has what each rule gains.
const (
	// screenQueued is how long a packet may wait for its first send: a page of 150 kB on 300 kbit/s.
	screenQueued = 4 * time.Second
	// screenBacklog is the part of that wait which is no sign of a link that is too small.
	screenBacklog = screenQueued - time.Second
	// screenAhead is the most by which its backlog holds up other videos.
	screenAhead = 150 * ms
	// screenLimit is the most that someone who shares one is told to send: the service's 1.5 Mbit/s with
	// its headers. A browser sends a page at 2.5 times its limit, and what comes faster than a link can
	// take it overflows the uplink, or spends its time for repair in the relay's queue.
	screenLimit = 1650 * unit.Kbps
)

func (s *stream) isScreen() bool { return s.screen }

func (s *stream) showsScreen() bool { return s.isScreen() && s.source.Sending() }

// pageRate is what a screen may need from one moment to the next, however little it has lately sent.
func (s *stream) pageRate() unit.Rate {
	if s.showsScreen() {
		return screenLimit
	}
	return 0
}

// waiting is the age of the next packet to send, or zero.
func (sub *subscription) waiting(now time.Duration) time.Duration {
	if sub.flowing {
		if p := sub.next(now); p != nil {
			return now - p.Born()
		}
	}
	return 0
}

// turn is the time of birth by which a packet takes its turn.
func (sub *subscription) turn(now, born time.Duration) time.Duration {
	if sub.stream.isScreen() {
		return max(born, now-screenAhead)
	}
	return born - sub.repair.Lead()
}

// screenCap is the limit of a publisher for its screen's sake.
func (u *uplink) screenCap(now time.Duration) unit.Rate {
	limit := allocate.Unlimited
	for _, s := range u.videos {
		if limit = min(limit, s.openingLimit(now)); !s.showsScreen() {
			continue
		}
		limit = min(limit, screenLimit, s.uplinkPageLimit())
		for _, sub := range s.subscriptions {
			if sub.heeded() && !sub.missesPage(now) {
				limit = min(limit, sub.pageLimit(now))
			}
		}
	}
	return limit
}

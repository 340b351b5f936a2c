package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/media/unit"
	"github.com/brightbay/brightrelay/internal/track"
)

// A full link's ladder: while an uplink is jammed, its camera's viewers take the small encoding, and the large one
// rests. A lower limit alone is too slow, and leaves keyframes as large. journal/full-uplinks.md has the gains.
const (
	// Under leastForLarge, what sound and the small encoding leave of a full link is not worth the large one's keyframes.
	leastForLarge = 500 * unit.Kbps
	// Each return costs a keyframe. So a jam within jamRecurs of the last lasts twice as long, up to longestJam.
	shortestJam, longestJam, jamRecurs = time.Second, 16 * time.Second, 5 * time.Second
)

type jam struct{ until, lasts time.Duration }

func (u *uplink) watchJam(now time.Duration) {
	e, j := &u.estimator, &u.jam
	thin := e.Capped() && e.Estimate() < leastForLarge
	switch {
	case now < j.until:
		if thin || e.Overflows() {
			j.until = max(j.until, now+shortestJam/2)
		}
	case thin:
		if j.lasts = min(2*j.lasts, longestJam); now-j.until > jamRecurs {
			j.lasts = shortestJam
		}
		j.until = now + j.lasts
	}
}

// uplinkCeiling is the highest rung that the stream's own uplink leaves it.
func (s *stream) uplinkCeiling(now time.Duration) allocate.Rung {
	if s.id == track.Camera && now < s.up.jam.until {
		return allocate.Low
	}
	return allocate.Top
}

// jams reports a large camera whose resends would only keep its uplink full. One with no small encoding has nothing else to show.
func (s *stream) jams(now time.Duration) bool {
	u := s.up
	jammed := u.estimator.Overloaded() || now < u.jam.until && !u.needs.Has(s.id, s.rank())
	return jammed && s.isLargeCamera() && slices.ContainsFunc(u.videos, func(other *stream) bool { return other.small && other.id == s.id })
}

// watchJam keeps an overloaded downlink on its small encodings.
func (d *downlink) watchJam(now time.Duration) {
	if !d.estimator.HeldBack() || d.estimator.Estimate() >= leastForLarge {
		return
	}
	for _, c := range d.claims {
		if c.viewed() && c.Allowed() != allocate.Paused {
			c.HoldAt(now, allocate.Low)
			c.Follow(now)
		}
	}
}

// crowded reports a link whose other users would lose what this one's insurance takes. A download overloads only a short buffer.
func (d *downlink) crowded() bool {
	return d.estimator.SharedLinkFull() || d.estimator.HeldBack() && d.repair.Far()
}

package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// silentAfter is longer than the gaps that are ordinary on a mobile link.
const silentAfter = 600 * ms

// hearing adds up the time in which nothing came from a peer who had something to send.
type hearing struct {
	heardAt   time.Duration
	countedTo time.Duration // later than heardAt during a silence
	silent    time.Duration
}

// watchHearing must follow each upkeep.
func (p *Peer) watchHearing(now time.Duration) {
	h := &p.hearing
	if h.heardAt == 0 || now-h.heardAt < silentAfter {
		return
	}
	if h.countedTo > h.heardAt || p.down.path.Overdue() > 0 || slices.ContainsFunc(p.up.streams, (*stream).steady) {
		h.silent += now - max(h.heardAt, h.countedTo)
		h.countedTo = now
	}
}

// steady reports whether the stream should bring many packets a second.
func (s *stream) steady() bool {
	return s.id != track.Screen && !s.off && !s.voice.paused && s.source.Sending() && s.up.needs.Has(s.id, s.rank())
}

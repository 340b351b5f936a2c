package media

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media/allocate"
	"github.com/brightbay/brightrelay/internal/track"
)

// tellNeeds tells the publisher which of its encodings anybody needs, at first and whenever that changes.
func (u *uplink) tellNeeds(now time.Duration) {
	var needs track.Needs
	for _, s := range u.streams {
		// After a takeover the viewers arrive one by one, and must not find their pictures turned off.
		needed := !s.video || !s.small && u.peer.newcomer(now) || slices.ContainsFunc(s.subscriptions, (*subscription).needs)
		if s.source.SetNeeded(needed); needed {
			needs = needs.With(s.id, s.rank())
			if s.small && s.id == track.Camera && !slices.ContainsFunc(s.subscriptions, (*subscription).watches) {
				needs |= track.CoverOnly
			}
		} else if u.needs.Has(s.id, s.rank()) {
			s.requests.Cancel() // A request would start it again.
		}
	}
	if needs != u.needs || !u.needsTold {
		u.needs, u.needsTold = needs, true
		u.peer.config.Output.NeedsChanged(needs)
	}
}

// needs reports whether the subscriber is sent the stream, or is waiting for room to resume on it.
func (sub *subscription) needs() bool {
	if !sub.inClass() && sub.stream.crowdsOut() && !sub.onlyPicture() {
		return false
	}
	return sub.role >= leaving || sub.claim.viewed() && sub.claim.Awaits(&sub.stream.source)
}

// watches reports whether the subscriber needs a small encoding for more than a cover.
// A watcher leaves the class its cover at the lower frame rate, which is sharper.
func (sub *subscription) watches() bool {
	return sub.needs() && !sub.coversOnly() && (sub.inClass() || sub.stream.viewers() == 0)
}

// coversOnly reports whether the subscriber gets the large encoding beside this small one.
func (sub *subscription) coversOnly() bool {
	return sub.claim.view.Covered && sub.claim.Rung() == allocate.Top
}

// rank is the encoding's place among its track's.
func (s *stream) rank() int {
	if s.small {
		return 1
	}
	return 0
}

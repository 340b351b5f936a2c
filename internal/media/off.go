package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/track"
)

// SetOff lists the tracks that the peer has switched off. Whatever it sends of them reaches nobody, then or later.
// Keyframes are still asked for, since a browser with nothing on learns of a takeover by those requests.
func (p *Peer) SetOff(now time.Duration, off []track.Source) {
	if p.room == nil {
		return
	}
	p.switchedOff = track.SetOf(off...)
	p.applyOff(now)
}

func (p *Peer) applyOff(now time.Duration) {
	for _, s := range p.up.streams {
		s.setOff(now, p.switchedOff.Has(s.id) || p.access.Denied.Barred().Has(s.id))
	}
}

func (s *stream) setOff(now time.Duration, off bool) {
	if off == s.off {
		return
	}
	s.off, s.onFrom = off, s.packets.End()
	if !off {
		s.wake(now) // A still picture's only frame may have overtaken the word that it is on.
		return
	}
	for _, sub := range s.subscriptions {
		sub.stop(now)
	}
}

// sentWhileOn reports whether a packet came since its track was last switched on.
func (s *stream) sentWhileOn(seq int64) bool { return !s.off && seq >= s.onFrom }

package signal

import (
	"slices"
	"time"
)

// redAgainAfter outlasts a reconnect, so that a member who cannot play redundant audio
// does not wait for every publisher's answer each time that they come back.
const redAgainAfter = 10 * time.Second

// withoutRED is what a lesson knows of members who cannot play redundant audio.
type withoutRED struct {
	seenAt  time.Time
	onOwner bool // for a standby, which may have no session of theirs
}

// barsRED reports whether publishers must send plain Opus.
func (l *lesson) barsRED() bool {
	w := &l.withoutRED
	if w.onOwner || slices.ContainsFunc(l.sessions, func(s *session) bool { return !s.features.RED }) {
		w.seenAt = time.Now()
	}
	w.onOwner = w.onOwner && !l.owned()
	return time.Since(w.seenAt) < redAgainAfter
}

// reviewRED makes new offers if RED has become possible, or impossible.
func (l *lesson) reviewRED() {
	if l.offers.AllowRED(!l.barsRED()) && len(l.sessions) > 0 {
		l.sendOffers()
	}
}

package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
)

// formatAgainAfter outlasts a reconnect, so that a member who cannot play a format
// does not wait for every publisher's answer each time that they come back.
const formatAgainAfter = 10 * time.Second

// formatBar is what a lesson knows of members who cannot play one format.
type formatBar struct {
	seenAt  time.Time
	onOwner bool // for a standby, which may have no session of theirs
}

// holds reports whether publishers must do without the format.
func (b *formatBar) holds(l *Lesson, cannotPlay func(*Session) bool) bool {
	bars := func(s *Session) bool {
		member, _ := l.record.Member(s.member())
		return cannotPlay(s) && !member.Waiting
	}
	if b.onOwner || slices.ContainsFunc(l.sessions, bars) {
		b.seenAt = l.now
	}
	b.onOwner = b.onOwner && !l.owned()
	return l.since(b.seenAt) < formatAgainAfter
}

// allowedFormats are those that every member plays. One who waits has no say.
func (l *Lesson) allowedFormats() negotiate.Formats {
	return negotiate.Formats{
		RED: !l.withoutRED.holds(l, func(s *Session) bool { return !s.features.TakesRED() }),
		AV1: !l.withoutAV1.holds(l, (*Session).lacksAV1),
	}
}

// applyFormats sets what the next offers ask for, and reports whether that is a change.
func (l *Lesson) applyFormats() bool {
	allowed := l.allowedFormats()
	changed := l.offers.Allow(allowed)
	return l.offers.KeepAV1(l.keptAV1(allowed)) || changed
}

// reviewFormats makes new offers if a format has become possible, or impossible.
func (l *Lesson) reviewFormats() {
	if l.applyFormats() && len(l.sessions) > 0 {
		l.sendOffers()
	}
}

package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// upkeepEvery is also the interval of quality messages and samples.
	upkeepEvery = quality.SampleEvery
	// keepaliveEvery keeps proxies and NATs from dropping a standby's idle WebSocket.
	keepaliveEvery = 24 * time.Second
	// goneAfter ends a session that has had neither a channel nor a packet, as when a tab crashes.
	goneAfter = 3 * time.Second
	// keepEmptyFor outlasts a takeover, for which the clients' departures are needed.
	keepEmptyFor = time.Minute
)

func (l *Lesson) upkeep() {
	if len(l.sessions) == 0 && len(l.joining) == 0 && len(l.reservations) == 0 && l.since(l.busyAt) > keepEmptyFor {
		l.forgotten = true
		l.emit(Forget{})
		return
	}
	l.reviewLapse()
	for _, s := range slices.Clone(l.sessions) {
		if s.role == Active && s.channel == nil && min(l.since(s.detachedAt), s.media.Silence()) > goneAfter {
			l.noteDropout(s)
			l.end(s, nil)
			continue
		}
		l.sample(s)
		l.reviewStanding(s)
		l.renewToken(s)
	}
	witness := l.lastHeard()
	for _, s := range l.sessions {
		l.sendQuality(s, s == witness && s.mirrored())
	}
	l.reviewHearing()
	l.reviewRecorder()
	l.reviewFormats()
	l.reviewAddable()
	l.measureLinks()
	l.reviewTutors()
	l.enforceHours()
	l.updateMessages()
	l.reviewPrepared()
	if l.since(l.keepaliveAt) > keepaliveEvery {
		l.keepaliveAt = l.now
		l.broadcastRoute()
	}
	l.forgetLapsed()
	l.after(upkeepEvery, l.upkeep)
}

func (l *Lesson) forgetLapsed() {
	if l.since(l.isolatedAt) > isolatedFor {
		clear(l.reservations)
	}
	maps.DeleteFunc(l.complaints, func(_ string, c complaint) bool { return l.since(c.at) > complaintLasts })
	maps.DeleteFunc(l.joins, func(_ string, fullAt time.Time) bool { return !fullAt.After(l.now) })
	maps.DeleteFunc(l.left, func(_ string, at time.Time) bool { return l.now.Sub(at) > room.LeaveAfter })
}

// renewToken keeps a connected member's token valid, so that it outlasts any fault, and any rotation of the key.
func (l *Lesson) renewToken(s *Session) {
	if s.role != Active || s.channel == nil {
		return
	}
	if signed, claims := l.config.Credentials.Renew(s.claims, s.channel.oldKey); signed != "" {
		s.claims, s.channel.oldKey = claims, false
		l.send(s, protocol.Message{Type: protocol.TypeToken, Token: signed})
	}
}

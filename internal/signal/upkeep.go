package signal

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// upkeepEvery is also the interval of quality messages and samples.
	upkeepEvery = 2 * time.Second
	// keepaliveEvery keeps proxies and NATs from dropping a standby's idle WebSocket.
	keepaliveEvery = 24 * time.Second
	// goneAfter ends a session that has had neither a socket nor a packet, as when a tab crashes.
	goneAfter = 3 * time.Second
	// keepEmptyFor outlasts a takeover, for which the clients' last words are needed.
	keepEmptyFor = time.Minute

	// A connected member's token is renewed, so that it outlasts any fault, and any rotation of the key.
	renewBefore = 10 * time.Minute
	renewFor    = 20 * time.Minute
)

func (l *lesson) upkeep() {
	if len(l.sessions) == 0 && len(l.expected) == 0 && time.Since(l.lastBusy) > keepEmptyFor {
		l.hub.forget(l)
		return
	}
	for _, s := range slices.Clone(l.sessions) {
		if s.active && s.socket == nil && min(time.Since(s.socketless), s.media.Silence()) > goneAfter {
			l.end(s, nil)
			continue
		}
		l.sample(s)
		l.renewToken(s)
	}
	for _, s := range l.sessions {
		l.sendQuality(s)
	}
	l.reviewFormats()
	if time.Since(l.lastKeepalive) > keepaliveEvery {
		l.lastKeepalive = time.Now()
		l.broadcast(l.routeMessage())
	}
	l.forgetLapsed()
	l.after(upkeepEvery, l.upkeep)
}

// forgetSince drops what was known of an earlier record's room and members, whose IDs may be in use again.
func (l *lesson) forgetSince(old room.Room) {
	if l.record.Identity != old.Identity {
		clear(l.departures)
		clear(l.complaints)
	}
	if l.record.Tenure() != old.Tenure() {
		for _, s := range l.sessions {
			s.doubt, s.doubtForAll, s.clearness = doubt{}, doubt{}, clearness{} // they are evidence against another owner
		}
	}
	for _, was := range old.Members {
		if _, stays := l.record.Admit(was.ID, was.Incarnation); !stays {
			delete(l.histories, was.ID)
			delete(l.pathless, was.ID)
			delete(l.devices, was.ID)
		}
	}
}

func (l *lesson) forgetLapsed() {
	maps.DeleteFunc(l.complaints, func(_ string, c complaint) bool { return time.Since(c.at) > complaintLasts })
	for member, joins := range l.joins {
		if joins.Tokens() >= joinBurst {
			delete(l.joins, member)
		}
	}
}

func (l *lesson) renewToken(s *session) {
	clock := l.hub.config.Clock
	expiring := s.claims.Expires.Sub(clock.Now()) <= renewBefore
	if !s.active || s.socket == nil || s.tokenCurrent && !expiring {
		return
	}
	if judges := l.hub.config.JudgesTokens; !expiring && judges != nil && !judges() { // some relay would refuse the new one
		return
	}
	if s.tokenCurrent = true; expiring {
		s.claims.Expires = clock.Now().Add(renewFor)
	}
	signed, err := l.hub.config.Tokens.Sign(s.claims)
	if err != nil {
		l.hub.config.Log.Error("cannot renew a token", "error", err)
		return
	}
	s.send(protocol.Message{Type: protocol.TypeToken, Token: signed})
}

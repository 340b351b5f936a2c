package signal

import (
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

const (
	// upkeepEvery is also the interval of quality messages and samples.
	upkeepEvery = 2 * time.Second
	// keepaliveEvery keeps proxies and NATs from dropping a standby's idle WebSocket.
	keepaliveEvery = 24 * time.Second
	// keepEmptyFor outlasts a takeover, for which the clients' last words are needed.
	keepEmptyFor = time.Minute

	// A connected member's token is renewed, so that it outlasts any fault.
	renewBefore = 10 * time.Minute
	renewFor    = 20 * time.Minute
)

func (l *lesson) upkeep() {
	if len(l.sessions) == 0 && len(l.expected) == 0 && time.Since(l.lastBusy) > keepEmptyFor {
		l.hub.forget(l)
		return
	}
	for _, s := range l.sessions {
		l.sample(s)
		l.renewToken(s)
	}
	if time.Since(l.lastKeepalive) > keepaliveEvery {
		l.lastKeepalive = time.Now()
		l.broadcast(l.routeMessage())
	}
	l.forgetDepartures()
	l.forgetRemovedMembers()
	l.after(upkeepEvery, l.upkeep)
}

func (l *lesson) forgetRemovedMembers() {
	for member := range l.histories {
		if _, ok := l.record.Member(member); !ok {
			delete(l.histories, member)
		}
	}
	for member, joins := range l.joins {
		if joins.Tokens() >= joinBurst {
			delete(l.joins, member)
		}
	}
}

func (l *lesson) renewToken(s *session) {
	clock := l.hub.config.Clock
	if !s.active || s.claims.Expires.Sub(clock.Now()) > renewBefore {
		return
	}
	s.claims.Expires = clock.Now().Add(renewFor)
	signed, err := l.hub.config.Tokens.Sign(s.claims)
	if err != nil {
		l.hub.config.Log.Error("cannot renew a token", "error", err)
		return
	}
	s.out.Send(protocol.Message{Type: protocol.TypeToken, Token: signed})
}

package signal

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/protocol"
)

// Of a member's two clients the younger stays. But a dial says how old it was when it set out, so one that was
// given up and arrives late passes for the younger. So a client ends another's stay only once it has shown that it is still there.

// answersWithin spans a few of TCP's repeats. A client that is slower dials again.
const answersWithin = 2 * time.Second

var (
	errGivenUp     = protocol.NewError(protocol.CodeUnavailable, "this member has another connection, and this one does not answer")
	errSilentRival = protocol.NewError(protocol.CodeUnavailable, "this member has a newer connection, which does not answer")
)

// settleRivals ends the member's present session, or refuses the new one, if the one that would stay has been given up.
// It also refuses a client that was replaced while it was away. It may release the lock for a while.
func (l *lesson) settleRivals(s *session, k *socket) *protocol.Error {
	var confirmed *session // it has answered since this dial came
	for {
		old := l.sessionOf(s.claims.Member)
		switch {
		case old != nil && old.client == s.client:
			return nil
		case l.device(s.claims.Member).Replaces(s.client, k.join.Seen.Revision):
			return errReplaced
		case old == nil:
			return nil
		case !s.began.Before(old.began):
			if k.answered.Load() {
				return nil
			}
			if k.readAhead(); !l.answers(k) {
				return errGivenUp
			}
		case old == confirmed:
			return nil
		default:
			switch asked := old.socket; {
			case asked != nil && l.answers(asked):
				confirmed = old
				l.confirm(old)
			case old.ended || old.socket != nil && old.socket != asked: // look again
			case old.connected:
				return errSilentRival // it may be the page from before a reload, and then it ends by itself
			default:
				l.end(old, nil) // if it is there after all, it dials again, and stays
			}
		}
	}
}

// answers pings a socket, without the lock. Every WebSocket library answers by itself.
func (l *lesson) answers(k *socket) bool {
	l.mu.Unlock()
	defer l.mu.Lock()
	ctx, cancel := context.WithTimeout(context.Background(), answersWithin)
	defer cancel()
	if k.conn.Ping(ctx) != nil {
		return false
	}
	k.answered.Store(true)
	return true
}

type frame struct {
	data []byte
	err  error
}

// readAhead begins the socket's first read before it is served, since only a read takes in the answer to a ping.
func (k *socket) readAhead() {
	k.ahead = make(chan frame, 1)
	go func(ahead chan<- frame) {
		_, data, err := k.conn.Read(context.Background())
		if ahead <- (frame{data, err}); err != nil {
			_ = k.conn.CloseNow() // which ends the wait for that answer
		}
	}(k.ahead)
}

func (k *socket) read() (data []byte, err error) {
	if k.ahead != nil {
		first := <-k.ahead
		k.ahead, data, err = nil, first.data, first.err
	} else {
		_, data, err = k.conn.Read(context.Background())
	}
	if err == nil {
		k.answered.Store(true) // the relay speaks first
	}
	return data, err
}

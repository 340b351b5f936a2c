package signal

import (
	"errors"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/transport"
)

// maxMisfits is how many handshakes in a row must fail on their terms before the client is told that none will work.
// One may be a stray or forged datagram's doing.
const maxMisfits = 3

// misfits counts those handshakes, by member. A member's next client starts afresh.
type misfits map[string]misfit

type misfit struct {
	client string
	count  int
}

// judge returns the error for a session whose media connection has failed.
func (m *misfits) judge(member, client string, cause error) *protocol.Error {
	if errors.Is(cause, transport.ErrMisfit) {
		if *m == nil {
			*m = misfits{}
		}
		count := 1
		if last := (*m)[member]; last.client == client {
			count += last.count
		}
		if (*m)[member] = (misfit{client, count}); count >= maxMisfits {
			return protocol.NewError(protocol.CodeBadMessage, cause.Error())
		}
	}
	return protocol.NewError(protocol.CodeReconnect, cause.Error())
}

// mediaFailed ends a session. A standby's failure is never final, since the owner's connection may work.
func (l *lesson) mediaFailed(s *session, cause error) {
	switch {
	case s.ended:
	case l.owned():
		l.end(s, l.misfits.judge(s.claims.Member, s.client, cause))
	default:
		l.end(s, protocol.NewError(protocol.CodeReconnect, cause.Error()))
	}
}

package lesson

import (
	"errors"

	"github.com/brightbay/brightrelay/internal/control/protocol"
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
func (m misfits) judge(member, client string, cause error) *protocol.Error {
	if errors.Is(cause, transport.ErrMisfit) {
		count := 1
		if last := m[member]; last.client == client {
			count += last.count
		}
		if m[member] = (misfit{client, count}); count >= maxMisfits {
			return protocol.NewError(protocol.CodeBadMessage, cause.Error())
		}
	}
	return protocol.NewError(protocol.CodeReconnect, cause.Error())
}

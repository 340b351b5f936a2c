package peer

import (
	"context"
	"errors"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// ended is the type of a session's last event. No relay sends it.
const ended = "(ended)"

// session is one WebSocket.
type session struct {
	url, query string
	ctx        context.Context
	close      context.CancelFunc
	outbox     chan message

	// The rest belongs to the client's loop.
	dialled, welcomed time.Time
	relay, connection string
	lastMessage       record.Time
	epoch             int64 // Of the last route that it brought.
	switchedAt        int64
}

type event struct {
	from *session
	message
}

// send never blocks. A socket that is so far behind is as good as dead.
func (s *session) send(m message) {
	select {
	case s.outbox <- m:
	default:
	}
}

// serve runs a session to its end. It passes all messages to the client's loop.
func (c *Client) serve(s *session, token string) {
	tell := func(m message) {
		select {
		case c.events <- event{s, m}:
		case <-s.ctx.Done():
		}
	}
	defer tell(message{Type: ended})
	socket, err := c.Dialer.dial(s.ctx, s.url, s.query, token, c.id, time.Since(c.began))
	if errors.Is(err, errUncompressed) {
		c.Recorder.Mishap("%v at %s: %v", c.Person, s.url, err)
	}
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // The session is over either way.
	go s.write(socket)
	for {
		var m message
		if wsjson.Read(s.ctx, socket, &m) != nil {
			return
		}
		tell(m)
	}
}

func (s *session) write(socket *websocket.Conn) {
	for {
		select {
		case m := <-s.outbox:
			if wsjson.Write(s.ctx, socket, m) != nil {
				return
			}
		case <-s.ctx.Done():
			return
		}
	}
}

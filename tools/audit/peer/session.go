package peer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/webrtc/v4"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

// ended is the type of a session's last event. No relay sends it.
const ended = "(ended)"

// session is one WebSocket. That of a direct client also has a PeerConnection.
type session struct {
	url, query string
	ctx        context.Context
	close      context.CancelFunc
	outbox     chan message
	media      atomic.Pointer[media]

	// The rest belongs to the client's loop.
	dialled, welcomed time.Time
	relay, connection string
	lastMessage       record.Time
	opened            bool
	epoch             int64 // Of the last route that it brought.
	publishing        bool
	switchedAt        int64
	unheard           bool
	lastPong          int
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

func (s *session) connected() bool {
	m := s.media.Load()
	return m != nil && m.connected.Load()
}

// serve runs a session to its end. It answers a direct client's offers, and passes all messages to the client's loop.
func (c *Client) serve(s *session, token string) {
	tell := func(m message) {
		select {
		case c.events <- event{s, m}:
		case <-s.ctx.Done():
		}
	}
	defer func() {
		tell(message{Type: ended})
		<-s.ctx.Done()
		if m := s.media.Load(); m != nil {
			m.close()
		}
	}()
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
		if err := c.negotiate(s, m); err != nil {
			if !errors.Is(err, webrtc.ErrConnectionClosed) { // As it is once the client has closed the tap.
				c.Recorder.Mishap("%v: stock pion cannot use the %s: %v", c.Person, m.Type, err)
			}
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

func (c *Client) negotiate(s *session, m message) error {
	if !c.Habits.Direct {
		return nil
	}
	switch m.Type {
	case "welcome":
		created, err := c.connect(m.Relay)
		if err != nil {
			return err
		}
		s.media.Store(created)
	case "offer":
		sdp, err := s.media.Load().answer(m)
		if err != nil {
			return err
		}
		s.send(message{Type: "answer", ID: m.ID, SDP: sdp})
	}
	return nil
}

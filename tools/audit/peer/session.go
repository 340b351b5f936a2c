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

// session is one WebSocket and one PeerConnection.
type session struct {
	url    string
	ctx    context.Context
	close  context.CancelFunc
	outbox chan message
	media  atomic.Pointer[media]

	// The rest belongs to the client's loop.
	dialled, welcomed time.Time
	opened            bool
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

// serve runs a session to its end. It answers offers, and passes the other messages to the client's loop.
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
	socket, err := c.Dialer.dial(s.ctx, s.url, token, c.id, time.Since(c.began))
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
	switch m.Type {
	case "welcome":
		socket, err := newTap(c.Dialer.Local, c.Link, c.Recorder, record.Session{Person: c.Person, Relay: m.Relay, Opened: c.Recorder.Now()})
		if err != nil {
			return err
		}
		c.taps.Store(socket, nil)
		created, err := newMedia(socket, c.Habits)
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

package signal

import (
	"context"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/token"
)

const (
	// A complaining client sends 40 messages a second, and after an outage TCP
	// delivers many seconds of them at once.
	messagesPerSecond = 100
	messageBurst      = 1000
	// Answers are the only large messages, and are exempt: the relay asks for each.
	bytesPerSecond = 128 << 10
	byteBurst      = 2 << 20
	// maxUnsent is several times a takeover's repeated notices. A client beyond it has stopped reading.
	maxUnsent = 512
	// lastWordsWithin is how long an ended session is still read, for its "leave".
	lastWordsWithin = 2 * time.Second
	// lastWordsBytes is all that a refused client may send at once, since a short message can inflate to the full limit.
	lastWordsBytes = 256
)

// session is one client's WebSocket and media connection.
type session struct {
	conn      *websocket.Conn
	out       *protocol.Outbox
	directory Directory
	client    string // a room.ClientKey, once the token is checked
	age       time.Duration
	began     time.Time // when the client's stay did
	presets   bool
	lesson    *lesson
	endTurn   func()
	// streak is for Hub.Silent alone: how many polls in a row found a fresh packet.
	streak int

	// The lesson's lock guards the rest.
	claims    token.Claims
	media     *shard.Session
	offers    uint64
	state     protocol.State
	active    bool // it is the owner's, not the standby's
	connected bool
	ended     bool

	switched     uint64
	complainedOf uint64 // an epoch
	complainedAt time.Time
	unheardAt    time.Time // when the owner last said so; zero once the client knows better
	strayedAt    time.Time // when the owner last heard the client from a new address
	strayedPing  uint64    // the last one that came meanwhile

	sampled   media.PeerStats
	sampledAt time.Time
}

func newSession(conn *websocket.Conn, directory Directory, join protocol.Join) *session {
	return &session{
		conn: conn, out: protocol.NewOutbox(conn, maxUnsent), directory: directory,
		client: join.Client, age: join.Age, began: time.Now().Add(-join.Age), presets: join.Presets,
	}
}

// serve reads the WebSocket until it closes.
func (s *session) serve(admitted bool) {
	defer s.conn.CloseNow() //nolint:errcheck // it is usually closed already
	messages := rate.NewLimiter(messagesPerSecond, messageBurst)
	bytes := rate.NewLimiter(bytesPerSecond, byteBurst)
	if !admitted {
		s.conn.SetReadLimit(lastWordsBytes)
	}
	for {
		_, data, err := s.conn.Read(context.Background())
		if err != nil {
			break
		}
		if !admitted {
			continue
		}
		m, err := protocol.Decode(data)
		switch {
		case !messages.Allow() || m.Type != protocol.TypeAnswer && !bytes.AllowN(time.Now(), len(data)):
			s.end(protocol.NewError(protocol.CodeBadMessage, "too many messages"))
		case err != nil:
			s.end(protocol.NewError(protocol.CodeBadMessage, err.Error()))
		default:
			s.handle(m)
		}
		// A short message can inflate to the full limit, and ending the session does not stop them.
		if s.hasEnded() {
			_ = bytes.WaitN(context.Background(), len(data))
		}
	}
	if admitted {
		s.end(nil)
	}
}

// hangUp closes the WebSocket: at once if there is no reason to give, or else after the delay.
func (s *session) hangUp(reason *protocol.Error, delay time.Duration) {
	if reason == nil {
		s.out.Close(0)
		return
	}
	s.out.Send(protocol.Message{Type: protocol.TypeError, Error: reason})
	s.out.Close(delay)
}

func (s *session) end(reason *protocol.Error) {
	s.lesson.mu.Lock()
	defer s.lesson.mu.Unlock()
	s.lesson.end(s, reason)
}

func (s *session) hasEnded() bool {
	s.lesson.mu.Lock()
	defer s.lesson.mu.Unlock()
	return s.ended
}

func (s *session) handle(m protocol.Message) {
	l := s.lesson
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.ended && m.Type != protocol.TypeLeave && m.Type != protocol.TypeSwitched {
		return
	}
	switch m.Type {
	case protocol.TypeAnswer:
		if refusal := l.answer(s, m.ID, m.SDP); refusal != nil {
			l.end(s, refusal)
		}
	case protocol.TypeState:
		l.setState(s, *m.State)
	case protocol.TypePing:
		s.pinged(m.ID)
		s.out.Send(protocol.Message{Type: protocol.TypePong, ID: m.ID})
	case protocol.TypeComplain:
		s.complain(m.Epoch, m.ID)
	case protocol.TypeSwitched:
		l.departed(s, min(m.Epoch, l.record.Epoch))
	case protocol.TypeLeave:
		l.departed(s, everyEpoch)
		l.end(s, nil)
	default: // from a newer client
	}
}

// onEvent takes news from the packet path.
func (s *session) onEvent(event shard.Event) {
	l := s.lesson
	l.mu.Lock()
	defer l.mu.Unlock()
	switch event.Kind {
	case shard.Connected:
		s.connected = true
		s.endTurn()
	case shard.Failed:
		l.end(s, protocol.NewError(protocol.CodeReconnect, event.Err.Error()))
	case shard.VideoPaused:
		s.out.Send(protocol.Message{Type: protocol.TypePaused, Member: event.From})
	case shard.VideoResumed:
		s.out.Send(protocol.Message{Type: protocol.TypeResumed, Member: event.From})
	}
}

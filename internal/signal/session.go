package signal

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/token"
)

// session is one client's media connection, and the WebSocket that is attached to it.
type session struct {
	id     string    // the protocol's "connection"
	client string    // a room.ClientKey
	began  time.Time // when the client's stay did
	// mirrored says that the owner negotiates the client's sessions on the standbys.
	// Such a session does not end with its socket.
	mirrored bool
	presets  bool
	lesson   *lesson
	endTurn  func()
	probedAt time.Time // for Hub.Unheard alone

	// The lesson's lock guards the rest.
	socket       *socket   // may be nil
	dialledOwner time.Time // when a socket of the client last reached the owner
	socketless   time.Time
	claims       token.Claims
	media        *shard.Session
	negotiation  negotiation
	state        protocol.State
	paused       []string // members
	active       bool     // it is the owner's, not a standby's
	connected    bool
	ended        bool
	switched     uint64
	doubt        doubt

	sampled   media.PeerStats
	sampledAt time.Time
}

func newSession(claims token.Claims, client string, age time.Duration) *session {
	return &session{id: rand.Text(), claims: claims, client: client, began: time.Now().Add(-age), endTurn: func() {}}
}

// send drops the message if there is no socket. One that attaches later is told all that still holds.
func (s *session) send(m protocol.Message) {
	if s.socket != nil {
		s.socket.out.Send(m)
	}
}

func (s *session) end(reason *protocol.Error) {
	s.lesson.mu.Lock()
	defer s.lesson.mu.Unlock()
	s.lesson.end(s, reason)
}

func (s *session) uses(k *socket) bool {
	s.lesson.mu.Lock()
	defer s.lesson.mu.Unlock()
	return !s.ended && s.socket == k
}

// lose takes the end of a socket.
func (s *session) lose(k *socket) {
	s.lesson.mu.Lock()
	defer s.lesson.mu.Unlock()
	switch {
	case s.socket != k:
	case s.mirrored:
		s.socket, s.socketless = nil, time.Now()
	default:
		s.lesson.end(s, nil)
	}
}

func (s *session) handle(from *socket, m protocol.Message) {
	l := s.lesson
	l.mu.Lock()
	defer l.mu.Unlock()
	if (s.ended || s.socket != from) && m.Type != protocol.TypeLeave && m.Type != protocol.TypeSwitched {
		return
	}
	switch m.Type {
	case protocol.TypeAnswer:
		if refusal := l.answer(s, m); refusal != nil {
			l.end(s, refusal)
		}
	case protocol.TypeReopen:
		l.reopen(s, m.Relay)
	case protocol.TypeState:
		l.setState(s, *m.State)
	case protocol.TypePing:
		s.send(protocol.Message{Type: protocol.TypePong, ID: m.ID})
	case protocol.TypeComplain:
		l.complain(s.claims.Member, m.Epoch)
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
		s.paused = append(s.paused, event.From)
		s.send(protocol.Message{Type: protocol.TypePaused, Member: event.From})
	case shard.VideoResumed:
		s.unpause(event.From)
		s.send(protocol.Message{Type: protocol.TypeResumed, Member: event.From})
	}
}

func (s *session) unpause(member string) {
	s.paused = slices.DeleteFunc(s.paused, func(other string) bool { return other == member })
}

package signal

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/negotiate"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/shard"
	"github.com/brightbay/brightrelay/internal/token"
	"github.com/brightbay/brightrelay/internal/track"
)

// session is one client's media connection, and the WebSocket that is attached to it.
type session struct {
	id     string    // the protocol's "connection"
	client string    // a room.ClientKey
	began  time.Time // when the client's stay did
	keeps  bool      // its client keeps the connection through a move
	// mirrored says that the owner negotiates the client's sessions on the standbys.
	// Such a session does not end with its socket.
	mirrored   bool
	presets    bool
	layout     track.Layout
	features   protocol.Features
	lesson     *lesson
	endTurn    func()
	listener   listener // for Hub.Unheard alone
	signalling signalling

	// The lesson's lock guards the rest.
	socket       *socket   // may be nil
	dialledOwner time.Time // when a socket of the client last reached the owner
	socketless   time.Time
	claims       token.Claims
	tokenCurrent bool // the client is known to hold a token of this relay's signing key
	media        *shard.Session
	party        *negotiate.Party
	negotiation  negotiation
	state        protocol.State
	views        []protocol.View
	said         said
	onOwner      ownersSession
	uplinkBps    int            // as the standbys know it, or zero if it is ample
	downlink     media.Downlink // as they know it
	paused       []pause
	needs        *track.Needs // nil until the packet path has said
	active       bool         // it is the owner's, not a standby's
	served       bool         // it has been, in an earlier epoch
	spare        bool         // it is kept, and the room has not named this relay since
	connected    bool
	confirmed    bool // its client has answered
	ended        bool
	identity     string // of its room
	since        int64  // the revision at which it began
	switched     uint64
	search       search
	doubt        doubt
	probing      bool // between the spells of its doubt
	clearness    clearness
	doubtForAll  doubt // of a spell in which the owner hears nobody in the room

	sampled   media.PeerStats
	sampledAt time.Time
	recent    protocol.RecentLoss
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
		s.socket = nil
		s.socketless = time.Now()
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
	if !s.confirmed {
		l.confirm(s)
	}
	switch m.Type {
	case protocol.TypeAnswer:
		if refusal := l.answer(s, m); refusal != nil {
			l.end(s, refusal)
		}
	case protocol.TypeReopen:
		l.reopen(s, m.Relay)
	case protocol.TypeState:
		from.changedState = from.saidState
		from.saidState, from.state, s.said.state = true, *m.State, time.Now()
		l.setState(s, *m.State)
		l.passUpSoon(s)
	case protocol.TypeView:
		from.saidViews, from.views, s.said.views = true, m.Views, time.Now()
		l.setViews(s, m.Views)
	case protocol.TypePing:
		from.pingedAt = time.Now()
		s.send(protocol.Message{Type: protocol.TypePong, ID: m.ID})
	case protocol.TypeComplain:
		l.complain(s.claims.Member, m.Epoch)
	case protocol.TypeSearching:
		l.noteSearch(s, from)
	case protocol.TypeSwitched:
		l.switched(s, m.Epoch)
		l.trustSocket(s, from)
	case protocol.TypeLeave:
		l.departed(s, room.EveryEpoch)
		l.releaseDevice(s)
		l.end(s, nil)
	default: // from a newer client
	}
}

// onEvent takes news from the packet path.
func (s *session) onEvent(event shard.Event) {
	l := s.lesson
	l.mu.Lock()
	defer l.mu.Unlock()
	video := pause{event.From, event.Track}
	switch event.Kind {
	case shard.Connected:
		s.connected = true
		l.confirm(s)
		delete(l.misfits, s.claims.Member)
		delete(l.pathless, s.claims.Member)
		s.endTurn()
	case shard.Failed:
		l.mediaFailed(s, event.Err)
	case shard.VideoPaused:
		if !s.active {
			return // the room has moved since
		}
		s.paused = append(s.paused, video)
		s.send(video.message(protocol.TypePaused))
	case shard.VideoResumed:
		s.paused = slices.DeleteFunc(s.paused, func(other pause) bool { return other == video })
		s.send(video.message(protocol.TypeResumed))
		l.mirrorResumed(s, s.media.Downlink)
	case shard.NeedsChanged:
		s.needs = &event.Needs
		s.sendNeeds()
	}
}

func (s *session) sendNeeds() {
	if s.needs != nil && s.features.Adaptive {
		s.send(protocol.Message{Type: protocol.TypeNeeds, Needs: protocol.ListNeeds(*s.needs)})
	}
}

func (s *session) unpause(member string) {
	s.paused = slices.DeleteFunc(s.paused, func(p pause) bool { return p.member == member })
}

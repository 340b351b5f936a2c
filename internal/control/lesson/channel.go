package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Channel is one of a client's ways to exchange messages with this relay, such as a WebSocket.
// The caller fills in the exported fields, and passes it to Resume or Join.
type Channel struct {
	Join    protocol.Join
	Claims  token.Claims // of its verified token
	Key     TokenKey
	Arrived time.Time
	Passed  bool // on by another node
	// Carrier is the caller's own, to find the channel's other end by.
	Carrier any

	session *Session // that it was accepted for, also after another has taken its place
	dial    dial     // until then
	oldKey  bool     // its client may hold a token of a key that is being rotated out, or one with other claims
	// The client's last ping message, and this relay's last Ping of a quiet channel. Its ID is zero once it is answered.
	pingedAt, checkedAt time.Time
	checkID             uint64
	reports             channelReports
	shownAllowed        track.SourceSet // see remind
}

// TokenKey says which key has signed a token, beside the one that this relay signs with.
type TokenKey uint8

// The keys, in the order of a rotation.
const (
	EarlierKey TokenKey = iota
	CurrentKey
	NextKey
)

// Client returns the channel's room.ClientKey.
func (c *Channel) Client() string { return room.ClientKey(c.Claims.Member, c.Join.Client) }

// began is when the client first dialled any relay.
func (c *Channel) began() time.Time { return c.Arrived.Add(-c.Join.Age) }

// attached reports whether it is the channel of a session.
func (c *Channel) attached() bool { return c.session != nil && c.session.channel == c }

// Receive takes a message from an accepted channel, and reports whether that is still attached to a session.
// One that is not can only say that its client has departed.
func (l *Lesson) Receive(c *Channel, m protocol.Message) (attached bool) {
	s := c.session
	if c.Join.Socket == 0 { // or it may have come beside the media, which does not show that a newcomer could signal
		s.heardAt = l.now
	}
	if c.attached() {
		l.confirm(s)
	} else if m.Type != protocol.TypeLeave && m.Type != protocol.TypeSwitched {
		return false
	}
	s.welcomed = s.welcomed || m.Type == protocol.TypeState || m.Type == protocol.TypeView || m.Type == protocol.TypeAnswer
	switch m.Type {
	case protocol.TypeAnswer:
		if refusal := l.answer(s, m); refusal != nil {
			l.end(s, refusal)
		}
	case protocol.TypeHello: // the socket has shown who it is
		l.Hello(s, protocol.Hello{Password: s.media.Transport().ICE.Password, SDP: m.SDP})
	case protocol.TypeReopen:
		l.reopen(s, m.Relay)
	case protocol.TypeState:
		l.takeState(s, *m.State)
	case protocol.TypeView:
		l.takeViews(s, m.Views)
	case protocol.TypeValue:
		l.ReceiveMessageValue(s, m.Value)
	case protocol.TypePlayback:
		s.playback = s.playback.Plus(m.Playback.Bounded()).Bounded()
	case protocol.TypeScreenLost:
		l.passOnScreenLost(s, m.Seq)
	case protocol.TypePing:
		c.pingedAt = l.now
		l.send(s, protocol.Message{Type: protocol.TypePong, ID: m.ID})
	case protocol.TypeComplain:
		l.complain(s.member(), m.Epoch)
	case protocol.TypeSearching:
		l.noteSearch(s, c)
	case protocol.TypeSwitched:
		l.switched(s, m.Epoch)
		l.trustChannel(c)
	case protocol.TypeLeave:
		if !l.Vacate(s.member(), s.client, m.Epoch) {
			l.departed(s, room.EveryEpoch)
			l.leave(s)
			l.forwardLeaveSoon(s)
		}
	default: // from a newer client
	}
	return c.attached()
}

// Reject ends the session of an accepted channel that has broken the protocol.
func (l *Lesson) Reject(c *Channel, reason *protocol.Error) { l.end(c.session, reason) }

// Attached reports whether an accepted channel is still its session's.
func (l *Lesson) Attached(c *Channel) bool { return c.attached() }

// Closed takes the end of an accepted channel.
func (l *Lesson) Closed(c *Channel) {
	if !c.attached() {
		return
	}
	if s := c.session; s.mirrored() {
		s.channel, s.detachedAt = nil, l.now
	} else {
		l.end(s, nil)
	}
}

// Pong takes the result of a Ping.
func (l *Lesson) Pong(c *Channel, id uint64, answered bool) {
	if id != c.checkID {
		l.takeChallenge(c, id, answered)
	} else if c.checkID = 0; answered {
		c.session.heardAt = l.now
	}
}

func (l *Lesson) ping(c *Channel, within time.Duration) (id uint64) {
	l.pings++
	l.emit(Ping{c, l.pings, within})
	return l.pings
}

// attach makes a channel the session's only one. An offer on an earlier channel is made again.
func (l *Lesson) attach(s *Session, c *Channel) {
	l.detach(s)
	s.channel, c.session = c, s
	if s.negotiation.awaits = nothing; l.owned() {
		s.dialledOwner = l.now
	}
	s.reported.welcome = l.now
	l.sendRoute(s)
	l.send(s, protocol.Message{
		Type: protocol.TypeWelcome, Relay: l.config.Relay, Room: l.config.Room, Member: s.member(), Time: l.config.TimeOfDay().UTC().Truncate(time.Millisecond),
		Connection: s.id, ICEServers: l.config.Credentials.ICEServers(s.id),
	})
	l.emit(Accept{c})
	// A standby cannot know what the owner will give the client meanwhile. But no relay trades a token for one of an older key.
	c.oldKey = c.Key == EarlierKey || c.Key == CurrentKey && !l.owned() || s.claims.Readmitted != c.Claims.Readmitted
	l.renewToken(s)
}

// detach closes a session's channel, if it has one. It gives no reason, since an error would end the media connection too.
func (l *Lesson) detach(s *Session) {
	if s.channel != nil {
		l.emit(HangUp{Channel: s.channel})
		s.channel, s.detachedAt = nil, l.now
	}
}

// dropStalled closes a channel that seems stalled, so that the client attaches another.
func (l *Lesson) dropStalled(s *Session) {
	l.emit(countStalled)
	l.detach(s)
}

// send drops the message if there is no channel. One that attaches later is told all that still holds.
func (l *Lesson) send(s *Session, m protocol.Message) {
	if s.channel != nil {
		l.emit(Send{s.channel, m})
	}
}

func (l *Lesson) broadcastRoute() {
	for _, s := range l.sessions {
		l.sendRoute(s)
	}
}

package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/track"
)

// Role is what a session is for. It follows the room's record.
type Role uint8

const (
	// NoRole stands, in a RoleChanged, for the time before a session and after it.
	NoRole Role = iota
	// Standby sessions are connected ahead of a takeover, and carry nothing.
	Standby
	// Active sessions are the owner's, and carry media.
	Active
	// Spare sessions were active, and wait for the room to name this relay again.
	Spare
)

// stage is how far a session has come. It only ever rises.
type stage uint8

const (
	opened    stage = iota // its dial may be one that was given up
	confirmed              // its client has answered
	connected              // ICE and DTLS are complete
	ended
)

// mode is how a client takes part in failover.
type mode uint8

const (
	direct   mode = iota // it has a session only with the owner, which ends with its channel
	mirrored             // the owner negotiates its sessions on the standbys, and they outlast their channels
	keeping              // it is mirrored, and keeps its connections through a move
)

// Session is one client's media connection with this relay.
type Session struct {
	role  Role
	stage stage

	id       string // the protocol's "connection"
	client   string // a room.ClientKey
	claims   token.Claims
	began    time.Time   // when the client first dialled, by its age
	identity string      // of its room
	revision int64       // of the record that let it in
	lesson   room.Millis // the start of the last in which it was heard, or of a recorder's only one
	unlisted bool        // it came on another client's reservation, so revision is only what it has seen
	mode     mode
	layout   track.Layout
	features protocol.Features

	welcomed       bool // its client has replied to the welcome
	unconnected    bool // at the owner, by the last Mirror
	sendsHello     bool
	prepared       bool   // see prepare.go
	preparedAnswer string // the SDP of its hello

	channel      *Channel  // may be nil
	joinedBy     *Channel  // until it is Settled
	detachedAt   time.Time // when it last lost its channel, or became active
	heardAt      time.Time // on any of its channels
	waitedAt     time.Time // when its member was last seen not to count
	dialledOwner time.Time // when a channel of the client last reached the owner

	media       Peer
	access      media.Access    // that its media has
	unheeded    track.SourceSet // see denials.go
	cannotAdd   track.SourceSet // as its last roster said
	party       *negotiate.Party
	negotiation negotiation
	state       protocol.State
	views       []protocol.View
	reported    reported
	paused      []pause
	needs       *track.Needs // nil until the packet path has said
	halfSize    bool         // of its camera, as its client was last told
	smallOffset *uint32

	justIntroduced bool // to the recorder, so that a client who toggles Told floods nobody
	messaging      messaging

	lines        linesState
	linesVersion int // of the last that were sent

	switched  uint64 // the client has left the epochs below
	stepDowns int    // how often it has outlasted a move away from this relay
	onOwner   ownersSession
	uplinkBps int            // as the standbys know it, or zero if it is ample
	downlink  media.Downlink // as they know it
	evidence  evidence
	standing  standing

	sampled   media.PeerStats
	sampledAt time.Time
	// lossUnknown says that in that sample it was sent media, and reported on none.
	lossUnknown bool
	playback    quality.Playback // since then
	recent      protocol.RecentLoss
	// mayLoseScreen allows one screen_lost for each quality message.
	mayLoseScreen bool
}

func (s *Session) member() string { return s.claims.Member }

func (s *Session) mirrored() bool { return s.mode >= mirrored }

func (l *Lesson) sessionOf(member string) *Session {
	for _, s := range l.sessions {
		if s.member() == member {
			return s
		}
	}
	return nil
}

// open gives a new session its media. The caller tells everyone.
func (l *Lesson) open(s *Session) *protocol.Error {
	if refusal := l.outsideHours(); refusal != nil {
		return refusal
	}
	if refusal := l.openPeer(s); refusal != nil {
		return refusal
	}
	s.party = l.offers.Join(negotiate.Config{
		Member: s.member(), Layout: s.layout, Features: s.features, Transport: s.media.Transport(),
	})
	l.seat(s)
	return nil
}

func (l *Lesson) openPeer(s *Session) *protocol.Error {
	if l.media == nil {
		seated, watchers := l.record.Headcount()
		l.media = l.config.OpenMedia(MediaConfig{Budget: l.record.Budget, Members: seated, Watchers: watchers, Standby: !l.owned(), Behind: l.ahead()})
	}
	member, _ := l.record.Member(s.member())
	var err error
	if s.media, err = l.media.OpenPeer(s, member.ID, member.Role == room.Tutor); err != nil {
		l.closeMediaIfUnused()
		return protocol.NewError(protocol.CodeUnavailable, err.Error())
	}
	s.id = l.config.Credentials.SessionID()
	return nil
}

// seat puts a session that has its media and its party into the lesson.
func (l *Lesson) seat(s *Session) {
	delete(l.dropouts, s.member())
	l.limit(s)
	s.identity, s.revision = l.record.Identity, l.record.Revision
	s.negotiation = newNegotiation(0)
	l.sessions = append(l.sessions, s)
	l.limitRecorder()
	l.applyFormats()
	if l.owned() {
		l.setRole(s, Active)
	} else {
		l.setRole(s, Standby)
	}
}

func (l *Lesson) setRole(s *Session, role Role) {
	if s.role == role {
		return
	}
	if role == Active {
		s.sampledAt, s.detachedAt = l.now, l.now
	}
	l.emit(RoleChanged{SessionID: s.id, Peer: s.media, From: s.role, To: role})
	s.role = role
}

// end closes a session, and tells the others. The reason may be nil.
func (l *Lesson) end(s *Session, reason *protocol.Error) {
	if s.stage == ended {
		return
	}
	l.endEach(reason, func(other *Session) bool { return other == s })
	for _, other := range l.sessions {
		other.paused = slices.DeleteFunc(other.paused, func(p pause) bool { return p.member == s.member() })
	}
	if s.mirrored() && reason != nil {
		l.askOwner()
	}
	l.tellEveryone()
}

// endEach ends sessions without telling the others, as for a room that this relay does not carry.
func (l *Lesson) endEach(reason *protocol.Error, ends func(*Session) bool) {
	l.sessions = slices.DeleteFunc(l.sessions, func(s *Session) bool {
		if ends(s) {
			l.close(s, reason)
		}
		return s.stage == ended
	})
	l.closeMediaIfUnused()
}

// EndAll ends every session.
func (l *Lesson) EndAll(reason *protocol.Error) {
	l.endEach(reason, func(*Session) bool { return true })
}

func (l *Lesson) close(s *Session, reason *protocol.Error) {
	l.notePathless(s, reason)
	l.unconnected[s.member()] = s.stage < connected
	l.hearLast(s, reason)
	l.reportEnd(s, reason)
	s.stage, l.busyAt = ended, l.now
	l.settleJoin(s)
	if reason != nil && reason.Final { // the control channel may be the only way left, and it ends with the media
		l.hangUp(s, reason)
		s.media.MarkFinal()
	}
	s.media.Close()
	l.emit(RoleChanged{SessionID: s.id, Peer: s.media, From: s.role, To: NoRole, Reason: reason})
	s.party.Leave()
	l.hangUp(s, reason)
}

func (l *Lesson) hangUp(s *Session, reason *protocol.Error) {
	if s.channel != nil {
		l.emit(HangUp{s.channel, reason})
		s.channel = nil
	}
}

func (l *Lesson) closeMediaIfUnused() {
	if len(l.sessions) == 0 && l.media != nil {
		l.discardPrepared(func(*Session) bool { return true })
		l.media.Close()
		l.media, l.offers = nil, negotiate.Room{}
	}
}

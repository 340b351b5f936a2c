package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// MediaConfig has the fields of shard.RoomConfig.
type MediaConfig struct {
	Budget            media.Budget
	Members, Watchers int
	Standby           bool
	Behind            string
}

// Media is the room on the packet path. shard.Room documents its methods.
type Media interface {
	// OpenPeer adds a session's connection. Its news must be passed to Connected and the events after it.
	OpenPeer(s *Session, member string, tutor bool) (Peer, error)
	SetBudget(media.Budget)
	Activate()
	Deactivate(behind string)
	Shard() int
	Close()
}

// Peer is one session's media connection. shard.Session documents its methods.
type Peer interface {
	Transport() transport.Offer
	// Connect fails only if the connection has ended.
	Connect(answer *transport.Answer, published, offered []track.Track) error
	AddTracks(published, offered []track.Track)
	SetTutor(bool)
	SetAccess(media.Access)
	SetOff([]track.Source)
	SetViews([]track.View)
	SetLinks(uplinkBps int, downlink media.Downlink)
	Announce(epoch uint64)
	Probe()
	SendMessageValue([]byte)
	CancelMessageValues(prefix []byte)
	MarkFinal()
	Close()

	Contact() (contact reach.Contact, carriedMedia bool)
	Silence() time.Duration
	SinceMedia() time.Duration
	Unreached(age time.Duration) bool
	Narrow() bool
	HasChannel() bool
	TakeBondRequest() bool
	SetClientICE(transport.Credentials)
	Stats() (media.PeerStats, bool)
	Downlink() (media.Downlink, bool)
}

// Connected says that a session's ICE and DTLS are complete.
func (l *Lesson) Connected(s *Session) {
	if s.stage == ended {
		return
	}
	l.confirm(s)
	l.reportJoin(s)
	s.stage = connected
	if l.hear(s); s.unconnected {
		l.mirrorLater()
	}
	delete(l.misfits, s.member())
	delete(l.pathless, s.member())
	l.settleJoin(s)
	l.reviewTutors()
	l.tellAssistants()
	l.updateMessages()
}

// Failed says that the packet path has closed a session. On a standby that is never final, since the owner's connection may work.
func (l *Lesson) Failed(s *Session, cause error) {
	switch {
	case s.stage == ended:
	case s.prepared:
		l.discardPrepared(func(other *Session) bool { return other == s })
	case l.owned():
		l.end(s, l.misfits.judge(s.member(), s.client, cause))
	default:
		l.end(s, protocol.NewError(protocol.CodeReconnect, cause.Error()))
	}
}

// VideoPaused says that a session is not sent a member's video, for lack of bandwidth.
func (l *Lesson) VideoPaused(s *Session, member string, source track.Source) {
	if video := (pause{member, source}); s.role == Active { // or the room has moved since
		s.paused = append(s.paused, video)
		l.send(s, video.message(protocol.TypePaused))
	}
}

// VideoResumed ends a VideoPaused.
func (l *Lesson) VideoResumed(s *Session, member string, source track.Source) {
	video := pause{member, source}
	s.paused = slices.DeleteFunc(s.paused, func(other pause) bool { return other == video })
	l.send(s, video.message(protocol.TypeResumed))
	l.mirrorResumed(s)
}

// NeedsChanged gives those of a session's own encodings that are needed now.
func (l *Lesson) NeedsChanged(s *Session, needs track.Needs) {
	s.needs = &needs
	l.sendNeeds(s)
}

func (l *Lesson) sendNeeds(s *Session) {
	if s.needs != nil && s.features.Adaptive {
		needs := protocol.ListNeeds(*s.needs)
		for i, need := range needs {
			needs[i].HalfSize = s.halfSize && need.Source == track.Camera && need.Encoding == 0
		}
		l.send(s, protocol.Message{Type: protocol.TypeNeeds, Needs: needs})
	}
}

// ahead names the relays that must fail before this one carries the room.
func (l *Lesson) ahead() string {
	if l.record.SecondStandby == l.config.Relay {
		return l.record.Owner + " " + l.record.Standby
	}
	return l.record.Owner
}

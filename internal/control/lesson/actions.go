package lesson

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Action is something that a Lesson's caller must do. It is one of the types in this file.
type Action interface{ action() }

// Actions on a client's Channel.
type (
	// Accept ends a Join or a Resume. The channel's messages may now be passed to Receive.
	Accept struct{ Channel *Channel }
	// Refuse ends one too. The caller gives the client the reason, and closes the channel.
	Refuse struct {
		Channel *Channel
		Reason  *protocol.Error
	}
	// Settled says that an accepted Join needs no more work: its media is connected, or its session has ended.
	Settled struct{ Channel *Channel }
	// Send queues a message.
	Send struct {
		Channel *Channel
		Message protocol.Message
	}
	// Ping asks for a sign of life that no client has to be written to give. Pong must follow, after Within at the latest if that is set.
	Ping struct {
		Channel *Channel
		ID      uint64
		Within  time.Duration
	}
	// HangUp closes an accepted channel. The reason may be nil.
	HangUp struct {
		Channel *Channel
		Reason  *protocol.Error
	}
)

// Actions on the cluster.
type (
	// Admit asks the store about a client. The record must be passed to Apply, and then Admitted must follow.
	Admit struct {
		Channel *Channel
		Client  string
		// Resumes says that the answer will let nobody in who has no session, so it needs no write.
		Resumes bool
	}
	// CallStandby passes a Mirror to that relay's Host. Mirrored must follow: see MirrorWithin.
	CallStandby struct {
		Standby string
		Mirror  Mirror
	}
	// AskOwner has the room's owner Remirror.
	AskOwner struct{}
	// Complained says that the Presence has a complaint.
	Complained struct{}
	// Searched says that it has a member who is searching.
	Searched struct{}
	// StoreDeparture has one stored that this relay cannot store as the owner.
	StoreDeparture struct{ room.Departure }
)

// Actions on the relay.
type (
	// RoleChanged says that a session has begun, has ended, or has another role. An end may have a reason.
	RoleChanged struct {
		SessionID string
		Peer      Peer
		From, To  Role
		Reason    *protocol.Error
	}
	// Discarded says that a prepared connection has ended unused.
	Discarded struct{ SessionID string }
	// Sampled is a periodic sample of a link.
	Sampled struct{ media.PeerStats }
	// Reported is a sample or an event for the lesson's report. The caller sets its time and its relay.
	Reported struct{ quality.Entry }
	// Count adds one to the counter of that name.
	Count string
	// Forget says that the lesson has been idle for so long that a later event may go to a new one. Its timers must still run.
	Forget struct{}
)

// The counters.
const (
	countStalled           Count = "sockets_stalled"
	countLines             Count = "lines_sent"
	countLinesLate         Count = "lines_late"
	countHellos            Count = "answers_by_hello"
	countPrepared          Count = "prepared"
	countPreparedUsed      Count = "joins_prepared"
	countReadmitted        Count = "joins_without_store"
	countGuestFailed       Count = "guests_failed"
	countOwnerUnsignalled  Count = "owner_unsignalled"
	countUnsignalledStays  Count = "unsignalled_stays"
	countMessagesDelivered Count = "messages_delivered"
	countMessagesFailed    Count = "messages_failed"
)

// Counts lists them.
var Counts = []Count{
	countStalled, countLines, countLinesLate, countReadmitted, countGuestFailed, countOwnerUnsignalled, countUnsignalledStays,
	countMessagesDelivered, countMessagesFailed,
	countHellos, countPrepared, countPreparedUsed,
}

func (Accept) action()         {}
func (Refuse) action()         {}
func (Settled) action()        {}
func (Send) action()           {}
func (Ping) action()           {}
func (HangUp) action()         {}
func (Admit) action()          {}
func (CallStandby) action()    {}
func (AskOwner) action()       {}
func (Complained) action()     {}
func (Searched) action()       {}
func (StoreDeparture) action() {}
func (RoleChanged) action()    {}
func (Discarded) action()      {}
func (Sampled) action()        {}
func (Reported) action()       {}
func (Count) action()          {}
func (Forget) action()         {}

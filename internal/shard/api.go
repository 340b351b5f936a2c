package shard

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/wire"
)

// Config describes an Engine.
type Config struct {
	// Shards is the number of threads, each with a UDP port. Zero means one per core.
	Shards int
	// Listen is the first shard's address. The others take the ports after it, or
	// any free ones if its port is zero. [::] serves IPv4 and IPv6.
	Listen netip.AddrPort
	// Advertise holds the addresses that clients are given, best first. A port is
	// the first shard's, and zero means the bound one. The default is Listen.
	Advertise []netip.AddrPort
	Logger    *slog.Logger
}

// RoomConfig describes a room on this relay.
type RoomConfig struct {
	Budget media.Budget
	// Members is how many people are expected. It only steers the choice of shard.
	Members int
	// Standby rooms negotiate and connect, but carry no media until Activate.
	Standby bool
	// Behind names the relays that come before this one in a standby room's succession.
	// Rooms that have the same become active together, so they are spread among themselves.
	Behind string
}

// SessionConfig describes one member's connection.
type SessionConfig struct {
	// ID names the member. It is also the media stream's id in other members'
	// offers, if it is at most 64 letters, digits and "-_." characters.
	ID    string
	Tutor bool
	// Presets asks for offers that also name the members who do not publish here yet.
	Presets bool
	// Mirrored says that the owner negotiates for it while the room is on standby.
	Mirrored bool
	// OnEvent is called in order, off the packet path, on a goroutine that the
	// shard's sessions share. It may call the Engine, but should not wait long.
	OnEvent func(Event)
}

// EventKind says what happened to a Session.
type EventKind int

// The kinds of Event.
const (
	// Connected says that ICE and DTLS are complete.
	Connected EventKind = iota + 1
	// Failed says that the relay has closed the session. Err has the reason.
	Failed
	// VideoPaused says that From's video stopped for lack of bandwidth.
	VideoPaused
	// VideoResumed ends a VideoPaused.
	VideoResumed
)

// Event is news of one Session.
type Event struct {
	Kind EventKind
	From string // a SessionConfig.ID
	Err  error
}

// Errors of calls, and reasons for Failed.
var (
	ErrClosed         = errors.New("the session, its room or the relay is closed")
	ErrNoOffer        = errors.New("no offer is waiting for an answer")
	ErrSSRCConflict   = errors.New("an SSRC is in use in this room; connect again with new ones")
	ErrAnswerChanged  = errors.New("the answer changes the connection's SSRCs, ICE credentials or certificate")
	ErrConnectTimeout = errors.New("ICE and DTLS did not complete in time")
	ErrConsentExpired = errors.New("the client stopped answering on its media path")
	ErrDesynced       = errors.New("only a new connection can make media flow again")
)

// Offer is one SDP offer. Mids "0" (audio) and "1" (video) are for publishing.
type Offer struct {
	SDP     string
	Streams []Stream
	// Preset is the SSRCs under which others expect this member. Only a first offer with Presets has it.
	Preset wire.Tracks
}

// Stream says where in an Offer another member's tracks are.
type Stream struct {
	source
	AudioMid, VideoMid string
}

// source is one member's tracks, as offers name them.
type source struct {
	ID     string // the publisher's SessionConfig.ID
	Tracks wire.Tracks
}

// Status is one shard's state. Reading it never waits for the shard.
type Status struct {
	Addr netip.AddrPort // as bound
	// Overdue is how long the shard has been kept from work that is due. It is
	// near zero on a healthy shard, busy or idle, and grows on a stuck one.
	Overdue time.Duration
	// Busy is the share of the last second or so that the thread was not asleep.
	Busy float64
	// Rooms and Sessions include standbys. Streams counts outgoing video streams.
	Rooms, Sessions, Streams int
	// Shed is how many of Streams are paused for lack of CPU.
	Shed int
}

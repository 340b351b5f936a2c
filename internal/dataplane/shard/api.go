package shard

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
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
	// FastPath names the network devices on which media goes past the kernel's IP stack: see udp.FastPath.
	FastPath []string
	// Network bounds what all shards send together.
	Network capacity.Network
	Logger  *slog.Logger
}

// RoomConfig describes a room on this relay.
type RoomConfig struct {
	Budget media.Budget
	// Members is how many people are expected to publish, and Watchers how many more. They only steer the choice of shard.
	Members, Watchers int
	// Standby rooms connect, but carry no media until Activate.
	Standby bool
	// Behind names the relays that come before this one in a standby room's succession.
	// Rooms that have the same become active together, so they are spread among themselves.
	Behind string
}

// SessionConfig describes one member's connection.
type SessionConfig struct {
	ID    string // names the member
	Tutor bool
	// Records is set for a recorder.
	Records bool
	// Early begins DTLS before Connect, so that the control channel can bring the answer. Until then, only its first lane works.
	Early bool
	// Prepared, with Early, waits for Connect for as long as the client is there, and weighs nothing until then.
	Prepared bool
	// AllowsCM offers AES-CM beside AES-GCM.
	AllowsCM bool
	// OnEvent is called in order, off the packet path, on a goroutine that the
	// room's sessions share. It may call the Engine, but should not wait long.
	OnEvent func(Event)
	// OnValue takes what the client sends on the control channel. It is called as OnEvent is, and may keep the value.
	OnValue func(channel.Lane, []byte)
}

// EventKind says what happened to a Session.
type EventKind int

// The kinds of Event.
const (
	// Connected says that ICE and DTLS are complete.
	Connected EventKind = iota + 1
	// Failed says that the relay has closed the session. Err has the reason.
	Failed
	// VideoPaused says that From's Track stopped for lack of bandwidth.
	VideoPaused
	// VideoResumed ends a VideoPaused.
	VideoResumed
	// NeedsChanged gives the session's own encodings that are needed now.
	NeedsChanged
	// SmallOffsetChanged says how the clocks of the session's two camera encodings differ.
	SmallOffsetChanged
)

// Event is news of one Session.
type Event struct {
	Kind  EventKind
	From  string // a SessionConfig.ID
	Track track.Source
	Needs track.Needs
	Err   error

	SmallOffset uint32
}

// Errors of calls, and reasons for Failed.
var (
	ErrClosed         = errors.New("the session, its room or the relay is closed")
	ErrConnectTimeout = errors.New("ICE and DTLS did not complete in time")
	ErrConsentExpired = errors.New("the client stopped answering on its media path")
	ErrTURNReset      = errors.New("the client's connection to TURN was reset")
	ErrFastPath       = errors.New("the fast path cannot start")
	ErrDesynced       = errors.New("only a new connection can make media flow again")
)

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

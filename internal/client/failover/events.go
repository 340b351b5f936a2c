package failover

import "github.com/brightbay/brightrelay/internal/control/protocol"

// EventKind says which of an Event's fields are set.
type EventKind string

// A socket is named by its URL, and a connection by its relay. The caller reports
// nothing of one that the machine has closed.
const (
	// Tick is due every 50 ms. Once a second is enough for correctness.
	Tick EventKind = "tick"

	// Routed is a route message: URL, Route. The Route must list its Standbys.
	Routed EventKind = "route"
	// Welcomed is a welcome message: URL, Relay, Connection.
	Welcomed EventKind = "welcome"
	// Offered is a standby's entry in an offer: Relay, Connection. The caller applies
	// its SDP if it has that connection once the actions are done.
	Offered EventKind = "offer"
	// Isolated is an isolated message: URL.
	Isolated EventKind = "isolated"
	// Queued is a queued message: URL.
	Queued EventKind = "queued"
	// Refused is an error message: URL, Code, Final.
	Refused EventKind = "error"
	// Spoke is any other message: URL.
	Spoke EventKind = "spoke"
	// Disconnected is the end of a socket, or the failure of its dial: URL.
	Disconnected EventKind = "disconnected"

	// Up says that a connection has finished its handshakes: Relay.
	Up EventKind = "up"
	// Failed says that a connection cannot go on: Relay.
	Failed EventKind = "failed"
	// Media is the first SRTP or SRTCP packet on a connection, or any on a kept one: Relay.
	Media EventKind = "media"
	// Announced is a relay's word on a connection that it owns an epoch: Relay, and Epoch modulo wire.EpochCycle.
	Announced EventKind = "announced"
	// Heard is a reading of the connection in use, with packets since the last: Relay.
	Heard EventKind = "heard"
	// Quiet is a reading with none: Relay. Only readings make a silence, never ticks.
	Quiet EventKind = "quiet"
)

// Event is something that happened to the client.
type Event struct {
	Kind       EventKind
	URL        string
	Relay      string
	Connection string
	Route      protocol.Route
	Epoch      uint64
	Code       protocol.Code
	Final      bool
}

// ActionKind says which of an Action's fields are set.
type ActionKind string

// The caller does these in order, and reports no event until it has done them all.
const (
	// Dial opens a socket: URL, and the query's Connection and Unreached.
	Dial ActionKind = "dial"
	// HangUp closes a socket, which may have ended already: URL, and a Reason if it is at fault.
	HangUp ActionKind = "hangup"
	// Open makes a connection for the welcome or offer in hand: Relay, Connection.
	Open ActionKind = "open"
	// Close closes a connection: Relay, and a Reason if it is at fault.
	Close ActionKind = "close"
	// Keep stops publishing on a connection and playing from it, and leaves it open: Relay.
	Keep ActionKind = "keep"
	// Use publishes on a connection and plays from it, until it is closed or kept: Relay, Epoch. It may not be up yet.
	Use ActionKind = "use"
	// SendSwitched sends that message: URL, Epoch.
	SendSwitched ActionKind = "switched"
	// SendReopen sends that message: URL, Relay.
	SendReopen ActionKind = "reopen"
	// SendSearching sends that message: URL.
	SendSearching ActionKind = "searching"
	// Flowing says that the owner's packets are arriving.
	Flowing ActionKind = "flowing"
	// Interrupted says that they no longer are.
	Interrupted ActionKind = "interrupted"
	// End ends the stay with the error in hand. The caller leaves, and closes everything.
	End ActionKind = "end"
)

// Reason says which timer gave up a socket or a connection.
type Reason string

const (
	// Stalled is a socket with no welcome, or a connection that did not come up.
	Stalled Reason = "stalled"
	// Silent is one that worked, and then brought nothing.
	Silent Reason = "silent"
)

// Action is something for the client to do.
type Action struct {
	Kind       ActionKind
	URL        string
	Relay      string
	Connection string
	Unreached  string
	Epoch      uint64
	Reason     Reason
}

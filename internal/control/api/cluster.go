package api

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Cluster is what the API needs from the relays.
type Cluster interface {
	// ReadWithin is the longest that a read of a healthy store takes.
	ReadWithin() time.Duration
	// AwaitApplied returns nil once every relay that may carry the room's media
	// has applied r.Revision or a later one. Any error is answered as "pending".
	AwaitApplied(ctx context.Context, r room.Room) error
	// JoinURLs lists where a member of the room can join, the best first.
	JoinURLs(r room.Room) []string
	// KnowsRegistry waits briefly until Relays has every change that was stored before the call, and reports whether it has.
	KnowsRegistry(ctx context.Context) bool
	// ZoneWithTheStore names a zone that holds most of the store's members, if the cluster has others.
	ZoneWithTheStore() string
	// Relays lists every relay with its load.
	Relays(ctx context.Context) ([]Relay, error)
	// Drain starts or ends the draining of a relay, or returns ErrNoRelay.
	// Admit edits the relay's recent calls, and its error abandons the change.
	Drain(ctx context.Context, relay string, drain bool, admit func(*room.Calls) error) error
	// Forget declares a relay's process, or all that a store.Wait stands for, gone for good.
	// Unless started names the process, it drops only a relay that no room waits for.
	Forget(ctx context.Context, relay string, started *time.Time) error
	// ProvenTime has passed, even if the only clock was set forward within the span.
	ProvenTime(span time.Duration) time.Time
	// ClaimUnrecorded returns some of this relay's rooms that lack their recorder, and then not again for a moment. It lists the relays' URLs too.
	ClaimUnrecorded(recorder string, limit int) (rooms []room.Room, relays []string)
	// Holdings is what the recorders have told this relay.
	Holdings() *recorders.Holdings
	// Stays returns those in a room's record, with the open ones brought up to now.
	Stays(ctx context.Context, r room.Room) ([]room.Stay, error)
	// Stats asks the room's owner for its people's samples. Only the ID of each
	// Member need be set, and people who never joined may be left out.
	Stats(ctx context.Context, r room.Room) ([]PersonStats, error)
}

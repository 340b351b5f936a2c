package api

import (
	"context"

	"github.com/brightbay/brightrelay/internal/room"
)

// Cluster is what the API needs from the relays.
type Cluster interface {
	// Reserve chooses relays for a new room, whose members are set, or returns
	// ErrClusterFull. It is called again if the write has to be retried.
	Reserve(r *room.Room) error
	// AwaitSpace makes a write that chooses relays, and repeats it if there may be space soon.
	AwaitSpace(ctx context.Context, write func() (room.Room, error)) (room.Room, error)
	// Placement names the relays that a room has, or has reserved.
	Placement(r room.Room) (owner, standby string)
	// AwaitApplied returns nil once every relay that may carry the room's media
	// has applied r.Revision or a later one. Any error is answered as "pending".
	AwaitApplied(ctx context.Context, r room.Room) error
	// JoinURLs lists where a member of the room can join, the best first.
	JoinURLs(r room.Room) []string
	// Relays lists every relay with its load.
	Relays(ctx context.Context) ([]Relay, error)
	// Drain starts or ends the draining of a relay, or returns ErrNoRelay.
	Drain(ctx context.Context, relay string, drain bool) error
	// Forget declares a relay gone for good, or returns ErrNoRelay or ErrRelayAlive.
	Forget(ctx context.Context, relay string) error
	// Stats asks the room's owner for its people's samples. Only the ID of each
	// Member need be set, and people who never joined may be left out.
	Stats(ctx context.Context, r room.Room) ([]PersonStats, error)
}

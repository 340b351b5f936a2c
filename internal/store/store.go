// Package store keeps rooms and the list of relays in etcd. Reads are
// linearizable, and every write is a compare-and-swap that takes effect at most once.
package store

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/brightbay/brightrelay/internal/pki"
	"github.com/brightbay/brightrelay/internal/room"
)

// The errors of a Store's methods.
var (
	ErrNotFound = errors.New("no such room")
	// ErrUnavailable leaves it unknown whether a write took effect.
	ErrUnavailable = errors.New("the store has no quorum, or cannot be reached")
)

// Config says where the store is. Set either Members or External.
type Config struct {
	// Name is this node's. If it is among Members, this node embeds a member.
	Name string
	// Members maps the names of the 1, 3 or 5 nodes that embed the store to
	// their advertised host:port. It is the same on every node.
	Members map[string]string
	// Listener takes all of an embedded member's traffic. Open takes it over.
	Listener net.Listener
	// Dir holds an embedded member's data.
	Dir  string
	Keys *pki.Keys

	// External lists the client URLs of an etcd that is run separately.
	External    []string
	ExternalTLS *tls.Config

	Log *slog.Logger
}

// Store is safe for concurrent use. No call takes longer than CallTimeout.
type Store struct{}

// Open returns at once, without waiting for a quorum: until there is one, calls
// return ErrUnavailable. An embedded member catches up in the background.
func Open(Config) (*Store, error) { return &Store{}, nil }

// Close stops the embedded member, after handing over its leadership.
func (s *Store) Close() {}

// Failed yields an error if the embedded member stops for good. The node should then exit.
func (s *Store) Failed() <-chan error { return nil }

// Ready returns nil if the store answers, and this node's member, if any, has caught up.
func (s *Store) Ready(ctx context.Context) error { return nil }

// Get returns a room, which may be Closed, or ErrNotFound.
func (s *Store) Get(ctx context.Context, id string) (room.Room, error) { return room.Room{}, nil }

// Change edits a room in place. It runs again, on a fresh copy, whenever another
// write got in first. An error abandons the write and is returned as it is.
type Change func(*room.Room) error

// Update changes a room and returns it as stored. If change alters nothing,
// nothing is written. A missing room gives ErrNotFound.
func (s *Store) Update(ctx context.Context, id string, change Change) (room.Room, error) {
	return room.Room{}, nil
}

// Result is the outcome for one room of UpdateMany. If change returned an error,
// Room is the record as it stands.
type Result struct {
	Room room.Room
	Err  error
}

// UpdateMany is Update for many rooms in a few transactions, as a takeover needs.
// Results are in the order of ids. Calls of change do not overlap.
func (s *Store) UpdateMany(ctx context.Context, ids []string, change Change) []Result { return nil }

// Delete removes a room's record if it exists and passes the test.
func (s *Store) Delete(ctx context.Context, id string, test func(room.Room) bool) error { return nil }

// Assigned returns the rooms that name a relay as owner, standby or former owner.
func (s *Store) Assigned(ctx context.Context, relay string) ([]room.Room, error) { return nil, nil }

// Batch is one step of a watch: all that happened up to Revision.
type Batch[T any] struct {
	// Reset says that Put is the whole set, and replaces what the watcher holds.
	// The first batch is a Reset, and so is the first after a long break.
	Reset    bool
	Put      []T
	Gone     []string // IDs that left the set; none of them is in Put
	Revision int64
}

// WatchAssigned follows the rooms that name a relay until ctx ends, through any
// outage. It calls apply from one goroutine, in order of revision.
func (s *Store) WatchAssigned(ctx context.Context, relay string, apply func(Batch[room.Room])) {}

// Relay is a node's entry in the registry. Every node watches every entry, so
// it must not be rewritten often.
type Relay struct {
	Name     string    `json:"name"`
	Zone     string    `json:"zone,omitempty"`
	URL      string    `json:"url"`       // where clients reach it
	PeerAddr string    `json:"peer_addr"` // where other nodes reach it
	Capacity int       `json:"capacity"`  // in outgoing video streams
	Draining bool      `json:"draining,omitempty"`
	Started  time.Time `json:"started"`
}

// UpdateRelay changes a relay's entry. If there is none, change gets one with only Name set.
func (s *Store) UpdateRelay(ctx context.Context, name string, change func(*Relay) error) (Relay, error) {
	return Relay{}, nil
}

// DeleteRelay removes a relay's entry, if it has one.
func (s *Store) DeleteRelay(ctx context.Context, name string) error { return nil }

// Relays returns the registry, by name.
func (s *Store) Relays(ctx context.Context) ([]Relay, error) { return nil, nil }

// WatchRelays is WatchAssigned for the registry.
func (s *Store) WatchRelays(ctx context.Context, apply func(Batch[Relay])) {}

// Package shard runs the media core on real sockets.
package shard

import (
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
)

// Engine is the relay's packet path. It, its Rooms and its Sessions are safe for
// concurrent use. A call returns once it is applied and earlier sends have left.
type Engine struct{}

// Start binds the ports and starts the shards.
func Start(config Config) (*Engine, error) { return &Engine{}, nil }

// Close stops the shards.
func (e *Engine) Close() {}

// Addrs lists every advertised media address of every shard.
func (e *Engine) Addrs() []netip.AddrPort { return nil }

// Status describes each shard.
func (e *Engine) Status() []Status { return nil }

// Stats sums the shards' counters. It never waits for a shard.
func (e *Engine) Stats() Stats { return Stats{} }

// OpenRoom puts a room on the least loaded shard.
func (e *Engine) OpenRoom(config RoomConfig) *Room { return &Room{} }

// Room is one lesson at one epoch.
type Room struct{}

// Activate makes a standby room carry media.
func (r *Room) Activate() {}

// SetBudget binds before it returns.
func (r *Room) SetBudget(b media.Budget) {}

// Close closes the room and its sessions.
func (r *Room) Close() {}

// OpenSession adds a connection. Close the member's old one first.
func (r *Room) OpenSession(config SessionConfig) (*Session, error) { return &Session{}, nil }

// Session is one member's connection.
type Session struct{}

// Offer makes the next offer, with the tracks of those of publishers that have
// answered and are open. It skips s itself. Wait for the answer before the next.
func (s *Session) Offer(publishers []*Session) Offer { return Offer{} }

// Answer takes the answer to the last offer and subscribes to its streams.
func (s *Session) Answer(sdp string) error { return nil }

// Tracks returns what the session publishes, once it has answered.
func (s *Session) Tracks() (tracks media.Tracks, answered bool) { return }

// Stats returns the peer's state, or false if it carries no media.
func (s *Session) Stats() (media.PeerStats, bool) { return media.PeerStats{}, false }

// Close ends the session. No packet leaves for it afterwards.
func (s *Session) Close() {}

// Counter names one thing that a shard counts. String gives a metric label.
type Counter int

// Some of the counters; range over NumCounters for all.
const (
	PacketsIn Counter = iota
	PacketsOut
	BytesIn
	BytesOut
	KernelDrops
	ResendsExpired
	ResendsInGap
	NumCounters
)

func (c Counter) String() string { return "" }

// Stats holds counts since Start.
type Stats struct {
	Counters [NumCounters]uint64
	Media    [media.NumCounters]uint64
	Lateness Histogram
}

// LatenessBounds are the upper bounds of a Histogram's buckets.
var LatenessBounds = [...]time.Duration{time.Millisecond}

// Histogram counts how late ticks started. The last bucket has no bound.
type Histogram struct {
	Counts [len(LatenessBounds) + 1]uint64 // not cumulative
	Sum    time.Duration
}

// Quantile returns the bound of the bucket that holds the quantile.
func (h Histogram) Quantile(q float64) time.Duration { return 0 }

// Package media is the relay's pure core: packets and the time go in, packets
// come out. It has no socket, clock, lock or goroutine, so the same code runs in
// a shard and in the simulator. Times are durations since any fixed origin, and
// are above zero.
package media

import "time"

// TickInterval is how often a Room needs Tick.
const TickInterval = 5 * time.Millisecond

// Budget limits what is resent to each person in a room.
type Budget struct {
	Ratio      float64
	BurstBytes int
	MaxAge     time.Duration
}

// DefaultBudget is in force until a room is given another.
var DefaultBudget = Budget{Ratio: 0.5, BurstBytes: 512 << 10, MaxAge: 400 * time.Millisecond}

// Validate names the field that is out of range, if any.
func (b Budget) Validate() error { return nil }

// Tracks are the SSRCs of one publisher. Audio or Video is zero if not published.
type Tracks struct{ Audio, Video, VideoRTX uint32 }

// Output is one peer's connection. The slices are valid only during the call.
type Output interface {
	// SendRTP encrypts header and payload under the given SRTP index. A resend
	// has a non-zero expires, after which it must not leave the socket.
	SendRTP(header, payload []byte, index uint64, expires time.Duration)
	SendRTCP(packet []byte)
	// VideoPaused says that a stream stopped, or started again, for lack of bandwidth.
	VideoPaused(from *Peer, paused bool)
	// Desynced says that only a new connection can make this peer's media flow again.
	Desynced()
}

// Counter names one thing that a Core counts. String gives a metric label.
type Counter int

// Some of the counters; range over NumCounters for all.
const (
	RefusedLate Counter = iota // the report's late_nacks
	NumCounters
)

func (c Counter) String() string { return "" }

// Core holds what the rooms of one thread share.
type Core struct{ Counters [NumCounters]uint64 }

// NewCore returns a Core whose random choices follow from the seed.
func NewCore(seed uint64) *Core { return &Core{} }

// Room is one lesson.
type Room struct{}

// NewRoom returns an empty room.
func (c *Core) NewRoom(b Budget) *Room { return &Room{} }

// SetBudget binds at once, banked tokens and queued resends included.
func (r *Room) SetBudget(b Budget) {}

// Tick sends what is due. Every send to an Output happens inside it.
func (r *Room) Tick(now time.Duration) {}

// Close removes every peer and gives the room's memory back to the Core.
func (r *Room) Close() {}

// PeerConfig describes someone who joins.
type PeerConfig struct {
	ID     string
	Tutor  bool // a tutor's video is the last to be paused
	Tracks Tracks
	Output Output
}

// Peer is one person's connection to a Room.
type Peer struct{}

// Join adds a peer with an empty bucket. It fails if one of the SSRCs is taken.
func (r *Room) Join(now time.Duration, config PeerConfig) (*Peer, error) { return &Peer{}, nil }

// ID is the PeerConfig's.
func (p *Peer) ID() string { return "" }

// Leave ends the peer's streams and subscriptions.
func (p *Peer) Leave() {}

// Subscribe starts forwarding another peer's tracks to p. Repeating it does nothing.
func (p *Peer) Subscribe(now time.Duration, from *Peer) {}

// ReceiveRTP takes a decrypted packet, with the time that it reached the kernel.
// The packet is copied, and may be overwritten.
func (p *Peer) ReceiveRTP(arrival time.Duration, packet []byte) {}

// ReceiveRTCP is ReceiveRTP for a compound or reduced-size RTCP packet.
func (p *Peer) ReceiveRTCP(arrival time.Duration, packet []byte) {}

// PeerStats is a snapshot of one peer. Counts run from its Join.
type PeerStats struct {
	EstimateBps, UplinkEstimateBps int
	Tokens                         int
	RTT, QueueDelay, PacerDelay    time.Duration
	Loss, UplinkLoss               float64
	MediaBytes, ResentBytes        uint64
	Resends, Refusals              uint64
	KeyframeRequests               uint64 // made on this subscriber's behalf
	PausedStreams                  int
}

// Stats returns the peer's present state.
func (p *Peer) Stats() PeerStats { return PeerStats{} }

// Package media is the relay's pure core: packets and the time go in, packets
// come out. It has no socket, clock, lock or goroutine, so the same code runs in
// a shard and in the simulator. Times are durations since any fixed origin that
// lies a minute or more in the past: zero stands for "never, or long ago".
//
// This package is the rooms, the peers and the one send loop. The state that they
// decide by belongs to the packages below it. A packet's way is:
//
//  1. Its publisher's uplink passes it to its stream, which keeps it once (history),
//     and asks again for what is missing (repair, keyframe).
//  2. Each subscription to the stream offers it to its downlink, unless the video
//     is paused (allocate) or waits for a keyframe.
//  3. The downlink sends it when the pacer allows, at the estimated rate (pacer, bwe).
//  4. Reports and NACKs tell its fate (feedback), and may make it due again (repair).
//  5. The downlink resends it only within the tokens and the age limit (budget).
package media

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/budget"
	"github.com/brightbay/brightrelay/internal/media/bwe"
	"github.com/brightbay/brightrelay/internal/media/counter"
	"github.com/brightbay/brightrelay/internal/media/history"
	"github.com/brightbay/brightrelay/internal/media/repair"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// TickInterval is how often a Room needs Tick.
const TickInterval = 5 * time.Millisecond

// LongestHold is how long after a publisher's newest packet any of its packets may be sent, whatever
// has held them up. A removal is acknowledged on the strength of it. It must be no less than the highest
// age limit that a budget may have. A screen's packets may wait longer, but only while their publisher sends.
const LongestHold = 2 * time.Second

const (
	ms = time.Millisecond

	// maxReported is the most numbers that one feedback packet may cover: over a
	// second of a full class.
	maxReported = 2048
)

// Budget limits what is resent to each person in a room.
type Budget = budget.Budget

// RangeError is what Budget.Validate returns.
type RangeError = budget.RangeError

// DefaultBudget is in force until a room is given another.
var DefaultBudget = budget.Default

// Counter names one thing that a Core counts.
type Counter = counter.Counter

// NumCounters is the length of Core.Counters.
const NumCounters = counter.Len

// Core holds what the rooms of one thread share.
type Core struct {
	Counters counter.Set
	// DownEstimates and UpEstimates count what has moved its peers' estimates.
	DownEstimates, UpEstimates bwe.Changes

	random                     *rand.Rand
	pages                      history.Pool
	overflowedAt               time.Duration
	thrifty, filling, rationed bool
	readUntil                  time.Duration
	sendMargin                 time.Duration

	// Scratch space, valid within one call.
	header   []byte
	payload  []byte
	rtcp     []byte
	seqs     []uint16
	repairs  []repair.Due
	arrivals [maxReported]wire.Arrival
}

// NewCore returns a Core whose random choices follow from the seed.
func NewCore(seed uint64) *Core {
	const scratchSize = 2 * wire.MaxPacket
	return &Core{
		readUntil: unit.Never,
		random:    rand.New(rand.NewPCG(seed, 0)), //nolint:gosec // It spreads timers, and must follow the seed.
		header:    make([]byte, 0, scratchSize),
		payload:   make([]byte, 0, scratchSize),
		rtcp:      make([]byte, 0, scratchSize),
		seqs:      make([]uint16, 0, repair.MaxNACKed),
		repairs:   make([]repair.Due, 0, maxReported),
	}
}

// Overflowed says that packets which had reached the kernel by the given time
// were dropped unseen. Their age has begun, though only a later packet shows them missing.
func (c *Core) Overflowed(until time.Duration) { c.overflowedAt = max(c.overflowedAt, until) }

// ReadUntil says that packets which reached the kernel after the given time may still wait there.
// Without it, the rooms are taken to have been given everything before each tick.
func (c *Core) ReadUntil(t time.Duration) { c.readUntil = t }

// listenedUntil is the time up to which a silence is a peer's own. A busy relay that counted its own
// delay would ask everyone for packets that wait in its socket, and drown in the copies.
func (c *Core) listenedUntil(now time.Duration) time.Duration { return min(now, c.readUntil) }

// SetRationed stops insurance, and sends signs of life and announcements less often, for a relay whose network is full.
func (c *Core) SetRationed(rationed bool) { c.rationed = rationed }

// spaced returns the interval for a packet that is only a precaution. A rationed one is just under the silence at which a client checks its paths.
func (c *Core) spaced(usual time.Duration) time.Duration {
	if c.rationed {
		return 220 * ms
	}
	return usual
}

// SetSendMargin says how long before its expiry the sender now drops a resend, so that the last copies are planned earlier.
func (c *Core) SetSendMargin(margin time.Duration) { c.sendMargin = margin }

// SendMargin is the last that was set.
func (c *Core) SendMargin() time.Duration { return c.sendMargin }

// SetThrifty stops insurance, for a relay that is short of CPU. Packets that are known to be lost are still resent.
func (c *Core) SetThrifty(thrifty bool) { c.thrifty = thrifty }

// drowning reports a relay that is short of CPU, and whose socket has just overflowed.
func (c *Core) drowning(now time.Duration) bool { return c.thrifty && now-c.overflowedAt < unit.Upkeep }

// HistoryBytes is the memory that holds the rooms' recent packets.
func (c *Core) HistoryBytes() int { return c.pages.BytesInUse() }

func (c *Core) count(what Counter) { c.Counters[what]++ }

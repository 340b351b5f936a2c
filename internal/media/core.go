// Package media is the relay's pure core: packets and the time go in, packets
// come out. It has no socket, clock, lock or goroutine, so the same code runs in
// a shard and in the simulator. Times are durations since any fixed origin that
// lies a minute or more in the past: zero stands for "never, or long ago".
//
// A packet enters through its publisher's uplink, which asks again for what is
// missing, and is kept once, in its stream. Each subscriber's downlink has a
// subscription to the stream, which records what became of every packet. The
// downlink sends under two limits: the pacer, at the estimator's rate, for
// everything, and the bucket for every copy of a packet after the first.
package media

import (
	"math/rand/v2"
	"time"

	"github.com/brightbay/brightrelay/internal/wire"
)

// TickInterval is how often a Room needs Tick.
const TickInterval = 5 * time.Millisecond

const (
	ms    = time.Millisecond
	never = time.Duration(1<<63 - 1)

	// maxReported is the most numbers that one feedback packet may cover: over a
	// second of a full class.
	maxReported = 2048
)

// Defence is a mechanism that a simulator test can take out, to show the failure
// that it prevents.
type Defence uint8

const (
	// OutageCare holds video through a silence, and catches up gently after it.
	OutageCare Defence = 1 << iota
	// SocketStamps gives the estimator the time that a packet left, not the time
	// that it was queued.
	SocketStamps
)

// Core holds what the rooms of one thread share.
type Core struct {
	Counters [NumCounters]uint64
	// Without is for tests. Nothing in a running relay sets it.
	Without Defence

	random       *rand.Rand
	pages        pagePool
	overflowedAt time.Duration
	dayLead      time.Duration // of the time of day over the core's clock

	// Scratch space, valid within one call.
	header   []byte
	payload  []byte
	rtcp     []byte
	seqs     []uint16
	repairs  []repair
	arrivals [maxReported]wire.Arrival
}

// NewCore returns a Core whose random choices follow from the seed.
func NewCore(seed uint64) *Core {
	const scratchSize = 2 * wire.MaxPacket
	return &Core{
		random:  rand.New(rand.NewPCG(seed, 0)), //nolint:gosec // It spreads timers, and must follow the seed.
		header:  make([]byte, 0, scratchSize),
		payload: make([]byte, 0, scratchSize),
		rtcp:    make([]byte, 0, scratchSize),
		seqs:    make([]uint16, 0, maxNACKed),
		repairs: make([]repair, 0, maxReported),
	}
}

// Overflowed says that packets which had reached the kernel by the given time
// were dropped unseen. Their age has begun, though only a later packet shows them missing.
func (c *Core) Overflowed(until time.Duration) { c.overflowedAt = max(c.overflowedAt, until) }

// SetTimeOfDay gives the time of day at now. Relays whose viewers share a link act
// together by it, so it should be right to a tenth of a second. No promise depends on it.
func (c *Core) SetTimeOfDay(now time.Duration, day time.Time) {
	c.dayLead = time.Duration(day.UnixNano()) - now
}

// HistoryBytes is the memory that holds the rooms' recent packets.
func (c *Core) HistoryBytes() int { return c.pages.inUse * pageSize }

func (c *Core) count(what Counter) { c.Counters[what]++ }

// upTo returns a random time below limit.
func (c *Core) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

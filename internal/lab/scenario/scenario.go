// Package scenario reads scenario files: who calls, over which links, and what
// goes wrong when. docs/scenarios.md describes the format.
package scenario

import (
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/report"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/wire"
)

// Scenario is a checked file with its defaults filled in.
type Scenario struct {
	Name             string
	Seed             uint64
	Duration, Warmup time.Duration
	Relays           int
	Links            map[string]Link // the built-in ones too
	Shared           map[string]Link // only Down, Up and Queue are set
	Rooms            []Rooms
	Events           []Event // in order of time
	Expect           []report.Expectation
}

// Rooms is one entry of `rooms`: Count lessons that are alike.
type Rooms struct {
	Name  string
	Count int
	// Late rooms join Start into the measured time; the others before the warm-up.
	Late     bool
	Start    time.Duration
	JoinOver time.Duration
	Stay     time.Duration // zero: to the end
	Budget   BudgetChange  // the file's, then these rooms' own
	Media    Media
	Seats    []Seat // one for each person in a room; the first is the tutor's
}

// Seat is how one person in each of some rooms connects and behaves.
type Seat struct {
	Link      string
	Via       string // a shared link, or empty
	Behaviour Behaviour
	// What the person joins with turned off.
	CameraOff, MicrophoneOff bool
}

// Behaviour is how a subscriber asks for repair.
type Behaviour string

// The behaviours.
const (
	Normal       Behaviour = "normal"
	Slow         Behaviour = "slow"
	Greedy       Behaviour = "greedy"
	Mute         Behaviour = "mute"
	KeyframeSpam Behaviour = "keyframe_spam"
	Liar         Behaviour = "liar" // complains about a healthy owner; only bench has anyone to complain to
)

// Media is what each person publishes.
type Media struct {
	VideoBps, AudioBps int // RTP payload
	FPS                int
	AudioPackets       int // a second
	FrameSpread        float64
	KeyframeFactor     float64
	Adapts             bool
	FirstSeq           int // or RandomSeq
}

// RandomSeq is the FirstSeq of streams that start at a random number.
const RandomSeq = -1

// DefaultMedia is what is published unless a file says otherwise.
var DefaultMedia = Media{
	VideoBps: 1_500_000, AudioBps: 64_000, FPS: 30, AudioPackets: 50, FrameSpread: 0.3, KeyframeFactor: 5, FirstSeq: RandomSeq,
}

const (
	// MaxPacket is the largest RTP packet that a stand-in publishes.
	MaxPacket = 1200

	// rtpHeader has an extension block with one element of the publisher's.
	rtpHeader = 12 + 4 + 4
	// packetOverhead adds the relay's own element, SRTP, UDP and IP.
	packetOverhead = rtpHeader + 4 + wire.TagSize + wire.IPOverhead
)

// WireBps is one publisher's nominal rate on a link, every header included.
func (m Media) WireBps() float64 { return m.wireBpsOf(Seat{}) }

// wireBpsOf leaves out what a person joins with turned off.
func (m Media) wireBpsOf(seat Seat) (bps float64) {
	if !seat.CameraOff {
		frameBytes := float64(m.VideoBps) / 8 / float64(m.FPS)
		packets := float64(m.FPS) * math.Ceil(frameBytes/(MaxPacket-rtpHeader))
		bps += float64(m.VideoBps) + packets*packetOverhead*8
	}
	if !seat.MicrophoneOff {
		bps += float64(m.AudioBps + m.AudioPackets*packetOverhead*8)
	}
	return bps
}

// BudgetChange has the keys of a budget that a file names. The others are nil.
type BudgetChange struct {
	Ratio      *float64
	BurstBytes *int
	MaxAge     *time.Duration
}

// Apply returns b with the named keys changed.
func (c BudgetChange) Apply(b media.Budget) media.Budget {
	if c.Ratio != nil {
		b.Ratio = *c.Ratio
	}
	if c.BurstBytes != nil {
		b.BurstBytes = *c.BurstBytes
	}
	if c.MaxAge != nil {
		b.MaxAge = *c.MaxAge
	}
	return b
}

// Link is an access link or a shared one, in both directions.
type Link struct {
	Loss                 float64
	Burst, Delay, Jitter time.Duration
	Reorder, Duplicate   float64
	Down, Up             Rate
	Queue                time.Duration
	LossyPublish         bool
	Stall                Stall
}

// Stall is a link's habit of holding every packet For a time, once in Every. The zero Stall never does.
type Stall struct{ Every, For time.Duration }

// Rate is a number of bits a second, or a multiple of some media. The zero Rate is unlimited.
type Rate struct{ Bps, Multiple float64 }

// Of gives the rate in bits a second, where the media comes to mediaBps.
func (r Rate) Of(mediaBps float64) float64 { return r.Bps + r.Multiple*mediaBps }

const defaultQueue = 100 * time.Millisecond

// BuiltinLinks returns the links that every file may use.
func BuiltinLinks() map[string]Link {
	const ms = time.Millisecond
	access := func(loss float64, burst, delay, jitter time.Duration) Link {
		return Link{
			Loss: loss, Burst: burst, Delay: delay, Jitter: jitter,
			Down: Rate{Multiple: 2}, Up: Rate{Bps: 4e6}, Queue: defaultQueue, LossyPublish: true,
		}
	}
	return map[string]Link{
		"clean":    access(0, 0, 10*ms, 0),
		"wifi2":    access(0.02, 15*ms, 15*ms, 3*ms),
		"wifi8":    access(0.08, 25*ms, 20*ms, 5*ms),
		"mobile15": access(0.15, 40*ms, 35*ms, 10*ms),
	}
}

package endpoint

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/client/paths"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// A pause's first packet is repeated this long after it, since no other would bring its copy, or those of the last words.
const leastPauseRepeat, mostPauseRepeat = 60 * time.Millisecond, 140 * time.Millisecond

// copier wraps one sound's frames as redundant audio (RFC 2198).
type copier struct {
	red      bool
	sound    paths.Sound
	recent   [32]pastFrame // a ring, which spans the longest distance in frames of 10 ms
	count    int
	pausedAt uint32
	payload  []byte
}

type pastFrame struct {
	timestamp uint32
	data      []byte
}

// SetCopies says whether sound is sent as RED, and with which copies.
func (e *Endpoint) SetCopies(red bool, sound paths.Sound) {
	for _, o := range e.published {
		if o.copier != nil {
			o.copier.red, o.copier.sound = red, sound
		}
	}
}

func opusTicks(d time.Duration) uint32 { return wire.Ticks(d, codec.Opus.ClockRate) }

// repeatsPause reports whether an empty frame in a pause is worth a packet.
func (c *copier) repeatsPause(timestamp uint32) bool {
	distances, paused := c.sound.Distances(), timestamp-c.pausedAt
	return c.red && slices.ContainsFunc(distances, func(d time.Duration) bool {
		return leastPauseRepeat <= d && d <= mostPauseRepeat && (paused == opusTicks(d) || len(distances) == 1 && paused == opusTicks(2*d))
	})
}

// wrap returns the payload for a frame, which is valid until the next call.
func (c *copier) wrap(timestamp uint32, frame []byte) []byte {
	var room [8]codec.Block
	copies := room[:0]
	for _, distance := range c.sound.Distances() {
		if block, found := c.frameAt(timestamp, opusTicks(distance)); found && (len(copies) == 0 || copies[0].Age != block.Age) {
			copies = slices.Insert(copies, 0, block)
		}
	}
	// An encoder that does not follow the sound's rate gets fewer copies, in about the same bytes. The middle ones are worth most.
	const slack = 1.5
	allowed := int(slack * float64(len(c.sound.Distances())*c.sound.OpusBps()/8) * float64(codec.OpusSamples(frame)) / float64(codec.Opus.ClockRate))
	for len(copies) > 0 && codec.REDOverhead(copies) > min(allowed, MaxPayload-len(frame)) {
		drop := len(copies) % 2 * (len(copies) - 1)
		copies = slices.Delete(copies, drop, drop+1)
	}
	c.payload = codec.AppendRED(c.payload[:0], copies, frame)
	past := &c.recent[c.count%len(c.recent)]
	past.timestamp, past.data = timestamp, append(past.data[:0], frame...)
	c.count++
	return c.payload
}

// frameAt finds the frame that covers a time so many ticks before another.
func (c *copier) frameAt(timestamp, distance uint32) (codec.Block, bool) {
	for n := c.count - 1; n >= max(0, c.count-len(c.recent)); n-- {
		past := &c.recent[n%len(c.recent)]
		if age := timestamp - past.timestamp; age >= distance {
			block := codec.Block{Age: age, Data: past.data}
			return block, int64(age-distance) < codec.OpusSamples(past.data) && block.Fits()
		}
	}
	return codec.Block{}, false
}

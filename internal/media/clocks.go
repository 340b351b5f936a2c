package media

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
)

// offsetNoise is how far the offset moves, in ticks, because browsers round times to milliseconds.
const offsetNoise = 3 * 90

// clockReading is one instant on a publisher's own clock and on a stream's, from a sender report or a frame's capture time.
type clockReading struct {
	ntp       uint64
	timestamp uint32
}

type toldOffset struct {
	ticks uint32
	told  bool
}

// tellSmallOffset says how the clocks of the camera's encodings differ, once both have been read, and whenever that changes.
// Each starts at random. Arrivals would be no guide, since either may wait in the encoder or the uplink. See journal/frame-order.md.
func (u *uplink) tellSmallOffset() {
	var clocks [2]clockReading
	var rate int64
	for _, s := range u.videos {
		if s.id == track.Camera {
			clocks[s.rank()], rate = s.clock, s.codec.ClockRate
		}
	}
	large, small := clocks[0], clocks[1]
	if large.ntp == 0 || small.ntp == 0 {
		return
	}
	apart := time.Duration(float64(int64(small.ntp-large.ntp)) / float64(wire.NTP(time.Second)) * float64(time.Second))
	offset := small.timestamp - large.timestamp - wire.Ticks(apart, rate)
	if moved := int64(int32(offset - u.offset.ticks)); !u.offset.told || max(moved, -moved) > offsetNoise {
		u.offset = toldOffset{offset, true}
		u.peer.config.Output.SmallOffsetChanged(offset)
	}
}

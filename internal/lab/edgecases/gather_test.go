package edgecases

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/codec"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/wire"
)

// class is a script whose viewer has watched so many publishers for so many ticks.
type class struct {
	*script
	others []*seat
	seq    uint16 // the next of every publisher
}

func newClass(t *testing.T, publishers, ticks int) *class {
	c := &class{script: newScript(t)}
	for i := 1; i < publishers; i++ {
		other := c.join(uint32(20 + 10*i))
		c.viewer.receive(other)
		c.viewer.watch(other)
		c.others = append(c.others, other)
	}
	for range ticks {
		for _, from := range append(c.others, c.publisher) {
			c.send(from, true)
		}
		c.seq++
		c.wait(media.TickInterval)
	}
	return c
}

func (c *class) send(from *seat, endsFrame bool) {
	packet := append(c.frame(c.seq, c.seq == 0, 0), make([]byte, 500)...)
	wire.Readdress(packet, codec.VP8.PayloadType, c.seq, from.video.SSRC)
	if !endsFrame {
		packet[1] = codec.VP8.PayloadType
	}
	from.peer.ReceiveRTP(c.now, packet)
}

// forwardedAfter publishes one packet a tick, and says how long each waited at the relay.
func (c *class) forwardedAfter(endsFrame ...bool) []time.Duration {
	first, waits := c.seq, make([]time.Duration, len(endsFrame))
	for tick := range 10 {
		if tick < len(endsFrame) {
			c.send(c.publisher, endsFrame[tick])
			c.seq++
		}
		c.wait(media.TickInterval)
		for i := range min(tick+1, len(waits)) {
			if len(c.viewer.copies[first+uint16(i)]) == 0 {
				waits[i] += media.TickInterval
			}
		}
	}
	return waits
}

func TestFrameLeavesTogetherOnlyWhereTheLinkCanTakeIt(t *testing.T) {
	for name, test := range map[string]struct {
		publishers, ticks int
		endsFrame         []bool
		waits             []time.Duration
	}{
		"in a class":              {7, 600, []bool{false, false, true}, []time.Duration{10 * ms, 5 * ms, 0}},
		"in a pair":               {1, 600, []bool{false, false, true}, []time.Duration{0, 0, 0}},
		"until its loss is known": {7, 20, []bool{false, false, true}, []time.Duration{0, 0, 0}},
		"when its end is absent":  {7, 600, []bool{false}, []time.Duration{10 * ms}},
	} {
		if waits := newClass(t, test.publishers, test.ticks).forwardedAfter(test.endsFrame...); !slices.Equal(waits, test.waits) {
			t.Errorf("%s: waited %v, want %v", name, waits, test.waits)
		}
	}
}

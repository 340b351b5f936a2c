package client

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// pollChannel sends what is due, and returns when more will be.
func (c *connection) pollChannel(now time.Duration) (next time.Duration) {
	if c.channel == nil || c.closed {
		return unit.Never
	}
	for _, lane := range []channel.Lane{channel.Control, channel.Messages} {
		for c.channel.Due(lane) <= now {
			buffer := scratch.Get().(*datagramBuffer)
			if datagram := c.channel.Poll(now, lane, buffer[:0]); len(datagram) > 0 {
				c.send(datagram)
			}
			scratch.Put(buffer)
		}
	}
	return min(c.channel.Due(channel.Control), c.channel.Due(channel.Messages))
}

// receiveValue ignores what it cannot read, as from a newer relay. It must not keep the value.
func (c *connection) receiveValue(channel.Lane, []byte) {}

package client

import (
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// pollChannel sends what is due, and returns when more will be.
func (c *connection) pollChannel(now time.Duration) (next time.Duration) {
	if c.channel == nil || c.closed {
		return unit.Never
	}
	for _, lane := range []channel.Lane{channel.Control, channel.Messages} {
		for c.channel.Due(lane) <= now && (lane == channel.Control || c.client.messages.maySend(now)) {
			buffer := scratch.Get().(*datagramBuffer)
			if datagram := c.channel.Poll(now, lane, buffer[:0]); len(datagram) > 0 {
				c.client.messages.allowance.Charge(float64(len(datagram) + wire.IPOverhead))
				c.send(datagram)
			}
			scratch.Put(buffer)
		}
	}
	return min(c.channel.Due(channel.Control), max(c.channel.Due(channel.Messages), now+media.TickInterval))
}

// receiveValue ignores what it cannot read, as from a newer relay. It must not keep the value.
func (c *connection) receiveValue(lane channel.Lane, value []byte) {
	if lane == channel.Messages {
		c.client.receiveMessageValue(channelUplink{c.channel}, value)
	}
}

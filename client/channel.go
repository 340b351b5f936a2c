package client

import (
	"time"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// pollMessagesEvery is the least wait, since messages that their pace holds back are always due.
const pollMessagesEvery = 5 * time.Millisecond

// answerByChannelWithin is how long a dial whose WebSocket has failed waits for the channel to answer.
const answerByChannelWithin = 400 * time.Millisecond

// bondSockets offers each socket the channel of its relay's connection, once.
func (c *Client) bondSockets() {
	for _, s := range c.sockets {
		if s.via != nil && !s.via.closed { // a prepared connection may have gone unused
			continue
		}
		relay := s.relay
		if relay == "" {
			relay = c.machine.RelayAt(s.url)
		}
		if media := c.connectionWith(relay); media != nil && media.channel != nil && (s.relay != "" || s.join.Connection == media.id) {
			s.useChannel(media)
		}
	}
}

func (s *socket) useChannel(media *connection) {
	if s.via, media.socket = media, s; s.relay != "" {
		s.dropTicket()
	}
	media.sendValue(s.bond.Opening(s.join.Opening()))
}

func (c *Client) receiveByWebSocket(s *socket, m protocol.Message) {
	if s.keptUpAt = c.now; m.Numbered() {
		s.byWebSocket++
	}
	if !m.Numbered() || s.bond.Take(s.byWebSocket) {
		c.receive(s, m)
	}
}

// loseWebSocket ends a socket with its WebSocket. If that never opened, the channel may carry the socket for a while.
func (c *Client) loseWebSocket(s *socket, err error) {
	if !c.holds(s) {
		return
	}
	c.noteFailure(s.url, err)
	if s.webSocketFailed = true; s.via == nil || s.out.Load() != nil {
		c.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
	}
}

// settleSockets ends those whose WebSocket has failed, or has long brought nothing of what the channel has.
func (c *Client) settleSockets() {
	for _, s := range c.sockets {
		age := c.now - s.dialledAt
		if age >= protocol.BondWithin && (s.bond.HasWebSocket() || s.bond.HasChannel()) {
			s.bond.Forget()
		}
		if s.byWebSocket >= s.bond.Received() {
			s.keptUpAt = c.now
		}
		if c.now-s.keptUpAt >= protocol.BondWithin || s.webSocketFailed && age >= answerByChannelWithin && !s.bond.HasChannel() {
			c.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
		}
	}
}

// sendValue drops what the channel has no room for. The relay sees the gap.
func (c *connection) sendValue(value []byte) { _ = c.channel.Send(channel.Control, value) }

// pollChannel sends what is due, and returns when more will be.
func (c *connection) pollChannel(now time.Duration) (next time.Duration) {
	if c.channel == nil || c.closed {
		return unit.Never
	}
	for _, lane := range []channel.Lane{channel.Control, channel.Messages} {
		for c.channel.Due(lane) <= now && (lane == channel.Control || c.client.messages.maySend(now)) {
			buffer := scratch.Get().(*datagramBuffer)
			if datagram := c.channel.Poll(now, lane, buffer[:0]); len(datagram) > 0 {
				c.client.messages.sent(now, c.channel, lane, datagram)
				c.send(datagram)
			}
			scratch.Put(buffer)
		}
	}
	return min(c.channel.Due(channel.Control), max(c.channel.Due(channel.Messages), now+pollMessagesEvery))
}

// receiveValue ignores what it cannot read, as from a newer relay. It must not keep the value.
func (c *connection) receiveValue(lane channel.Lane, value []byte) {
	if lane == channel.Messages {
		c.client.receiveMessageValue(channelUplink{c.channel}, value)
	}
	if lane != channel.Control || c.closed {
		return
	}
	switch e, err := protocol.ParseEnvelope(value); {
	case err != nil:
	case e.Kind == protocol.KindLines:
		c.applyLines(e)
	case c.socket != nil && e.Socket == c.socket.bond.Socket && c.client.holds(c.socket):
		c.receiveForSocket(e)
	}
}

func (c *connection) receiveForSocket(e protocol.Envelope) {
	switch s := c.socket; {
	case s.bond.Ends(e):
		c.client.step(failover.Event{Kind: failover.Disconnected, URL: s.url})
	case e.Kind == protocol.KindOpen:
		s.bond.AddChannel(c.sendValue, e.Number)
	case e.Kind == protocol.KindPing:
		c.sendValue(e.Marshal())
	case e.Kind == protocol.KindMessage:
		if m, err := protocol.Decode(e.Body); err == nil && s.bond.Take(e.Number) {
			c.client.receive(s, m)
		}
	}
}

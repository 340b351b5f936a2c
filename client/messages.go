package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/message"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media/meter"
	"github.com/brightbay/brightrelay/internal/media/unit"
)

// Message is text or bytes that one member sends to others.
type Message struct {
	// From is the sender's ID, which the relay vouches for. Send ignores it.
	From string
	// To lists up to 14 recipients, and nil is the whole room. It is nil in a received message.
	To []string
	// Topic is the application's own, of at most 128 bytes.
	Topic string
	// Data has at most 32 KiB.
	Data []byte
	// Text says that Data is UTF-8. A page gets it as a string, and otherwise as bytes.
	Text bool
}

// MessageError says that a message is not known to have reached all its recipients. Its Code is "undelivered",
// with the Members who may have missed it, or "forbidden", "invalid", "too_large", "backlog", "timeout" or "ended".
type MessageError = message.Error

// Delivery is a message on its way.
type Delivery struct {
	client  *Client
	settled chan struct{}
	err     error
}

// Send queues a copy of a message, and does not wait. Those who stay in the lesson get it once, and in the order of the calls.
func (c *Client) Send(m Message) *Delivery {
	d := &Delivery{client: c, settled: make(chan struct{})}
	to, content := slices.Clone(m.To), message.Content{Topic: m.Topic, Data: bytes.Clone(m.Data), Text: m.Text}
	// The next Poll may have read its clock before this call. Dated by that, the message would skip someone who has just come.
	c.mail.Post(func() {
		c.mail.Post(func() { c.messages.Send(c.now, to, content, d.settle) })
	})
	return d
}

func (d *Delivery) settle(err *message.Error) {
	if err != nil {
		d.err = err
	}
	close(d.settled)
}

// Wait returns nil once all recipients have the message, or else a *MessageError within 30 s. The end of ctx
// ends only the wait. A callback must not call it.
func (d *Delivery) Wait(ctx context.Context) error {
	var err error = &MessageError{Code: message.CodeEnded}
	select {
	case <-d.settled:
	case <-d.client.done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	select {
	case <-d.settled:
		return d.err
	default:
		return err
	}
}

// web/sdk/messages/pace.js has the same limits.
const (
	// Messages take one part in messageShare of the uplink, so that they build no queue in front of the audio.
	messageShare                      = 4
	leastMessageRate, mostMessageRate = 64 * unit.Kbps, 1000 * unit.Kbps
	messageBurst                      = 1500
	// laneBacklog bounds how long a receipt waits behind the client's own messages.
	laneBacklog = 16 << 10
)

// messenger is a client's part in the lesson's messages.
type messenger struct {
	message.Endpoint
	uplinkBps   int // as the relay has last estimated it
	allowance   meter.Allowance
	gatherUntil time.Duration
	socket      *socket // on which a relay has sent a value, since the connection has no control channel
}

func newMessenger(onMessage func(Message)) *messenger {
	return &messenger{uplinkBps: int(mostMessageRate), Endpoint: message.Endpoint{OnMessage: func(from string, content message.Content) {
		if onMessage != nil {
			onMessage(Message{From: from, Topic: content.Topic, Data: bytes.Clone(content.Data), Text: content.Text})
		}
	}}}
}

// maySend reports whether the pace allows more. The caller charges the allowance.
func (m *messenger) maySend(now time.Duration) bool {
	rate := min(max(unit.Rate(m.uplinkBps)/messageShare, leastMessageRate), mostMessageRate)
	m.allowance.Refill(now, rate.BytesIn(time.Second), messageBurst)
	return m.allowance.Open() && now >= m.gatherUntil
}

func (m *messenger) sent(now time.Duration, on *channel.Channel, lane channel.Lane, datagram []byte) {
	if lane == channel.Messages {
		m.allowance.Charge(float64(len(datagram) + wire.IPOverhead))
		m.gatherUntil = now + on.GatherFor(now)
	}
}

func (c *Client) receiveMessageValue(from message.Uplink, value []byte) {
	c.messages.Receive(c.now, from, c.machine.Seen().Epoch, value)
}

func (c *Client) flushMessages() {
	var owner message.Uplink
	switch s := c.messages.socket; {
	case s != nil && s == c.ownerSocket():
		owner = socketUplink{c, s}
	case c.live != nil && c.live.channel != nil:
		owner = channelUplink{c.live.channel}
	}
	c.messages.Began = c.began
	c.messages.Flush(c.now, owner)
}

type channelUplink struct{ channel *channel.Channel }

func (u channelUplink) Send(value []byte) bool {
	return u.channel.Backlog(channel.Messages) < laneBacklog && u.channel.Send(channel.Messages, value) == nil
}

type socketUplink struct {
	client *Client
	socket *socket
}

func (u socketUplink) Send(value []byte) bool {
	const overhead = 100 // of JSON, the WebSocket, TLS and TCP
	if !u.client.messages.maySend(u.client.now) {
		return false
	}
	u.client.messages.allowance.Charge(float64(len(value)*4/3 + overhead))
	u.socket.send(protocol.Message{Type: protocol.TypeValue, Value: value})
	return true
}

package signal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/quality"
)

const (
	// A complaining client sends 40 messages a second, and after an outage TCP
	// delivers many seconds of them at once.
	messagesPerSecond = 100
	messageBurst      = 1000
	// Answers are the only large messages. The relay asks for each, so they have an allowance of their own, and wait for it.
	bytesPerSecond = 128 << 10
	byteBurst      = 2 << 20
	// leastAnswerBytes holds a client to eight answers a second. One that leaves a standby out brings the next offer at once.
	leastAnswerBytes = bytesPerSecond / 8
	// leastValueBytes holds lessons' messages, which wait for the same allowance, to 1,024 values a second.
	leastValueBytes = 128
	// lastMessagesWithin is how long an ended session is still read, for its "leave".
	lastMessagesWithin = 2 * time.Second
	// waitingMessagesWithin is enough to read what has arrived already.
	waitingMessagesWithin = 250 * time.Millisecond
	// lastMessageBytes is all that a refused client may send at once, since a short message can inflate to the full limit.
	lastMessageBytes = 256
)

// Carrier takes messages to one client and back, whole and in order. It is safe for concurrent use.
type Carrier interface {
	// Send queues a message, and never waits.
	Send(protocol.Message)
	// Read waits for the client's next message. After an error the carrier has released all that it held.
	Read() ([]byte, error)
	// SetReadLimit makes Read fail at a longer message.
	SetReadLimit(bytes int64)
	// Ping returns nil once the client has shown that it is there. A Read is under way meanwhile, or soon will be.
	Ping(context.Context) error
	// Close takes no more messages, and ends the carrier once they have left and the delay has passed. It does not wait.
	Close(delay time.Duration)
}

// conn joins a Carrier to its lesson.Channel, and holds the client to the limits.
type conn struct {
	Carrier
	hub     *Hub
	channel lesson.Channel
	turn    atomic.Pointer[turn] // nil unless it has taken one
	resumed bool                 // its session was here already. The runner's lock guards it.
	queued  atomic.Bool
	reading sync.Once
	// present ends if the client goes before it has been answered.
	present context.Context
	gone    context.CancelFunc

	decided chan struct{}
	runner  *runner // once it is decided, unless it was refused
}

func newConn(h *Hub, carrier Carrier, join protocol.Join) *conn {
	c := &conn{Carrier: carrier, hub: h, decided: make(chan struct{})}
	c.present, c.gone = context.WithCancel(context.Background())
	c.channel = lesson.Channel{Join: join, Carrier: c}
	c.SetReadLimit(protocol.MaxMessageBytes)
	return c
}

func connOf(channel *lesson.Channel) *conn { return channel.Carrier.(*conn) }

// Send queues a message for the client.
func (c *conn) Send(m protocol.Message) {
	if rewrite := c.hub.config.Rewrite; rewrite != nil {
		var err error
		if m, err = rewrite(c.channel.Claims.Room, c.channel.Claims.Member, m); err != nil {
			c.hub.config.Log.Warn("an emulated link has failed", "error", err)
			c.Close(0)
			return
		}
	}
	c.Carrier.Send(m)
}

// decide takes the runner that has accepted the channel, or else the reason for its refusal.
func (c *conn) decide(r *runner, refusal *protocol.Error) {
	defer close(c.decided)
	if c.runner = r; r != nil {
		if turn := c.turn.Load(); turn != nil {
			turn.awaitClient()
		}
		return
	}
	// Anybody can be refused, and be slow to close. That must use up no place.
	c.endTurn()
	c.hub.connections.Add(-1)
	c.noteRefusal(refusal.Code)
	c.SetReadLimit(lastMessageBytes)
	// A client that will not dial again may still say "leave", since changes to its room may be waiting for a former owner on its account.
	switch {
	case !c.isKnown():
		c.hangUp(refusal, 0)
	case refusal.Final:
		c.hangUp(refusal, lastMessagesWithin)
	default: // it may have left while its dial waited for the store
		c.hangUp(refusal, waitingMessagesWithin)
	}
}

// tellQueued reports whether it has told the client to wait here.
func (c *conn) tellQueued() bool {
	if !c.hub.Directory.Holds(c.channel.Claims.Room, c.channel.Join) {
		return false
	}
	if !c.queued.Swap(true) {
		c.hub.count("dials_queued")
	}
	c.Send(protocol.Message{Type: protocol.TypeQueued})
	return true
}

// isKnown reports whether its token has shown who it is.
func (c *conn) isKnown() bool { return c.channel.Claims.Room != "" }

func (c *conn) noteRefusal(code protocol.Code) {
	if code == protocol.CodeUnavailable && c.present.Err() != nil {
		c.hub.count("gave_up_waiting")
		return
	}
	c.hub.count("refused_" + string(code))
	if claims := c.channel.Claims; code != protocol.CodeElsewhere && code != protocol.CodeReconnect { // those only redirect
		c.hub.config.Report(quality.Entry{
			Room: claims.Room, Person: quality.Person{ID: claims.Member}, Event: &quality.Event{Type: quality.Refused, Reason: string(code)},
		})
	}
}

func (c *conn) takeTurn(ctx context.Context) error {
	if c.turn.Load() != nil {
		return nil
	}
	turns := c.hub.turns
	if c.channel.Join.Seen.Welcomed() {
		turns = c.hub.resumeTurns
	}
	turn, ok := turns.take(ctx)
	if !ok {
		return line.ErrFull
	}
	c.turn.Store(&turn)
	return nil
}

func (c *conn) endTurn() {
	if turn := c.turn.Load(); turn != nil {
		turn.end()
	}
}

// hangUp closes the carrier: at once if there is no reason to give, or else after the delay.
func (c *conn) hangUp(reason *protocol.Error, delay time.Duration) {
	if reason == nil {
		c.Close(0)
		return
	}
	c.Send(protocol.Message{Type: protocol.TypeError, Error: reason})
	c.Close(delay)
}

func (c *conn) beginReading() { c.reading.Do(func() { go c.serve() }) }

// serve reads until the carrier ends. The first read begins before the decision, which may wait for a ping.
func (c *conn) serve() {
	data, err := c.Read()
	if err != nil || len(data) <= lastMessageBytes && isLeave(data) {
		c.gone()
	}
	if <-c.decided; c.runner == nil {
		c.awaitLeave(data, err)
		return
	}
	defer c.hub.connections.Add(-1)
	limits := limits{
		messages: rate.NewLimiter(messagesPerSecond, messageBurst),
		bytes:    rate.NewLimiter(bytesPerSecond, byteBurst),
		answers:  rate.NewLimiter(bytesPerSecond, byteBurst),
	}
	for ; err == nil; data, err = c.Read() {
		if _, bonded := c.Carrier.(*bond); !bonded { // a bond counts only what its WebSocket brings
			c.hub.signalled.mark()
		}
		// A short message can inflate to the full limit, and ending the session does not stop them.
		if attached := c.receive(data, limits); !attached {
			_ = limits.bytes.WaitN(context.Background(), len(data))
		}
	}
	attached := false
	if c.runner.step(func(l *lesson.Lesson) { attached = l.Attached(&c.channel) }); attached {
		c.hub.door.leave()
		c.runner.step(func(l *lesson.Lesson) { l.Closed(&c.channel) })
	}
}

type limits struct{ messages, bytes, answers *rate.Limiter }

func (c *conn) receive(data []byte, limits limits) (attached bool) {
	m, err := protocol.DecodeFromClient(data)
	var breach string
	switch {
	case m.Type == protocol.TypeValue:
		_ = limits.answers.WaitN(context.Background(), max(len(data), leastValueBytes))
	case !limits.messages.Allow() || m.Type != protocol.TypeAnswer && !limits.bytes.AllowN(time.Now(), len(data)):
		breach = "too many messages"
	case err != nil:
		breach = err.Error()
	case m.Type == protocol.TypeLeave:
		c.hub.door.leave()
	case m.Type == protocol.TypeAnswer:
		_ = limits.answers.WaitN(context.Background(), max(len(data), leastAnswerBytes))
	}
	c.runner.step(func(l *lesson.Lesson) {
		if breach != "" {
			l.Reject(&c.channel, protocol.NewError(protocol.CodeBadMessage, breach))
		} else {
			attached = l.Receive(&c.channel, m)
		}
	})
	return attached
}

// awaitLeave reads a refused client, from a first read's results on.
func (c *conn) awaitLeave(data []byte, err error) {
	for awaited := c.isKnown(); err == nil; data, err = c.Read() {
		if awaited && isLeave(data) {
			awaited = false
			c.hub.left(c.channel.Claims, c.channel.Client())
		}
	}
}

func isLeave(data []byte) bool {
	m, err := protocol.DecodeFromClient(data)
	return err == nil && m.Type == protocol.TypeLeave
}

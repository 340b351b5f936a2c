package signal

import (
	"encoding/json"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
)

// opensPerSecond is as often as a member may join. A dial beyond it is left to its WebSocket.
const opensPerSecond = 4

// controlChannel reads one session's channel. Its shard calls it from one goroutine, which it must not hold up.
type controlChannel struct {
	runner  *runner
	session *lesson.Session
	member  string
	send    func(value []byte)

	opens, applieds, bytes *rate.Limiter

	// A client has one socket with a relay, so a later one takes the channel over.
	socket uint32
	bond   *bond
}

func newControlChannel(r *runner, s *lesson.Session, member string, send func([]byte)) *controlChannel {
	return &controlChannel{
		runner: r, session: s, member: member, send: send,
		opens:    rate.NewLimiter(opensPerSecond, lesson.JoinBurst),
		applieds: rate.NewLimiter(messagesPerSecond, messagesPerSecond),
		bytes:    rate.NewLimiter(bytesPerSecond, byteBurst),
	}
}

// receive ignores the lanes that only a newer client knows.
func (c *controlChannel) receive(lane channel.Lane, value []byte) {
	if lane == channel.Messages {
		c.runner.step(func(l *lesson.Lesson) { l.ReceiveMessageValue(c.session, value) })
	} else if lane == channel.Control && !c.receiveEnvelope(value) {
		c.runner.hub.count("channel_values_dropped")
	}
}

func (c *controlChannel) receiveEnvelope(value []byte) (ok bool) {
	if c.bytes.Tokens() <= 0 { // a short value can inflate to the full limit
		return false
	}
	e, err := protocol.ParseEnvelope(value)
	if c.bytes.ReserveN(time.Now(), max(len(value), len(e.Body))); err != nil {
		return false
	}
	switch e.Kind {
	case protocol.KindOpen:
		return c.open(e)
	case protocol.KindHello:
		return c.hello(e)
	case protocol.KindApplied:
		return c.applied(e)
	case protocol.KindMessage, protocol.KindClose, protocol.KindPing:
		return e.Socket != c.socket || c.bond == nil || c.bond.takeFromChannel(e)
	default: // a newer client's
		return true
	}
}

func (c *controlChannel) applied(e protocol.Envelope) (ok bool) {
	var declined []uint32
	if !c.applieds.Allow() || len(e.Body) > 0 && json.Unmarshal(e.Body, &declined) != nil || len(declined) > protocol.MaxViews {
		return false
	}
	c.runner.step(func(l *lesson.Lesson) { l.Applied(c.session, int(e.Number), declined) })
	return true
}

func sendLines(a lesson.SendLines) {
	body, _ := json.Marshal(a.Lines) // a Line has nothing that JSON lacks
	a.Peer.(*peer).SendValue(channel.Control, protocol.Envelope{Kind: protocol.KindLines, Number: uint32(a.Version), Body: body}.Marshal())
}

// open joins the channel to a socket, and has its dial served if the WebSocket has not brought that yet.
// It refuses nobody: the WebSocket gets the reason.
func (c *controlChannel) open(e protocol.Envelope) (ok bool) {
	h := c.runner.hub
	if e.Socket <= c.socket || !c.opens.Allow() {
		return false
	}
	join, refusal := protocol.ParseOpening(e.Body)
	if refusal != nil || join.Socket != e.Socket {
		return false
	}
	if claims, err := h.config.Tokens.Verify(join.Token, h.config.Clock.Now()); err != nil || claims.Room != c.runner.room || claims.Member != c.member {
		return false
	}
	b, isNew := h.bondOf(join, e.Number == 0)
	if b == nil {
		return false
	}
	c.socket, c.bond = e.Socket, b
	if b.addChannel(c.send, e.Number); isNew {
		h.count("dials_by_channel")
		go h.serveBond(b.ctx, b, Dial{Join: join, Unusable: true, Open: func() (Carrier, error) { return b, nil }})
	}
	return true
}

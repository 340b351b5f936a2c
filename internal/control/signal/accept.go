package signal

import (
	"cmp"
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/token"
	"github.com/brightbay/brightrelay/internal/platform/stack"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Dial is a client's request for a channel, by any Carrier.
type Dial struct {
	Join protocol.Join
	// Refusal is nil unless the request alone is reason for one.
	Refusal *protocol.Error
	// Unusable says that the dial does not show that newcomers reach this relay: Open will fail, or it came on a control channel.
	Unusable bool
	// Passed says that another node has passed it on, so it does not show that either.
	Passed bool
	// Waited is how long its connection stood in line for this node's processors.
	Waited time.Duration
	// Verified, unless nil, is called if the dial will wait with a valid token.
	Verified func()
	// Open completes the carrier's handshake.
	Open func() (Carrier, error)
}

// Serve returns once a dial is accepted or refused, or its client has gone. The channel is then served in the background.
func (h *Hub) Serve(ctx context.Context, dial Dial) (accepted bool) {
	var known token.Claims
	if claims, err := h.config.Tokens.Verify(dial.Join.Token, h.config.Clock.Now()); err == nil {
		if leave, ok := h.door.enter(diallerOf(claims)); ok {
			defer leave()
			if known = claims; dial.Verified != nil {
				dial.Verified()
			}
		} else {
			dial.Refusal = cmp.Or(dial.Refusal, protocol.NewError(protocol.CodeUnavailable, "this member has too many joins under way"))
		}
	}
	if known.Room != "" && !dial.Unusable && !dial.Passed {
		h.noteDial(known.Room)
		defer h.noteDial(known.Room)
	}
	// One who will be refused waits before the carrier's handshake, and so costs next to nothing if it gives up.
	isRefused := known.Room == "" || dial.Refusal != nil
	if isRefused && h.door.refused.Wait(ctx) != nil {
		h.count("gave_up_waiting")
		return false
	}
	carrier, err := dial.Open()
	if err != nil {
		h.count("bad_handshakes")
		return false
	}
	h.count("dials")
	c := newConn(h, carrier, dial.Join)
	c.channel.Passed = dial.Passed
	if isRefused {
		return h.accept(c, dial.Refusal)
	}
	c.channel.Claims, c.present = known, line.Arrive(c.present, dial.Waited)
	c.beginReading() // to see if it goes
	_, stop := line.Hold(c.present, c.tellQueued)
	var passed bool
	done := func() {}
	if dial.Join.Seen.Welcomed() {
		passed = h.door.resuming.Wait(c.present) == nil
	} else {
		done, passed = h.door.pass(c.present, caller{
			room: known.Room, runsHere: h.find(known.Room) != nil,
			sentOn: func() bool { return h.Directory.SendsOn(known.Room) },
			runsElsewhere: func() bool {
				return h.Directory.Locate(c.present, known, room.ClientKey(known.Member, dial.Join.Client)).Owner.ID != ""
			},
		})
	}
	defer done()
	if stop(); !passed {
		return h.accept(c, errGaveUp)
	}
	return h.accept(c, nil)
}

var errGaveUp = protocol.NewError(protocol.CodeUnavailable, "the client has gone")

// serveWebSocket is Serve for a dial that the control channel may bring too.
func (h *Hub) serveWebSocket(ctx context.Context, dial Dial) (accepted bool) {
	if dial.Join.Socket == 0 || dial.Unusable {
		return h.Serve(ctx, dial)
	}
	claims, err := h.config.Tokens.Verify(dial.Join.Token, h.config.Clock.Now())
	if err != nil {
		return h.Serve(ctx, dial)
	}
	b, isNew := h.bondFor(dial.Join, claims)
	if b == nil {
		dial.Refusal = errDialsTooOften
		return h.Serve(ctx, dial)
	}
	if dial.Passed {
		b.passed.Store(true)
	} else if !isNew {
		h.noteDial(claims.Room)
	}
	open := dial.Open
	if !isNew {
		webSocket, err := open()
		return err == nil && b.addWebSocket(webSocket)
	}
	dial.Open = func() (Carrier, error) {
		webSocket, err := open()
		if err == nil {
			b.addWebSocket(webSocket)
		}
		return b, err
	}
	return h.serveBond(ctx, b, dial)
}

var errDialsTooOften = protocol.NewError(protocol.CodeUnavailable, "this member dials too often")

// bondFor is bondOf for a dial. It returns nil if that is new, and its member has made too many.
func (h *Hub) bondFor(join protocol.Join, claims token.Claims) (b *bond, isNew bool) {
	if b, _ = h.bondOf(join, false); b != nil {
		return b, false
	}
	return h.bondOf(join, h.newBonds.Allow(diallerOf(claims)))
}

// serveBond ends the bond if its dial is never opened.
func (h *Hub) serveBond(ctx context.Context, b *bond, dial Dial) (accepted bool) {
	open, opened := dial.Open, false
	dial.Open = func() (Carrier, error) {
		carrier, err := open()
		opened = err == nil
		return carrier, err
	}
	if accepted = h.Serve(ctx, dial); !opened {
		b.end()
	}
	return accepted
}

func (h *Hub) accept(c *conn, refusal *protocol.Error) (accepted bool) {
	if h.connections.Add(1) > int64(h.config.MaxConnections) {
		refusal = errTooManyConnections
	} else if refusal == nil {
		c.channel.Claims, refusal = h.config.verify(c.channel.Join.Token)
	}
	if refusal == nil && h.crowdsOut(&c.channel) {
		refusal = errTooManyConnections
	}
	if refusal != nil {
		c.decide(nil, refusal)
	} else {
		go h.admit(c) // net/http would swallow a panic, and the node would look well with a lesson half changed
	}
	c.beginReading()
	<-c.decided
	return c.runner != nil
}

// admit has the room's lesson accept or refuse a channel.
func (h *Hub) admit(c *conn) {
	stack.Grow()
	channel := &c.channel
	channel.Key, channel.Arrived = h.config.keyOf(channel.Join.Token), time.Now()
	if h.with(channel.Claims.Room, func(l *lesson.Lesson) { c.resumed = l.Resume(channel) }); c.resumed {
		return
	}
	// The lesson exists before the store is read, so no later record can miss it.
	h.open(channel.Claims.Room, func(l *lesson.Lesson) { l.Join(channel) })
}

package signal

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

const (
	// rememberBondFor outlasts any delay on a connection that still lives. Until then a late carrier cannot pass for a new dial.
	rememberBondFor = time.Minute
	// maxUnread is how many of the channel's messages may wait. The WebSocket brings those that find no room.
	maxUnread = 32
)

// bondKey is the same for both carriers of one dial.
type bondKey struct {
	token, client string
	socket        uint32
}

// bond is a Carrier made of a WebSocket and a control channel. Whichever brings the dial first has it served, and the other joins in.
type bond struct {
	hub *Hub
	ctx context.Context // ends with the bond
	end context.CancelFunc

	fromWebSocket chan protocol.Envelope
	fromChannel   chan protocol.Envelope
	readLimit     atomic.Int64
	hasWebSocket  chan struct{}
	passed        atomic.Bool // its WebSocket, by another node
	hadHello      atomic.Bool
	settling      sync.Once

	mu        sync.Mutex
	messages  protocol.Carriers
	webSocket Carrier
	toChannel func([]byte)
	closing   bool
	ticket    ticket
	pings     uint32
	awaited   map[uint32]func() // those on the channel, by number
}

// bondOf returns a dial's bond, and whether it is new. It makes none unless asked to.
func (h *Hub) bondOf(join protocol.Join, create bool) (b *bond, isNew bool) {
	key := bondKey{join.Token, join.Client, join.Socket}
	h.mu.Lock()
	defer h.mu.Unlock()
	b, known := h.bonds[key]
	if b != nil || !known && !create {
		return b, false
	}
	if b = newBond(h, join.Socket); known {
		b.settle()
		return b, false
	}
	h.bonds[key] = b
	context.AfterFunc(b.ctx, func() {
		b.finish()
		time.AfterFunc(protocol.BondWithin, func() { h.retireBond(key) })
	})
	return b, true
}

func newBond(h *Hub, socket uint32) *bond {
	b := &bond{
		hub: h, messages: protocol.Carriers{Socket: socket}, hasWebSocket: make(chan struct{}),
		fromWebSocket: make(chan protocol.Envelope), fromChannel: make(chan protocol.Envelope, maxUnread), awaited: map[uint32]func(){},
	}
	b.ctx, b.end = context.WithCancel(context.Background())
	b.ticket.complete = make(chan struct{})
	b.readLimit.Store(protocol.MaxMessageBytes)
	return b
}

// retireBond keeps only the key of an ended bond, which by now has no message for a late carrier.
func (h *Hub) retireBond(key bondKey) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.bonds[key] = nil
	time.AfterFunc(rememberBondFor, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.bonds, key)
	})
}

// settle stops waiting for more carriers, and ends a bond that has none.
func (b *bond) settle() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ticket.void()
	if b.messages.Forget(); b.webSocket == nil && b.toChannel == nil {
		b.end()
	}
}

func (b *bond) finish() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closing = true; b.toChannel != nil {
		b.toChannel(b.messages.Closing())
	}
	if b.webSocket != nil {
		b.webSocket.Close(0)
	}
}

// addWebSocket takes charge of one, and reports whether the bond had a use for it.
func (b *bond) addWebSocket(webSocket Carrier) (used bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// It gets the messages also after the end, whose reason is among them.
	if used = b.webSocket == nil && b.messages.AddWebSocket(webSocket.Send); used {
		b.webSocket = webSocket
		close(b.hasWebSocket)
	}
	if used = used && b.ctx.Err() == nil; used {
		webSocket.SetReadLimit(b.readLimit.Load())
	} else {
		webSocket.SetReadLimit(lastMessageBytes)
		webSocket.Close(0)
	}
	go b.readWebSocket(webSocket, used)
	return used
}

func (b *bond) readWebSocket(webSocket Carrier, used bool) {
	if used {
		defer b.end()
	}
	for number := uint32(1); ; number++ {
		data, err := webSocket.Read()
		if err != nil {
			return
		} else if !used {
			continue
		}
		if !b.passed.Load() {
			b.hub.signalled.mark()
		}
		select {
		case b.fromWebSocket <- protocol.Envelope{Kind: protocol.KindMessage, Number: number, Body: data}:
		case <-b.ctx.Done():
		}
	}
}

func (b *bond) addChannel(send func([]byte), clientHas uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.toChannel = send // in place of any prepared connection's, which the join has not used
	send(b.messages.Opening(nil))
	if b.messages.AddChannel(send, clientHas); b.ctx.Err() != nil {
		send(b.messages.Closing())
	}
}

// takeFromChannel never waits. A message that it drops ends a socket that has no WebSocket to bring it.
func (b *bond) takeFromChannel(e protocol.Envelope) (ok bool) {
	if e.Kind == protocol.KindPing {
		b.takePong(e.Number)
		return true
	}
	if b.ctx.Err() != nil {
		return true
	}
	if int64(len(e.Body)) <= b.readLimit.Load() {
		select {
		case b.fromChannel <- e:
			return true
		default:
		}
	}
	select {
	case <-b.hasWebSocket:
	default:
		b.end()
	}
	return false
}

func (b *bond) Send(m protocol.Message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.settling.Do(func() { time.AfterFunc(protocol.BondWithin, b.settle) }) // not from the dial on, which may wait for longer
	if !b.closing {
		b.messages.Send(m)
		b.ticket.note(m)
	}
}

func (b *bond) Read() ([]byte, error) {
	for {
		var e protocol.Envelope
		select {
		case e = <-b.fromWebSocket:
		case e = <-b.fromChannel:
		case <-b.ctx.Done():
			return nil, net.ErrClosed
		}
		if b.take(e) {
			return e.Body, nil
		}
	}
}

// take reports whether an envelope has the next message.
func (b *bond) take(e protocol.Envelope) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.messages.Ends(e) {
		b.end()
	}
	return e.Kind == protocol.KindMessage && b.messages.Take(e.Number)
}

func (b *bond) SetReadLimit(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readLimit.Store(bytes); b.webSocket != nil {
		b.webSocket.SetReadLimit(bytes)
	}
}

// Ping uses the WebSocket alone. Newcomers need one, so a room must still leave a relay whose proxy has died.
func (b *bond) Ping(ctx context.Context) error {
	select {
	case <-b.hasWebSocket:
		return b.webSocket.Ping(ctx)
	case <-ctx.Done():
		return ctx.Err()
	case <-b.ctx.Done():
		return net.ErrClosed
	}
}

// pingAny asks only whether the client is there, so any carrier may answer.
func (b *bond) pingAny(ctx context.Context) (answered bool) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	b.mu.Lock()
	b.pings++
	number := b.pings
	if b.awaited[number] = func() { stop(errPong) }; b.toChannel != nil {
		b.toChannel(protocol.Envelope{Kind: protocol.KindPing, Socket: b.messages.Socket, Number: number}.Marshal())
	}
	b.mu.Unlock()
	defer b.takePong(number)
	// A WebSocket is closed if a write's context ends, so its ping outlives this call.
	go func() {
		if b.Ping(context.Background()) == nil {
			stop(errPong)
		}
		stop(nil)
	}()
	<-ctx.Done()
	return errors.Is(context.Cause(ctx), errPong)
}

var errPong = errors.New("the ping was answered")

func (b *bond) takePong(number uint32) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if answer := b.awaited[number]; answer != nil {
		answer()
		delete(b.awaited, number)
	}
}

func (b *bond) Close(delay time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closing = true
	time.AfterFunc(delay, b.end)
}

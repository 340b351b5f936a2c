package protocol

import (
	"encoding/json"
	"slices"
	"time"
)

// A socket can have two carriers: its WebSocket, and the control channel of its connection. Each message goes on both, and the
// first copy counts. So none waits for TCP, and none is lost with UDP. web/sdk/connections/carriers.js is this file's twin.

// BondWithin is how long a socket's messages are kept for a carrier that has yet to join. A later WebSocket needs a new dial.
const BondWithin = 6 * time.Second

// Carriers is one end of a socket. It belongs to one goroutine at a time.
//
// The WebSocket carries every message, so its own count numbers them. The channel may skip some, and is then ignored until the WebSocket has filled the gap.
type Carriers struct {
	Socket uint32

	sent, received uint32
	kept           []Message // all that were sent, until Forget
	forgotten      bool
	webSocket      func(Message)
	channel        func(value []byte)
}

// Numbered is false for a message that the next of its type soon replaces. That is not worth two copies, so it takes the
// channel only if there is no WebSocket. A quiet lesson's channels then stay idle.
func (m *Message) Numbered() bool { return m.Type != TypeQuality }

// Send gives a message to each carrier.
func (b *Carriers) Send(m Message) {
	if !m.Numbered() {
		if b.webSocket != nil {
			b.webSocket(m)
		} else {
			b.sendOnChannel(0, m)
		}
		return
	}
	if b.sent++; !b.forgotten {
		b.keep(m)
	}
	b.sendOnChannel(b.sent, m)
	if b.webSocket != nil {
		b.webSocket(m)
	}
}

// keep blanks what the earlier messages show of the lesson, once their member may see it no more.
// A pong takes the place of each, since a WebSocket's messages are numbered by their count.
func (b *Carriers) keep(m Message) {
	if m.Type == TypeError || m.SendsToWait(b.kept) {
		for i, earlier := range b.kept {
			if earlier.Type != TypeRoute && earlier.Type != TypeWelcome {
				b.kept[i] = Message{Type: TypePong}
			}
		}
	}
	b.kept = append(b.kept, m)
}

// SendsToWait reports a roster for someone who waits, and whom one of the earlier messages has shown the lesson.
func (m *Message) SendsToWait(earlier []Message) bool {
	// One who waits is alone among their roster's people.
	waits := func(m Message) bool { return m.Type == TypeRoster && len(m.People) == 1 && m.People[0].Waiting }
	return waits(*m) && slices.ContainsFunc(earlier, func(m Message) bool { return m.Type == TypeRoster && len(m.People) > 0 && !waits(m) })
}

func (b *Carriers) sendOnChannel(number uint32, m Message) {
	if b.channel != nil {
		b.channel(Envelope{KindMessage, b.Socket, number, encode(m)}.Marshal())
	}
}

func encode(m Message) []byte {
	data, _ := json.Marshal(m) // a Message has nothing that JSON lacks
	return data
}

// AddWebSocket sends it all messages so far, and each later one. It fails after Forget.
func (b *Carriers) AddWebSocket(send func(Message)) (ok bool) {
	if b.forgotten {
		return false
	}
	for _, m := range b.kept {
		send(m)
	}
	if b.webSocket = send; b.channel != nil {
		b.Forget()
	}
	return true
}

// AddChannel sends it the kept messages after those that the peer has, and each later one.
func (b *Carriers) AddChannel(send func(value []byte), peerHas uint32) {
	b.channel = send
	for i, m := range b.kept {
		if number := uint32(i + 1); number > peerHas {
			b.sendOnChannel(number, m)
		}
	}
	if b.webSocket != nil {
		b.Forget()
	}
}

// HasWebSocket reports whether that has been added.
func (b *Carriers) HasWebSocket() bool { return b.webSocket != nil }

// HasChannel reports whether that has been added.
func (b *Carriers) HasChannel() bool { return b.channel != nil }

// Forget stops keeping messages.
func (b *Carriers) Forget() { b.kept, b.forgotten = nil, true }

// Take reports whether a message of that number is the next, and counts it if so. One with no number always is.
func (b *Carriers) Take(number uint32) bool {
	if number != b.received+1 {
		return number == 0
	}
	b.received++
	return true
}

// Ends reports whether an envelope ends the socket: it closes it, or it follows a gap that no WebSocket will fill.
func (b *Carriers) Ends(e Envelope) bool {
	if e.Kind == KindClose {
		return e.Number == b.received || b.webSocket == nil
	}
	return e.Kind == KindMessage && e.Number > b.received+1 && b.webSocket == nil
}

// Received counts the messages taken.
func (b *Carriers) Received() uint32 { return b.received }

// Opening is the value that asks for the peer's messages on the channel.
func (b *Carriers) Opening(body []byte) []byte {
	return Envelope{KindOpen, b.Socket, b.received, body}.Marshal()
}

// Closing is the value that ends the socket.
func (b *Carriers) Closing() []byte { return Envelope{KindClose, b.Socket, b.sent, nil}.Marshal() }

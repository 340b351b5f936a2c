package shard

import (
	"bytes"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/negotiate"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/codec"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

const patience = 20 * time.Second

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rig is an Engine and bare clients, which the test's goroutine drives.
type rig struct {
	*testing.T
	engine   *Engine
	inbox    *udp.Inbox
	outbox   *udp.Outbox
	clients  []*client
	offers   map[*Room]*negotiate.Room
	lastSSRC uint32
	channels bool // its clients ask for a control channel
}

func newRig(t *testing.T, shards int) *rig {
	engine := must(Start(Config{Shards: shards, Listen: loopback, Logger: slog.New(slog.DiscardHandler)}))
	t.Cleanup(engine.Close)
	return &rig{T: t, engine: engine, inbox: udp.NewInbox(), outbox: udp.NewOutbox(), offers: map[*Room]*negotiate.Room{}, lastSSRC: 100}
}

func (r *rig) room(standby bool) *Room {
	return r.engine.OpenRoom(RoomConfig{Budget: media.DefaultBudget, Standby: standby})
}

func (r *rig) socket() *udp.Conn {
	conn := must(udp.Listen(loopback, 0))
	r.Cleanup(func() { _ = conn.Close() })
	return conn
}

// until polls the clients until the condition holds.
func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := udp.Now() + patience; !done(); time.Sleep(2 * time.Millisecond) {
		if udp.Now() > deadline {
			r.Fatalf("gave up waiting for %s; counters %v", what, r.engine.Stats().Counters)
		}
		for _, c := range r.clients {
			c.poll()
		}
	}
}

func (r *rig) counted(c Counter) uint64 { return r.engine.Stats().Counters[c] }

// pair connects two clients that subscribe to each other.
func (r *rig) pair(room *Room) (a, b *client) {
	a, b = r.open(room, "a"), r.open(room, "b")
	for _, err := range []error{a.negotiate(), b.negotiate(a), a.negotiate(b)} {
		if err != nil {
			r.Fatal(err)
		}
	}
	a.connect()
	b.connect()
	return a, b
}

// hears sends audio until some of it comes through.
func (r *rig) hears(listener, speaker *client) {
	r.Helper()
	before := listener.audioReceived
	r.until("audio", func() bool {
		speaker.speak()
		return listener.audioReceived > before
	})
}

type client struct {
	rig       *rig
	session   *Session
	party     *negotiate.Party
	events    chan Event
	conn      *udp.Conn
	identity  *transport.Identity
	answer    transport.Answer
	offer     *transport.Offer
	handshake *transport.Handshake
	flights   chan []byte
	keys      chan transport.Keys
	sender    *srtp.Sender
	receiver  *srtp.Receiver

	channel      *channel.Channel
	values       [][]byte // that it has brought
	relayGot     chan []byte
	channelBytes int
	channelLoses int // so many of its next datagrams

	audioIndex    uint64
	audioReceived int
	replies       int
	probeReplies  [][]byte // for the test to send
	onRTP         func(wire.RTP, []byte)
	header, plain [udp.MaxDatagram]byte
}

func (r *rig) open(room *Room, id string) *client { return r.openAs(room, id, false) }

func (r *rig) openAs(room *Room, id string, prepared bool) *client {
	c := &client{
		rig: r, conn: r.socket(), identity: must(transport.NewIdentity()),
		events: make(chan Event, 100), flights: make(chan []byte, 1000), keys: make(chan transport.Keys, 1), relayGot: make(chan []byte, 100),
	}
	onValue := func(_ channel.Lane, value []byte) { c.relayGot <- value }
	c.session = must(room.OpenSession(SessionConfig{ID: id, Early: prepared, Prepared: prepared, OnValue: onValue, OnEvent: func(e Event) {
		if e.Kind != NeedsChanged { // It comes at any time, and these clients send everything.
			c.events <- e
		}
	}}))
	if r.offers[room] == nil {
		r.offers[room] = &negotiate.Room{}
	}
	c.party = r.offers[room].Join(negotiate.Config{Member: id, Features: protocol.Features{Channel: r.channels}, Transport: c.session.Transport()})
	r.lastSSRC += 3
	c.answer = transport.Answer{
		ICE: transport.NewCredentials(), Fingerprint: c.identity.Fingerprint,
		Sent: []track.Encoding{{SSRC: r.lastSSRC}, {SSRC: r.lastSSRC + 1, RTX: r.lastSSRC + 2}},
	}
	r.clients = append(r.clients, c)
	return c
}

func (c *client) negotiate(publishers ...*client) error {
	c.takeOffer(publishers...)
	return c.give(c.answer.Marshal(c.offer))
}

// give passes an answer on, as signalling does.
func (c *client) give(sdp string) error {
	first, err := c.party.Answer(sdp)
	if first != nil {
		published, offered := c.party.Tracks()
		err = c.session.Connect(first, published, offered)
	}
	c.session.SetViews(c.party.Views(nil))
	return err
}

func (c *client) takeOffer(publishers ...*client) {
	var members []string
	for _, p := range publishers {
		members = append(members, p.session.config.ID)
	}
	c.offer = must(transport.ParseOffer(c.party.Offer(members).SDP))
	c.session.SetViews(c.party.Views(nil))
}

func (c *client) check() []byte {
	return transport.NewCheck(c.answer.ICE, c.offer.ICE)
}

func (c *client) startHandshake() {
	c.handshake = transport.StartHandshake(transport.HandshakeConfig{
		Workers:  transport.NewWorkers(1),
		Identity: c.identity, Peer: c.offer.Fingerprint, Channel: c.offer.Channel,
		Send: func(datagram []byte) { c.flights <- datagram },
		Done: func(keys transport.Keys, _ error) { c.keys <- keys },
	})
	c.rig.Cleanup(c.handshake.Close)
}

// attempt runs ICE and DTLS, and returns the relay's verdict.
func (c *client) attempt() Event {
	c.startHandshake()
	c.rig.until("an event", func() bool {
		if c.replies == 0 {
			c.send(c.check())
		}
		return len(c.events) > 0
	})
	return <-c.events
}

func (c *client) connect() {
	if event := c.attempt(); event.Kind != Connected {
		c.rig.Fatal(event.Err)
	}
	c.awaitKeys()
}

func (c *client) awaitKeys() {
	c.rig.until("keys", func() bool { return len(c.keys) > 0 })
	keys := <-c.keys
	c.sender, c.receiver = srtp.NewSender(keys.Send), srtp.NewReceiver(keys.Receive)
	if keys.Traffic != nil {
		c.channel = channel.New(*keys.Traffic, false)
	}
	for _, slot := range c.offer.Slots {
		c.receiver.Expect(slot.SSRC)
		c.receiver.Expect(slot.RTX)
	}
}

func (c *client) send(datagram []byte) { c.sendFrom(c.conn, datagram) }

func (c *client) sendFrom(conn *udp.Conn, datagram []byte) {
	c.rig.outbox.Add(datagram, c.offer.Candidates[0], 0)
	conn.Send(c.rig.outbox)
}

var speech = []byte("some sound")

// seal builds a packet in the outbox's buffer.
func (c *client) seal(h wire.RTP, index uint64, payload []byte) []byte {
	h.Seq = uint16(index)
	header := wire.AppendAbsSendTime(wire.AppendRTPHeader(c.header[:0], h), udp.Now())
	return c.sender.SealRTP(c.rig.outbox.Buffer(), header, payload, index)
}

func (c *client) audio(payload []byte) []byte {
	c.audioIndex++
	h := wire.RTP{PayloadType: codec.Opus.PayloadType, SSRC: c.answer.Sent[0].SSRC, Timestamp: uint32(960 * c.audioIndex)}
	return c.seal(h, c.audioIndex, payload)
}

func (c *client) speak() { c.send(c.audio(speech)) }

func (c *client) poll() {
	c.pollChannel()
	for len(c.flights) > 0 {
		c.send(<-c.flights)
	}
	for _, p := range c.conn.Receive(c.rig.inbox) {
		switch transport.Classify(p.Data) {
		case transport.STUN:
			if reply := transport.AnswerProbe(p.Data, c.answer.ICE); reply != nil {
				c.probeReplies = append(c.probeReplies, reply)
			} else {
				c.replies++
			}
		case transport.DTLS:
			c.handshake.Receive(p.Data)
			c.receiveOnChannel(p.Data)
		case transport.RTP:
			c.receiveRTP(p.Data)
		default:
		}
	}
}

func (c *client) receiveRTP(sealed []byte) {
	if c.receiver == nil {
		return
	}
	packet, err := c.receiver.OpenRTP(c.plain[:], sealed)
	if packet == nil {
		c.rig.Fatal(err)
	}
	h, _ := wire.ParseRTP(packet)
	if h.PayloadType == codec.Opus.PayloadType {
		if c.audioReceived++; !bytes.Equal(packet[h.HeaderSize:], speech) {
			c.rig.Errorf("heard %q", packet[h.HeaderSize:])
		}
	}
	if c.onRTP != nil {
		c.onRTP(h, packet)
	}
}

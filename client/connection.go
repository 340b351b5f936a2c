package client

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/endpoint"
	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/srtp"
	"github.com/brightbay/brightrelay/internal/transport"
	"github.com/brightbay/brightrelay/internal/udp"
	"github.com/brightbay/brightrelay/internal/wire"
)

// maxHeld is about a second of a full room's media.
const maxHeld = 1500

// One certificate serves the whole process: a relay checks only its fingerprint.
var identity = sync.OnceValues(transport.NewIdentity)

// handshakeWorkers leaves processors for the media while many clients join at once.
var handshakeWorkers = transport.NewWorkers(runtime.GOMAXPROCS(0) / 2)

type datagramBuffer = [udp.MaxDatagram]byte

// scratch is shared, so that with many clients it stays in the processor's cache.
var scratch = sync.Pool{New: func() any { return new(datagramBuffer) }}

// connection is a session's ICE, DTLS and SRTP, and the RTP endpoint above them.
type connection struct {
	session  *session
	local    transport.Answer
	relayICE transport.Credentials

	flows                          []*Flow
	lastHeard, lastCheck, checkDue time.Duration

	handshake *transport.Handshake
	keys      transport.Keys
	sender    *srtp.Sender
	receiver  *srtp.Receiver
	early     []heldDatagram // that came before the keys

	streams []protocol.Stream
	// A standby's connection has none of the following until media arrives.
	endpoint *endpoint.Endpoint
	packet   Packet
	held     []Packet // that came before the word that this relay is the owner
}

type heldDatagram struct {
	arrival time.Duration
	data    []byte
}

// newConnection publishes under the relay's preset, if it gave one.
func newConnection(s *session, tracks wire.Tracks) *connection {
	c := &connection{session: s, lastHeard: s.client.now}
	c.local.ICE = transport.NewCredentials()
	if tracks == (wire.Tracks{}) {
		tracks = wire.RandomTracks() // the relay refuses the rare clash, and the client tries again
	}
	if s.client.config.Audio {
		c.local.Tracks.Audio = tracks.Audio
	}
	if s.client.config.Video {
		c.local.Tracks.Video, c.local.Tracks.VideoRTX = tracks.Video, tracks.VideoRTX
	}
	return c
}

// answer accepts an offer. The first one starts the connection.
func (c *connection) answer(sdp string, streams []protocol.Stream) (string, error) {
	offer, err := transport.ParseOffer(sdp)
	if err != nil {
		return "", err
	}
	if c.local.Fingerprint == "" {
		if err := c.connect(offer); err != nil {
			return "", err
		}
	}
	for _, stream := range c.streams {
		if !slices.Contains(streams, stream) {
			c.unsubscribe(stream)
		}
	}
	c.streams = streams
	c.subscribe()
	return c.local.Marshal(offer), nil
}

func (c *connection) connect(offer *transport.Offer) error {
	id, err := identity()
	if err != nil {
		return err
	}
	c.local.Fingerprint, c.relayICE = id.Fingerprint, offer.ICE
	if err := c.openFlows(offer.Candidates); err != nil {
		return err
	}
	mail := &c.session.client.mail
	c.handshake = transport.StartHandshake(transport.HandshakeConfig{
		Identity: id, Peer: offer.Fingerprint, Workers: handshakeWorkers,
		Send: func(datagram []byte) { mail.Post(func() { c.send(datagram) }) },
		Done: func(keys transport.Keys, err error) { mail.Post(func() { c.secure(keys, err) }) },
	})
	return nil
}

func (c *connection) secure(keys transport.Keys, err error) {
	if err != nil {
		c.session.fail(err)
		return
	}
	c.keys, c.sender, c.receiver = keys, srtp.NewSender(keys.Send), srtp.NewReceiver(keys.Receive)
	if c.session.dropped {
		return
	}
	c.lastHeard = c.session.client.now
	c.session.client.dialler.at(c.session.url).stalls = 0
	for _, datagram := range c.early {
		c.receive(datagram.arrival, datagram.data)
	}
	c.early = nil
}

func (c *connection) secured() bool { return c.sender != nil }

func tracksOf(s protocol.Stream) wire.Tracks { return wire.Tracks(s.SSRCs) }

// subscribe admits the offered streams.
func (c *connection) subscribe() {
	if c.endpoint == nil {
		return
	}
	for _, stream := range c.streams {
		for _, ssrc := range tracksOf(stream).SSRCs() {
			c.receiver.Expect(ssrc)
		}
		c.endpoint.Subscribe(tracksOf(stream), func(now time.Duration, p *endpoint.Packet) { c.deliver(now, stream.Member, p) })
	}
}

func (c *connection) unsubscribe(stream protocol.Stream) {
	if c.endpoint == nil {
		return
	}
	for _, ssrc := range tracksOf(stream).SSRCs() {
		c.receiver.Forget(ssrc)
	}
	c.endpoint.Unsubscribe(tracksOf(stream))
}

func (c *Client) videoBitrate() int { return cmp.Or(c.config.VideoBitrate, DefaultVideoBitrate) }

// startMedia makes the endpoint, if there is none yet.
func (c *connection) startMedia() {
	if c.endpoint != nil {
		return
	}
	client := c.session.client
	testing := client.config.Testing
	client.made++
	c.endpoint = endpoint.New(endpoint.Config{
		Tracks: c.local.Tracks, Output: c, Encoder: encoder{c.session},
		VideoBps: client.videoBitrate(), Adapts: client.config.OnBitrate != nil,
		FirstSeq: testing.FirstSeq, Quirks: testing.Quirks, Seed: cmp.Or(testing.Seed, rand.Uint64()) + client.made,
	})
	c.subscribe()
}

func (c *connection) receive(arrival time.Duration, datagram []byte) {
	if !c.secured() {
		if len(c.early) < maxHeld {
			c.early = append(c.early, heldDatagram{arrival, bytes.Clone(datagram)})
		}
		return
	}
	c.startMedia()
	open, take := c.receiver.OpenRTP, c.endpoint.ReceiveRTP
	if srtp.IsRTCP(datagram) {
		open, take = c.receiver.OpenRTCP, c.endpoint.ReceiveRTCP
	}
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	plain, err := open(buffer[:], datagram)
	if err != nil && !errors.Is(err, srtp.ErrReplayed) {
		return
	}
	c.lastHeard = max(c.lastHeard, arrival)
	if c.handshake != nil {
		c.handshake.Close() // the relay has finished too
		c.handshake = nil
	}
	if err == nil {
		c.session.client.heardMedia(c.session)
		take(arrival, plain)
	}
}

func (c *connection) deliver(now time.Duration, member string, p *endpoint.Packet) {
	client := c.session.client
	if client.config.OnPacket == nil {
		return
	}
	c.packet = Packet{
		Member: member, Video: p.Video, SSRC: p.SSRC, Seq: p.Seq, Timestamp: p.Timestamp, Marker: p.Marker,
		Payload: p.Payload, RTP: p.Bytes, Arrival: now, MissedAt: p.MissedAt, Resent: p.Resent,
	}
	if client.live == c.session {
		client.config.OnPacket(&c.packet)
	} else if len(c.held) < maxHeld {
		c.packet.RTP = bytes.Clone(p.Bytes)
		c.packet.Payload = p.RTP.Payload(c.packet.RTP)
		c.held = append(c.held, c.packet)
	}
}

// release delivers what the relay forwarded before its connection went live.
func (c *connection) release(now time.Duration) {
	c.lastHeard = max(c.lastHeard, now)
	for i := range c.held {
		c.held[i].Arrival = now
		c.session.client.config.OnPacket(&c.held[i])
	}
	c.held = nil
}

func (c *connection) tick(now time.Duration) (next time.Duration) {
	if now >= c.checkDue && len(c.flows) > 0 {
		c.keepAlive(now)
	}
	if c.endpoint == nil {
		return c.checkDue
	}
	return min(c.checkDue, c.endpoint.Tick(now))
}

// SendRTP is the endpoint's way out.
func (c *connection) SendRTP(packet []byte, index uint64) {
	header, _ := wire.ParseRTP(packet) // the endpoint made it
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	c.send(c.sender.SealRTP(buffer[:0], packet[:header.HeaderSize], packet[header.HeaderSize:], index))
}

// SendRTCP is the endpoint's way out.
func (c *connection) SendRTCP(packet []byte) {
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	c.send(c.sender.SealRTCP(buffer[:0], packet))
}

func (c *connection) close() {
	c.choose(nil)
	if c.handshake != nil {
		c.handshake.Close()
	}
	c.early, c.held, c.endpoint = nil, nil, nil
}

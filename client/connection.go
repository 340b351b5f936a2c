package client

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// maxEarly is about a second of a full room's media.
const maxEarly = 1500

// One certificate serves the whole process: a relay checks only its fingerprint.
var identity = sync.OnceValues(transport.NewIdentity)

// handshakeWorkers leaves processors for the media while many clients join at once.
var handshakeWorkers = transport.NewWorkers(runtime.GOMAXPROCS(0) / 2)

type datagramBuffer = [wire.MaxDatagram]byte

// scratch is shared, so that with many clients it stays in the processor's cache.
var scratch = sync.Pool{New: func() any { return new(datagramBuffer) }}

// connection is the ICE, DTLS and SRTP with one relay, and the RTP endpoint above them.
type connection struct {
	client    *Client
	relay, id string
	closed    bool
	kept      bool // for a later epoch, so its endpoint stands still

	// awaitsRelay says that the relay may lack the answer even after the handshake. Its first packet ends that.
	awaitsRelay bool
	hello       protocol.Hello // until the handshake's end

	local    transport.Answer
	tracks   []track.Track
	relayICE transport.Credentials
	servers  []protocol.ICEServer

	flows                          []*Flow
	hadChoice                      bool // of several flows
	lastHeard, lastCheck, checkDue time.Duration
	lastRead                       time.Duration // lastHeard, when the machine was last told
	lastSent                       time.Duration // SRTCP
	delivery                       delivery

	handshake *transport.Handshake
	sender    *srtp.Sender
	receiver  *srtp.Receiver
	early     []heldDatagram   // that came before the keys
	channel   *channel.Channel // nil unless the relay offers one
	socket    *socket          // the last that it was asked to carry

	version  int  // of the last offer
	sendsRED bool // as that asks
	lines    []protocol.Line
	offered  []offeredTrack
	// A standby's connection has none of the following until media arrives.
	endpoint *endpoint.Endpoint
	packet   Packet
	gates    map[uint32]*gate // of the videos, by SSRC
}

type heldDatagram struct {
	arrival time.Duration
	data    []byte
}

func newConnection(client *Client, relay, id string) *connection {
	c := &connection{client: client, relay: relay, id: id, gates: map[uint32]*gate{}, lastHeard: client.now}
	c.local.ICE, c.local.ReportsOnRequest = transport.NewCredentials(), c.client.conduct.ReportsOnRequest
	c.local.AV1 = client.config.playsAV1()
	return c
}

// answer accepts an offer. The first one starts the connection.
func (c *connection) answer(message protocol.StandbySDP) (string, error) {
	offer, err := transport.ParseOffer(message.SDP)
	if err != nil {
		return "", err
	}
	if c.local.Fingerprint == "" {
		c.chooseTracks(offer)
		if err := c.connect(offer); err != nil {
			return "", err
		}
	}
	answer := c.local.Marshal(offer)
	c.sendsRED = offer.RED == transport.Sent
	if !c.secured() { // an earlier answer may have been lost with the owner that was to pass it on
		c.hello = protocol.Hello{Password: offer.ICE.Password, SDP: answer, Version: offer.Version}
	}
	c.setLines(offer.Version, linesOf(message))
	return answer, nil
}

// chooseTracks gives SSRCs to those of the offer's m-lines that the client has something for.
func (c *connection) chooseTracks(offer *transport.Offer) {
	mLines := c.client.published
	if c.client.layout() == track.Plain && len(offer.Publish) > 0 {
		mLines = track.Plain.Sources()
	}
	sent := slices.DeleteFunc(slices.Clone(mLines), func(source Source) bool { return c.client.encodings(source) == 0 })
	// The relay refuses the rare clash, and the client tries again.
	first := wire.RelaySSRC + 1 + rand.Uint32N(math.MaxUint32-wire.RelaySSRC-2*track.MaxStreams)
	c.tracks = endpoint.NewTracks(track.NewLayout(sent...), first)
	taken := map[Source]int{}
	for _, source := range mLines {
		var encoding track.Encoding
		if t, ok := track.Find(c.tracks, source); ok {
			encoding = t.Encodings[taken[source]]
		}
		taken[source]++
		c.local.Sent = append(c.local.Sent, encoding)
	}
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
	mail := &c.client.mail
	c.handshake = transport.StartHandshake(transport.HandshakeConfig{
		Identity: id, Peer: offer.Fingerprint, Workers: handshakeWorkers, Channel: offer.Channel,
		Send: func(datagram []byte) { mail.Post(func() { c.send(datagram) }) },
		Done: func(keys transport.Keys, err error) { mail.Post(func() { c.secure(keys, err) }) },
	})
	return nil
}

func (c *connection) secure(keys transport.Keys, err error) {
	if err != nil {
		c.fail(err)
		return
	}
	c.sender, c.receiver = srtp.NewSender(keys.Send), srtp.NewReceiver(keys.Receive)
	for _, flow := range c.flows {
		if flow.inspector != nil {
			flow.inspector.Secured(keys, flow.receiveOpened)
		}
	}
	if keys.Traffic != nil {
		c.channel = channel.New(*keys.Traffic, false)
		c.channel.SetOverTCP(c.client.config.ForceTURN)
		if c.awaitsRelay {
			c.sendValue(c.hello.Marshal())
		}
		c.sayApplied()
	}
	c.lastHeard, c.hello = c.client.now, protocol.Hello{}
	if c.isPrepared() {
		close(c.client.prepared.up)
	} else if !c.awaitsRelay {
		c.report(failover.Up)
	}
	for _, datagram := range c.early {
		c.receive(datagram.arrival, datagram.data)
	}
	c.early = nil
}

func (c *connection) isPrepared() bool {
	return c.client.prepared != nil && c.client.prepared.media == c
}

func (c *connection) report(kind failover.EventKind) {
	if c.isPrepared() && kind == failover.Failed {
		c.client.discardPrepared()
	} else if !c.closed {
		c.client.step(failover.Event{Kind: kind, Relay: c.relay})
	}
}

func (c *connection) fail(err error) {
	if !c.closed {
		c.client.noteFailure(c.relay, err)
		c.report(failover.Failed)
	}
}

func (c *connection) secured() bool { return c.sender != nil }

// startMedia makes the endpoint, if there is none yet.
func (c *connection) startMedia() {
	if c.endpoint != nil {
		return
	}
	client := c.client
	conduct := client.conduct
	_, records := client.network.(clienthooks.Recorder)
	client.made++
	c.endpoint = endpoint.New(endpoint.Config{
		Tracks: c.tracks, Output: c, Encoder: encoder{c}, ProbesTail: !conduct.Browser, StampsSound: !conduct.Browser,
		Records: records, AudioWait: client.config.AudioWait,
		CameraBps: client.fullBitrate(Camera), ScreenBps: client.fullBitrate(Screen),
		Adapts: client.config.OnBitrate != nil || client.config.OnTrackBitrate != nil, Browser: conduct.Browser, ReportsOnRequest: conduct.ReportsOnRequest,
		FirstSeq: conduct.FirstSeq, Quirks: conduct.Quirks, Seed: cmp.Or(conduct.Seed, rand.Uint64()) + client.made,
	})
	c.subscribe()
}

func (c *connection) receive(arrival time.Duration, datagram []byte) {
	if c.closed {
		return
	}
	if !c.secured() {
		if len(c.early) < maxEarly {
			c.early = append(c.early, heldDatagram{arrival, bytes.Clone(datagram)})
		}
		return
	}
	c.startMedia()
	open := c.receiver.OpenRTP
	if srtp.IsRTCP(datagram) {
		open = c.receiver.OpenRTCP
	}
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	plain, err := open(buffer[:], datagram)
	c.take(arrival, plain, err)
}

// take acts on what SRTP made of a packet.
func (c *connection) take(arrival time.Duration, plain []byte, err error) {
	if err != nil && !errors.Is(err, srtp.ErrReplayed) {
		return
	}
	c.lastHeard, c.delivery.heardAt = max(c.lastHeard, arrival), max(c.delivery.heardAt, arrival)
	if c.handshake != nil {
		c.handshake.Close() // the relay has finished too
		c.handshake = nil
	}
	if err != nil {
		return
	}
	if c.awaitsRelay && !c.isPrepared() {
		c.awaitsRelay, c.client.now = false, max(c.client.now, arrival)
		c.report(failover.Up)
	}
	if epoch, ok := announcedEpoch(plain); ok {
		c.client.now = max(c.client.now, arrival)
		c.client.step(failover.Event{Kind: failover.Announced, Relay: c.relay, Epoch: epoch})
	} else if c != c.client.live {
		c.client.now = max(c.client.now, arrival)
		c.report(failover.Media)
	}
	switch {
	case c != c.client.live:
	case srtp.IsRTCP(plain):
		c.endpoint.ReceiveRTCP(arrival, plain)
	default:
		c.endpoint.ReceiveRTP(arrival, plain)
	}
}

func announcedEpoch(plain []byte) (uint64, bool) {
	if !srtp.IsRTCP(plain) {
		return 0, false
	}
	return wire.AnnouncedEpoch(plain)
}

// keep forgets all of this epoch's media, so that none of it is sent or played in another.
func (c *connection) keep() {
	if c.kept = true; c.endpoint != nil {
		c.endpoint.Flush()
		c.endpoint = c.endpoint.Successor()
		clear(c.gates)
		c.subscribe()
	}
}

func (c *connection) tick(now time.Duration) (next time.Duration) {
	if now >= c.checkDue && len(c.flows) > 0 {
		c.keepAlive(now)
	}
	if len(c.flows) == 0 {
		return now + tickEvery // it awaits its offer, or has closed
	}
	if c.endpoint == nil || c.kept {
		return c.checkDue
	}
	return min(c.checkDue, c.endpoint.Tick(now))
}

// SendRTP is the endpoint's way out.
func (c *connection) SendRTP(packet []byte, index uint64) {
	header, _ := wire.ParseRTP(packet) // the endpoint made it
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	datagram := c.sender.SealRTP(buffer[:0], packet[:header.HeaderSize], packet[header.HeaderSize:], index)
	for _, f := range c.flows {
		if f.inspector != nil {
			f.inspector.SendRTP(datagram, packet)
		} else {
			f.path.Send(datagram)
		}
	}
}

// SendRTCP is the endpoint's way out.
func (c *connection) SendRTCP(packet []byte) {
	buffer := scratch.Get().(*datagramBuffer)
	defer scratch.Put(buffer)
	c.send(c.sender.SealRTCP(buffer[:0], packet))
	c.lastSent = c.client.now
}

func (c *connection) close() {
	c.choose(nil)
	if c.handshake != nil {
		c.handshake.Close()
	}
	c.closed, c.early, c.endpoint = true, nil, nil
}

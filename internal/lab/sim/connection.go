package sim

import (
	"slices"
	"strconv"
	"time"

	"github.com/brightbay/brightrelay/internal/client/endpoint"
	"github.com/brightbay/brightrelay/internal/dataplane/srtp"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/track"
)

// datagram is a plain packet that stands for its encrypted form.
type datagram struct {
	data       []byte
	connection *connection
	index      uint64 // that it was encrypted under
	port       uint8  // the client's
	rtcp       bool
}

func (d datagram) size() int {
	if d.rtcp {
		return len(d.data) + srtp.RTCPOverhead
	}
	return len(d.data) + wire.TagSize
}

// connection is both ends of one session. It is the relay's media.Output.
type connection struct {
	person   *person
	serial   uint32 // unique in its lesson
	tracks   []track.Track
	endpoint *endpoint.Endpoint
	peer     *media.Peer
	offered  []offer
	viewed   []*connection

	messages []message // on their way, in either direction
	sampled  media.PeerStats

	port, provedPort   uint8 // where the relay believes the client to be, and will from provedAt
	provedAt, checkDue time.Duration
	atClient, atRelay  rollovers
	sealed             nonces
}

type offer struct {
	from     *connection
	answered time.Duration
}

// clientOutput is the client's endpoint.Output.
type clientOutput struct{ *connection }

func (l *lesson) memberID(seat int) string { return strconv.Itoa(seat) }

func newConnection(p *person) *connection {
	l := p.lesson
	tracks := endpoint.NewTracks(p.standin.Layout(), l.lastSSRC+2)
	l.lastSSRC = slices.Max(track.SSRCs(tracks))
	c := &connection{
		person: p, serial: l.lastSSRC, port: p.port, provedPort: p.port, checkDue: l.now + checkInterval,
		atRelay: rollovers{tryNext: true},
		tracks:  tracks,
	}
	config := l.Endpoint(p.seat)
	config.Tracks, config.Output = c.tracks, clientOutput{c}
	c.endpoint = endpoint.New(config)
	cast.Announce(p.member, tracks)

	c.peer = l.room.Join(l.relayNow(), media.PeerConfig{
		ID: l.memberID(p.seat), Tutor: p.Tutor, Tracks: tracks, Output: c, ReportsOnRequest: config.ReportsOnRequest,
		UplinkBps: p.mirrored.uplinkBps, Downlink: p.mirrored.downlink,
	})
	return c
}

func (c *connection) subscribe(from *connection) {
	p := c.person
	if !slices.Contains(c.viewed, from) {
		c.viewed = append(c.viewed, from)
	}
	for _, t := range from.tracks {
		size := p.standin.View(from.person.standin, t.Source)
		views := t.Views(size)
		if p.lesson.Rooms.Media.Client == scenario.SDK { // It shows whichever encoding has the newest frame.
			size = track.Covered
			for i := range views {
				views[i].Adaptive = true
			}
		}
		c.endpoint.View(t, size, p.standin.Receive)
		c.peer.ViewEncodings(p.lesson.relayNow(), from.peer, views)
	}
}

func (c clientOutput) SendRTP(packet []byte, index uint64) {
	p := c.person
	p.sendUp(datagram{data: p.lesson.hold(nil, packet), connection: c.connection, index: index, port: p.port})
}

func (c clientOutput) SendRTCP(packet []byte) {
	p := c.person
	p.sendUp(datagram{data: p.lesson.hold(nil, packet), connection: c.connection, port: p.port, rtcp: true})
}

// proveAddress sends an ICE check after a rebind. Until one arrives, the relay
// ignores the new port and sends to the old one.
func (c *connection) proveAddress() {
	const checkSize = 100
	if p := c.person; p.port != c.provedPort {
		if fate := p.access.Up.Admit(p.lesson.now, checkSize, false); fate.Copies > 0 {
			c.provedPort, c.provedAt = p.port, fate.Due
		}
	}
}

func (c *connection) relayReceives(arrival time.Duration, d datagram) {
	p := c.person
	if arrival >= c.provedAt {
		c.port = c.provedPort
	}
	if p.connection != c || d.port > c.port {
		return
	}
	if d.rtcp {
		c.peer.ReceiveRTCP(arrival+p.lesson.lead, d.data)
		return
	}
	p.member.Arrived(arrival, d.data)
	if c.atRelay.decrypts(d) {
		c.peer.ReceiveRTP(arrival+p.lesson.lead, append(c.peer.Buffer(len(d.data))[:0], d.data...)) // in place, as in a shard
	} else {
		p.lesson.counts[undecryptable]++
	}
}

func (c *connection) SendRTP(header, payload []byte, index uint64, expires time.Duration) {
	p, l := c.person, c.person.lesson
	c.hashSend(header, payload, index, expires)
	if expires != 0 && l.relayNow() > expires-udp.ExpiryMargin {
		l.counts[expiredAtSocket]++
		return
	}
	d := datagram{data: l.hold(header, payload), connection: c, index: index, port: c.port}
	if c.sealed.reused(header, index) {
		l.checked.Promises.Identical.Violate("%s: SRTP index %d was used for two different packets", l.Name, index)
	}
	p.member.Sent(l.now, d.data, d.size())
	p.sendDown(d)
}

func (c *connection) SendRTCP(packet []byte) {
	c.hashSend(nil, packet, 0, 0)
	c.person.sendDown(datagram{data: c.person.lesson.hold(nil, packet), connection: c, port: c.port, rtcp: true})
}

// VideoPaused matters only to the time that a resume takes.
func (c *connection) VideoPaused(from *media.Peer, video track.Source, paused bool) {
	l := c.person.lesson
	for _, publisher := range l.people {
		if l.memberID(publisher.seat) == from.ID() {
			c.person.standin.VideoPaused(l.now, publisher.standin, video, paused)
		}
	}
}

func (c *connection) NeedsChanged(needs track.Needs) {
	c.signal(func() { c.person.standin.SetNeeds(needs) })
}

// SmallOffsetChanged is of no use to a stand-in, whose frames carry their time.
func (*connection) SmallOffsetChanged(uint32) {}

func (c *connection) Desynced() {
	c.person.lesson.counts[desynced]++
	c.person.reconnect()
}

func (c *connection) clientReceives(d datagram) {
	switch p := c.person; {
	case p.connection != c || d.port != p.port:
	case d.rtcp:
		c.endpoint.ReceiveRTCP(p.now, d.data)
	case c.atClient.decrypts(d):
		c.endpoint.ReceiveRTP(p.now, d.data)
	default:
		p.lesson.counts[undecryptable]++
	}
}

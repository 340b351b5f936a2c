package bench

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/clienthooks"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/cast"
	"github.com/brightbay/brightrelay/internal/lab/harness"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/track"
	"github.com/brightbay/brightrelay/internal/transport"
)

// leg is one media connection of a person: from their client, over their link,
// past the tap, to a socket. It is the client's Path.
type leg struct {
	person  *person
	tag     uint64 // its place in person.legs
	flow    *client.Flow
	relay   netip.AddrPort
	node    *harness.Node // nil if the cluster is not this run's own
	socket  *socket
	gateway *gateway // nil unless the run goes through TURN
	tap     tap
	tracks  []track.Track // that the person publishes on it
	closed  bool
	// receiveOpened is nil until the client has its keys.
	receiveOpened clienthooks.ReceiveOpened
}

// DialContext makes the person a client.Network whose signalling crosses their link.
func (p *person) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	relays := p.lesson.worker.run.relays
	node := relays.at(address)
	path := link.Path{
		Access: p.access, Clock: client.Now,
		Cut: func() (up, down bool) { return relays.deaf(node), relays.mute(node) },
	}
	return link.Dial(ctx, path, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, address) })
}

// Open is the other half of a client.Network.
func (p *person) Open(relay netip.AddrPort, flow *client.Flow) (client.Path, error) {
	w := p.lesson.worker
	l := &leg{person: p, tag: uint64(len(p.legs)), flow: flow, relay: relay, node: w.run.relays.named(flow.Relay())}
	l.tap = tap{person: p, relay: relay.Addr(), opened: w.sockets.opened}
	if w.run.options.TURN {
		var err error
		if l.gateway, err = openGateway(relay, p.turnServers, w.run.options.Attach); err != nil {
			w.run.log.trouble(err)
			return nil, err
		}
		l.relay = l.gateway.addr()
	}
	if err := w.sockets.bind(l); err != nil {
		w.run.log.trouble(fmt.Errorf("the load generator has no socket: %w", err))
		return nil, err
	}
	p.legs = append(p.legs, l)
	return l, nil
}

// Publishes, Secured and SendRTP make the leg a clienthooks.Inspector.
func (l *leg) Publishes(tracks []track.Track) {
	l.tracks = tracks
	cast.Announce(l.person.checked, tracks)
}

func (l *leg) Secured(keys transport.Keys, receive clienthooks.ReceiveOpened) {
	l.tap.keys, l.receiveOpened = &keys, receive
}

func (l *leg) SendRTP(datagram, plain []byte) {
	p := l.person
	w := p.lesson.worker
	p.reuse.sent(w.now, plain)
	parcel := packUp(w.thread.parcel[:0], datagram, published{p.checked.Digest(plain), startsKeyframe(plain)})
	p.up.Send(w.now, link.Packet{Data: parcel, Size: len(datagram), Tag: l.tag | isParcel, Published: true})
}

func (l *leg) Send(datagram []byte) {
	p := l.person
	p.up.Send(p.lesson.worker.now, link.Packet{Data: datagram, Tag: l.tag})
}

func (l *leg) Close() {
	if l.closed = true; l.gateway != nil {
		l.gateway.close()
	}
	w := l.person.lesson.worker
	w.sockets.retire(w.now, binding{l.socket, l.relay})
}

// rebind changes the leg's source port. What the relay still sends to the old one is lost.
func (l *leg) rebind() error {
	w, old := l.person.lesson.worker, l.socket
	if err := w.sockets.bind(l); err != nil {
		return err
	}
	w.sockets.retire(w.now, binding{old, l.relay})
	return nil
}

// fromRelay takes a datagram as it leaves the relay. The tap sees even those that go no further.
func (l *leg) fromRelay(at time.Duration, datagram []byte, to *socket) {
	p := l.person
	w := p.lesson.worker
	plain := l.tap.fromRelay(at, datagram)
	if l.closed || to != l.socket || w.run.relays.mute(l.node) {
		return
	}
	packet := link.Packet{Data: datagram, Size: len(datagram), Tag: l.tag}
	if plain != nil {
		index, _ := l.tap.down.Index(plain) // it was opened
		packet.Data, packet.Tag = packDown(w.thread.parcel[:0], plain, index), l.tag|isParcel
	}
	p.down.Send(at, packet)
	p.clientsDue = min(p.clientsDue, p.down.Next())
}

// toClient takes a packet that has come down the link.
func (l *leg) toClient(packet link.Packet) {
	if packet.Tag&isParcel == 0 {
		l.flow.Receive(packet.Due, packet.Data)
		return
	}
	plain := l.person.lesson.worker.thread.rebuilt[:packet.Size-wire.TagSize]
	l.receiveOpened(packet.Due, plain, unpackDown(plain, packet.Data))
}

// toRelay takes a packet that has come up the link.
func (l *leg) toRelay(packet link.Packet) {
	d := departure{leg: l, datagram: packet.Data}
	if packet.Tag&isParcel != 0 {
		d.datagram, d.holds = unpackUp(packet.Data)
	}
	l.person.lesson.worker.timetable.add(packet.Due, d)
}

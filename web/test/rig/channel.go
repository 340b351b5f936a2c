package main

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/channel"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/transport"
)

// echo is a relay's end of a control channel, behind an emulated link. It sends each value back on its lane.
type echo struct {
	socket      *net.UDPConn
	identity    *transport.Identity
	credentials transport.Credentials
	cut         atomic.Bool

	mu        sync.Mutex
	page      netip.AddrPort
	peer      transport.Fingerprint
	handshake *transport.Handshake
	channel   *channel.Channel
}

type channelRequest struct {
	Seed        uint64
	Link        string
	Fingerprint string
	Cut         bool
}

// openChannel returns the offer.
func (r *rig) openChannel(request channelRequest) (any, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	e := &echo{socket: socket, identity: identity, credentials: transport.NewCredentials()}
	down, up := link.Resolve(scenario.BuiltinLinks()[request.Link], 1.5e6, 1.5e6)
	proxy, err := link.ListenUDP("127.0.0.1:0", socket.LocalAddr().String(), link.Path{
		Access: link.NewAccess(down, up, request.Seed, 0),
		Cut:    func() (bool, bool) { return e.cut.Load(), e.cut.Load() },
	})
	if err != nil {
		return nil, err
	}
	r.echoes[request.Seed] = e
	go e.serve()
	return strings.Join([]string{
		"v=0", "o=- 1 1 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=group:BUNDLE 0", "a=ice-lite",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0", "a=setup:active", "a=sctp-port:5000",
		"a=ice-ufrag:" + e.credentials.Ufrag, "a=ice-pwd:" + e.credentials.Password, "a=fingerprint:" + string(identity.Fingerprint),
		fmt.Sprintf("a=candidate:1 1 udp 2130706431 127.0.0.1 %d typ host", proxy.Addr().Port()), "a=end-of-candidates", "",
	}, "\r\n"), nil
}

func (r *rig) answerChannel(request channelRequest) (any, error) {
	e := r.echoes[request.Seed]
	e.mu.Lock()
	defer e.mu.Unlock()
	e.peer = transport.Fingerprint(request.Fingerprint)
	return nil, nil
}

func (r *rig) cutChannel(request channelRequest) (any, error) {
	r.echoes[request.Seed].cut.Store(request.Cut)
	return nil, nil
}

// serve works in ticks of 5 ms, as a shard does.
func (e *echo) serve() {
	var responder transport.Responder
	buffer := make([]byte, 1500)
	for range time.Tick(5 * time.Millisecond) {
		e.mu.Lock()
		for e.socket.SetReadDeadline(time.Now().Add(100*time.Microsecond)) == nil {
			n, from, err := e.socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				break
			}
			if _, isCheck := responder.Parse(buffer[:n]); isCheck {
				reply, _ := responder.Reply(e.credentials, from)
				e.page = from
				e.send(reply)
			} else if transport.Classify(buffer[:n]) == transport.DTLS {
				e.receive(buffer[:n])
			}
		}
		e.tick(buffer)
		e.mu.Unlock()
	}
}

func (e *echo) send(datagram []byte) { _, _ = e.socket.WriteToUDPAddrPort(datagram, e.page) }

func (e *echo) receive(datagram []byte) {
	if e.handshake != nil {
		e.handshake.Receive(datagram)
	}
	if e.channel != nil && e.channel.Receive(datagram, e.sendBack) == channel.None {
		e.handshake.Close()
	}
}

func (e *echo) sendBack(lane channel.Lane, value []byte) {
	_ = e.channel.Send(lane, bytes.Clone(value)) // the test notices
}

func (e *echo) tick(buffer []byte) {
	if e.handshake == nil && e.page.IsValid() && e.peer != "" {
		e.shake()
	}
	for _, lane := range []channel.Lane{channel.Control, channel.Messages} {
		for now := link.RealTime(); e.channel != nil && e.channel.Due(lane) <= now; {
			e.send(e.channel.Poll(now, lane, buffer[:0]))
		}
	}
}

func (e *echo) shake() {
	locked := func(do func()) {
		e.mu.Lock()
		defer e.mu.Unlock()
		do()
	}
	e.handshake = transport.StartHandshake(transport.HandshakeConfig{
		Identity: e.identity, Peer: e.peer, Relay: true, Channel: true, Workers: transport.NewWorkers(1),
		Send: func(datagram []byte) { locked(func() { e.send(datagram) }) },
		Done: func(keys transport.Keys, _ error) {
			if keys.Traffic != nil {
				locked(func() { e.channel = channel.New(*keys.Traffic, true) })
			}
		},
	})
}

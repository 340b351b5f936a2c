// Package turnclient carries datagrams to one media port through a node's TURN service.
package turnclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// queued is about a second of a publisher's packets. Later ones are dropped while TCP stalls, as a browser's are.
	queued = 256
	// repeatAfter is long, since TCP loses no request.
	repeatAfter = 2 * time.Second
	// maxConnections bounds what a relay can ask for at once.
	maxConnections = 32
)

// ErrNotOffered is for a relay that serves no TURN.
var ErrNotOffered = errors.New("the relay offers no TURN")

// Config describes a Path.
type Config struct {
	Servers []protocol.ICEServer // of which the first URL is used
	Peer    netip.AddrPort
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	TLS     *tls.Config // nil trusts the system's authorities
	// Receive gets each datagram from the peer, and must not keep it. Several goroutines may call it.
	// Failed is called at most once, and not after Close.
	Receive func(datagram []byte)
	Failed  func(error)
}

// Path is one allocation, or a bond of them once the relay has asked for that. What is sent before one is made waits for it.
type Path struct {
	config Config
	ctx    context.Context //nolint:containedctx // it is the life of connections that Grow opens
	stop   context.CancelFunc

	mu sync.Mutex
	// outboxes has one for each connection that has not failed. The first is that by which the relay last sent data.
	outboxes []chan []byte
	check    []byte // the last, with which a new connection begins
}

// Open returns at once, and connects in the background.
func Open(config Config) (*Path, error) {
	p := &Path{config: config}
	p.ctx, p.stop = context.WithCancel(context.Background())
	if err := p.connect(config.Servers, false); err != nil {
		p.stop()
		return nil, err
	}
	return p, nil
}

// Grow opens the further connections that an offer has asked for.
func (p *Path) Grow(servers []protocol.ICEServer) {
	_ = p.connect(servers, true) // those that it has go on
}

func (p *Path) connect(servers []protocol.ICEServer, more bool) error {
	uri, err := firstURI(servers)
	if err != nil {
		return err
	}
	server := servers[0]
	bond, count := cmp.Or(server.Bond, &protocol.Bond{Username: server.Username, Credential: server.Credential}), 1
	if more {
		count = min(bond.Connections, maxConnections)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for range count {
		outbox := make(chan []byte, queued)
		if p.outboxes = append(p.outboxes, outbox); p.check != nil {
			outbox <- p.check
		}
		go func() {
			if err := p.run(p.ctx, uri, p.config, bond, outbox); p.drop(outbox) == 0 && p.ctx.Err() == nil {
				p.config.Failed(fmt.Errorf("TURN at %s: %w", server.URLs[0], err))
			}
		}()
	}
	return nil
}

// Send never waits. A connectivity check goes by every connection, since the relay uses only those that have had one.
func (p *Path) Send(datagram []byte) {
	_, _, isCheck := transport.ReadCheck(datagram)
	p.mu.Lock()
	defer p.mu.Unlock()
	if isCheck {
		p.check = bytes.Clone(datagram)
	}
	for _, outbox := range p.outboxes {
		select {
		case outbox <- bytes.Clone(datagram):
		default:
		}
		if !isCheck {
			return
		}
	}
}

func (p *Path) prefer(outbox chan []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(p.outboxes, outbox); i > 0 {
		p.outboxes[0], p.outboxes[i] = outbox, p.outboxes[0]
	}
}

func (p *Path) drop(outbox chan []byte) (left int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outboxes = slices.DeleteFunc(p.outboxes, func(other chan []byte) bool { return other == outbox })
	return len(p.outboxes)
}

// Close ends the connections, and with them the allocations.
func (p *Path) Close() { p.stop() }

func firstURI(servers []protocol.ICEServer) (*stun.URI, error) {
	if len(servers) == 0 || len(servers[0].URLs) == 0 {
		return nil, ErrNotOffered
	}
	uri, err := stun.ParseURI(servers[0].URLs[0])
	if err != nil {
		return nil, fmt.Errorf("TURN at %s: %w", servers[0].URLs[0], err)
	}
	return uri, nil
}

// Reach finds out whether TURN answers. It makes no allocation, so it works after the credentials have expired.
func Reach(ctx context.Context, config Config) error {
	uri, err := firstURI(config.Servers)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	client, err := dial(ctx, uri, config, &protocol.Bond{})
	if err != nil {
		return err
	}
	_, err = client.SendBindingRequest()
	return err
}

// dial's client lasts as long as ctx.
func dial(ctx context.Context, uri *stun.URI, config Config, bond *protocol.Bond) (*pion.Client, error) {
	conn, err := config.Dial(ctx, "tcp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream := conn
	if uri.Scheme == stun.SchemeTypeTURNS {
		secure := &tls.Config{MinVersion: tls.VersionTLS12}
		if config.TLS != nil {
			secure = config.TLS.Clone()
		}
		secure.ServerName = uri.Host
		stream = tls.Client(conn, secure)
	}
	family := pion.RequestedAddressFamilyIPv6
	if config.Peer.Addr().Unmap().Is4() {
		family = pion.RequestedAddressFamilyIPv4
	}
	client, err := pion.NewClient(&pion.ClientConfig{
		STUNServerAddr: conn.RemoteAddr().String(), TURNServerAddr: conn.RemoteAddr().String(),
		Conn: pion.NewSTUNConn(stream), RTO: repeatAfter, RequestedAddressFamily: family,
		Username: bond.Username, Password: bond.Credential,
		LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled},
	})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, client.Close)
	return client, client.Listen()
}

func (p *Path) run(ctx context.Context, uri *stun.URI, config Config, bond *protocol.Bond, outbox chan []byte) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	client, err := dial(ctx, uri, config, bond)
	if err != nil {
		return err
	}
	allocation, err := client.Allocate()
	if err != nil {
		return err
	}
	defer allocation.Close()
	go receive(allocation, func(datagram []byte) {
		kind := transport.Classify(datagram)
		if kind != transport.STUN {
			p.prefer(outbox)
		}
		if kind != transport.Unknown { // or it only steers
			config.Receive(datagram)
		}
	})
	for peer := net.UDPAddrFromAddrPort(config.Peer); ; {
		select {
		case datagram := <-outbox:
			if _, err := allocation.WriteTo(datagram, peer); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func receive(allocation net.PacketConn, take func([]byte)) {
	buffer := make([]byte, wire.MaxDatagram)
	for {
		size, _, err := allocation.ReadFrom(buffer)
		if err != nil {
			return
		}
		take(buffer[:size])
	}
}

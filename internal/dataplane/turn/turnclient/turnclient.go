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
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// queued is about a second of a publisher's packets. Later ones are dropped while TCP stalls, as a browser's are.
	queued = 256
	// repeatAfter is long, since TCP loses no request.
	repeatAfter = 2 * time.Second
	// maxConnections is the allocations that a relay gives one session.
	maxConnections = 16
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

// Path is one allocation, or a bond of them if the relay offers that. What is sent before one is made waits for it.
type Path struct {
	stop context.CancelFunc

	mu sync.Mutex
	// outboxes has one for each connection that has not failed. The first is that by which the relay last sent data.
	outboxes []chan []byte
}

// Open returns at once, and connects in the background.
func Open(config Config) (*Path, error) {
	if len(config.Servers) == 0 || len(config.Servers[0].URLs) == 0 {
		return nil, ErrNotOffered
	}
	url := config.Servers[0].URLs[0]
	uri, err := stun.ParseURI(url)
	if err != nil {
		return nil, fmt.Errorf("TURN at %s: %w", url, err)
	}
	ctx, stop := context.WithCancel(context.Background())
	p := &Path{stop: stop}
	server := config.Servers[0]
	bond := cmp.Or(server.Bond, &protocol.Bond{Username: server.Username, Credential: server.Credential})
	for range min(max(bond.Connections, 1), maxConnections) {
		p.outboxes = append(p.outboxes, make(chan []byte, queued))
	}
	for _, outbox := range slices.Clone(p.outboxes) {
		go func() {
			if err := p.run(ctx, uri, config, bond, outbox); p.drop(outbox) == 0 && ctx.Err() == nil {
				config.Failed(fmt.Errorf("TURN at %s: %w", url, err))
			}
		}()
	}
	return p, nil
}

// Send never waits. A connectivity check goes by every connection, since the relay uses only those that have had one.
func (p *Path) Send(datagram []byte) {
	_, _, isCheck := transport.ReadCheck(datagram)
	p.mu.Lock()
	defer p.mu.Unlock()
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

func (p *Path) run(ctx context.Context, uri *stun.URI, config Config, bond *protocol.Bond, outbox chan []byte) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	conn, err := config.Dial(ctx, "tcp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)))
	if err != nil {
		return err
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
		TURNServerAddr: conn.RemoteAddr().String(), Conn: pion.NewSTUNConn(stream), RTO: repeatAfter, RequestedAddressFamily: family,
		Username: bond.Username, Password: bond.Credential,
		LoggerFactory: &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled},
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, client.Close)
	if err := client.Listen(); err != nil {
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
	buffer := make([]byte, udp.MaxDatagram)
	for {
		size, _, err := allocation.ReadFrom(buffer)
		if err != nil {
			return
		}
		take(buffer[:size])
	}
}

// Package turnclient carries datagrams to one media port through a node's TURN service.
package turnclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

const (
	// queued is about a second of a publisher's packets. Later ones are dropped while TCP stalls, as a browser's are.
	queued = 256
	// repeatAfter is long, since TCP loses no request.
	repeatAfter = 2 * time.Second
)

// ErrNotOffered is for a relay that serves no TURN.
var ErrNotOffered = errors.New("the relay offers no TURN")

// Config describes a Path.
type Config struct {
	Servers []protocol.ICEServer // of which the first URL is used
	Peer    netip.AddrPort
	Dial    func(ctx context.Context, network, address string) (net.Conn, error)
	TLS     *tls.Config // nil trusts the system's authorities
	// Receive gets each datagram from the peer, and must not keep it. Failed is called at most once, and not after Close.
	Receive func(datagram []byte)
	Failed  func(error)
}

// Path is one allocation. What is sent before that is made waits for it.
type Path struct {
	outbox chan []byte
	stop   context.CancelFunc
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
	p := &Path{outbox: make(chan []byte, queued), stop: stop}
	go func() {
		defer stop()
		if err := p.run(ctx, uri, config); ctx.Err() == nil {
			config.Failed(fmt.Errorf("TURN at %s: %w", url, err))
		}
	}()
	return p, nil
}

// Send never waits.
func (p *Path) Send(datagram []byte) {
	select {
	case p.outbox <- bytes.Clone(datagram):
	default:
	}
}

// Close ends the connection, and with it the allocation.
func (p *Path) Close() { p.stop() }

func (p *Path) run(ctx context.Context, uri *stun.URI, config Config) error {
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
		Username: config.Servers[0].Username, Password: config.Servers[0].Credential,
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
	go receive(allocation, config.Receive)
	for peer := net.UDPAddrFromAddrPort(config.Peer); ; {
		select {
		case datagram := <-p.outbox:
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

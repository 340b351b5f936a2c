package client

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
)

// Network carries the traffic of a client that New made.
type Network interface {
	// DialContext opens a connection for signalling. Any goroutine may call it.
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
	// Open makes a way to a relay's media address, from a source address that no
	// other Path to it has. What comes back goes to flow.Receive. Poll calls it.
	Open(relay netip.AddrPort, flow *Flow) (Path, error)
}

// Path sends a Flow's datagrams. It is used only within Poll and Flow.Receive.
type Path interface {
	// Send must not keep the datagram.
	Send(datagram []byte)
	Close()
}

// systemNetwork is the Network of Join: ordinary sockets, each with a goroutine.
type systemNetwork struct {
	net.Dialer
	client *Client
}

// receiveBuffer holds the keyframes of a full room while the reader is descheduled.
const receiveBuffer = 2 << 20

// Open does not connect its socket. That would tie it to one of the machine's addresses, which a change of network takes away.
func (n *systemNetwork) Open(relay netip.AddrPort, flow *Flow) (Path, error) {
	route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(relay)) // only to hear if there is none
	if err != nil {
		return nil, err
	}
	_ = route.Close()
	family := "udp6"
	if relay = netip.AddrPortFrom(relay.Addr().Unmap(), relay.Port()); relay.Addr().Is4() {
		family = "udp4"
	}
	conn, err := net.ListenUDP(family, nil)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // a smaller one works too
	go func() {
		buffer := make([]byte, wire.MaxDatagram)
		for {
			// Other errors are ICMP's, and say nothing of the next datagram.
			if size, from, err := conn.ReadFromUDPAddrPort(buffer); err == nil && from == relay {
				n.client.post(flow, buffer[:size])
			} else if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}()
	return systemPath{conn, relay}, nil
}

type systemPath struct {
	conn  *net.UDPConn
	relay netip.AddrPort
}

func (p systemPath) Send(datagram []byte) { _, _ = p.conn.WriteToUDPAddrPort(datagram, p.relay) } // UDP may lose
func (p systemPath) Close()               { _ = p.conn.Close() }

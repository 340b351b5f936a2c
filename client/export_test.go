package client

import (
	"context"
	"net"
	"net/netip"

	"github.com/brightbay/brightrelay/internal/client/failover"
	"github.com/brightbay/brightrelay/internal/clienthooks"
)

// JoinAs is Join with a conduct. Filter, unless nil, wraps each of its Paths.
func JoinAs(ctx context.Context, config Config, conduct clienthooks.Conduct, filter func(Path) Path) (*Client, error) {
	return joinOver(ctx, config, conduct, func(n Network) Network { return filteredNetwork{n, filter} })
}

// joinOver is Join over a network that wraps the system's.
func joinOver(ctx context.Context, config Config, conduct clienthooks.Conduct, over func(Network) Network) (*Client, error) {
	network := &systemNetwork{}
	c, err := New(config, over(network))
	if err != nil {
		return nil, err
	}
	c.conduct, network.client = conduct, c
	return c.start(ctx)
}

type filteredNetwork struct {
	Network
	filter func(Path) Path
}

func (n filteredNetwork) Open(relay netip.AddrPort, flow *Flow) (Path, error) {
	path, err := n.Network.Open(relay, flow)
	if err == nil && n.filter != nil {
		path = n.filter(path)
	}
	return path, err
}

// JoinThrough is Join with each of its connections for signalling wrapped.
func JoinThrough(ctx context.Context, config Config, wrap func(net.Conn) net.Conn) (*Client, error) {
	return JoinWrapped(ctx, config, wrap, nil)
}

// JoinWrapped wraps its Paths too.
func JoinWrapped(ctx context.Context, config Config, wrap func(net.Conn) net.Conn, filter func(Path) Path) (*Client, error) {
	return joinOver(ctx, config, clienthooks.Conduct{}, func(n Network) Network { return filteredNetwork{wrappedNetwork{n, wrap}, filter} })
}

type wrappedNetwork struct {
	Network
	wrap func(net.Conn) net.Conn
}

func (n wrappedNetwork) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := n.Network.DialContext(ctx, network, address)
	if err == nil {
		conn = n.wrap(conn)
	}
	return conn, err
}

// PrepareThrough is the same for Prepare.
func PrepareThrough(ctx context.Context, config Config, wrap func(net.Conn) net.Conn) *Prepared {
	network := &systemNetwork{}
	network.client, _ = New(config, wrappedNetwork{network, wrap})
	return network.client.prepare(ctx)
}

// FailFirstStandby makes the client ask for a new connection with that relay.
func (c *Client) FailFirstStandby() {
	c.mail.Post(func() { c.step(failover.Event{Kind: failover.Failed, Relay: c.machine.Route().Standbys[0].ID}) })
}

// JoinBehind is JoinThrough with its UDP sent to the address that via gives for a relay's. It still chooses its transport.
func JoinBehind(ctx context.Context, config Config, wrap func(net.Conn) net.Conn, via func(netip.AddrPort) netip.AddrPort) (*Client, error) {
	return joinOver(ctx, config, clienthooks.Conduct{}, func(n Network) Network { return divertedNetwork{wrappedNetwork{n, wrap}, via} })
}

type divertedNetwork struct {
	Network
	via func(netip.AddrPort) netip.AddrPort
}

func (divertedNetwork) Records() {}

func (n divertedNetwork) Open(relay netip.AddrPort, flow *Flow) (Path, error) {
	return n.Network.Open(n.via(relay), flow)
}

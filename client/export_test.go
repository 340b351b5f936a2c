package client

import (
	"context"
	"net/netip"

	"github.com/brightbay/brightrelay/internal/clienthooks"
)

// JoinAs is Join with a conduct. Filter, unless nil, wraps each of its Paths.
func JoinAs(ctx context.Context, config Config, conduct clienthooks.Conduct, filter func(Path) Path) (*Client, error) {
	network := &systemNetwork{}
	c, err := New(config, filteredNetwork{network, filter})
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

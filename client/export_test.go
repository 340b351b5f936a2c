package client

import (
	"context"

	"github.com/brightbay/brightrelay/internal/clienthooks"
)

// JoinAs is Join with a conduct.
func JoinAs(ctx context.Context, config Config, conduct clienthooks.Conduct) (*Client, error) {
	network := &systemNetwork{}
	c, err := New(config, network)
	if err != nil {
		return nil, err
	}
	c.conduct, network.client = conduct, c
	return c.start(ctx)
}

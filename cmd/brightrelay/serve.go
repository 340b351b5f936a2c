package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/brightbay/brightrelay/internal/node"
	"github.com/brightbay/brightrelay/internal/shard"
)

type serveCommand struct {
	node.Settings `envprefix:"BRIGHTRELAY_"`
}

func (c *serveCommand) Run() error {
	shard.TuneRuntime(c.Shards)
	return node.Run(untilSignal(), c.Settings)
}

// untilSignal ends at the first SIGINT or SIGTERM. A second one ends the process at once.
func untilSignal() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}

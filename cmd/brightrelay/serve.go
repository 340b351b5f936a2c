package main

import (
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

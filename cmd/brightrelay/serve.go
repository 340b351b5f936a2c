package main

import (
	"github.com/alecthomas/kong"

	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/node"
	"github.com/brightbay/brightrelay/internal/platform/dnscache"
	"github.com/brightbay/brightrelay/internal/platform/logqueue"
)

type serveCommand struct {
	node.Settings `envprefix:"BRIGHTRELAY_"`
}

func (c *serveCommand) Run(program *kong.Context) error {
	// The last error goes through the queue too, or a stalled log would keep a failed node from ending.
	log, exit := logqueue.Stderr(), program.Exit
	defer log.Flush()
	program.Stderr, program.Exit = log, func(status int) {
		log.Flush()
		exit(status)
	}
	dnscache.Remember()
	shard.TuneRuntime(c.Shards)
	return node.Run(untilSignal(), c.Settings)
}

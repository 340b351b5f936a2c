package main

import (
	"fmt"

	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

type checkFastPathCommand struct {
	Device string `arg:"" help:"The network device. Many drivers take its link down for a moment."`
}

func (c *checkFastPathCommand) Run() error {
	if err := udp.CheckFastPath(c.Device); err != nil {
		return fmt.Errorf("no fast path: %w", err)
	}
	fmt.Printf("%s can use the fast path. Set fast-path: %[1]s\n", c.Device)
	return nil
}

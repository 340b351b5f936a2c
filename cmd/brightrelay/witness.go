package main

import (
	"context"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/witness"
)

type witnessCommand struct {
	Interface string `arg:"" help:"The network interface that carries the relay's media."`
	Listen    string `default:":7443" help:"Answer bench there."`
	FirstPort uint16 `default:"7450" help:"The relay's first media port."`
	LastPort  uint16 `default:"7705" help:"Its last, or a higher one."`
}

func (c *witnessCommand) Run() error {
	log, err := witness.Watch(context.Background(), c.Interface, c.FirstPort, c.LastPort)
	if err != nil {
		return err
	}
	server := &http.Server{Addr: c.Listen, Handler: log.Handler(), ReadHeaderTimeout: 5 * time.Second}
	return server.ListenAndServe()
}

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
	FastPath  bool   `help:"Also watch what arrives by a running relay's fast path. Needs root."`
}

func (c *witnessCommand) Run() error {
	ctx, stop := context.WithCancel(untilSignal())
	defer stop()
	log, err := witness.Watch(ctx, c.Interface, c.FirstPort, c.LastPort)
	if err != nil {
		return err
	}
	if c.FastPath {
		ended, err := log.WatchFastPath(ctx, c.Interface, c.FirstPort, c.LastPort)
		if err != nil {
			return err
		}
		defer func() { stop(); <-ended }()
	}
	server := &http.Server{Addr: c.Listen, Handler: log.Handler(), ReadHeaderTimeout: 5 * time.Second}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

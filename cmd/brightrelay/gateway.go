package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"

	"github.com/brightbay/brightrelay/internal/gateway"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/logqueue"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

const (
	// programsPerCore leaves slack when each speaks without a pause, and hears two who do.
	programsPerCore = 25
	// spareConnections are for checks, and for those who are about to be refused.
	spareConnections = 256
)

type gatewayCommand struct {
	URL string `env:"BRIGHTRELAY_URL" required:"" help:"Some nodes, with commas between."`
	CA  string `name:"ca" env:"BRIGHTRELAY_GATEWAY_CA" type:"path" placeholder:"FILE" help:"An authority to trust for the nodes, such as the cluster's ca.crt."`

	Listen  string `env:"BRIGHTRELAY_GATEWAY_LISTEN" default:":7444" placeholder:"HOST:PORT" help:"Where programs connect."`
	TLSCert string `env:"BRIGHTRELAY_GATEWAY_TLS_CERT" and:"tls" xor:"plain" type:"path" placeholder:"FILE" help:"Its certificate. Reloaded when it changes."`
	TLSKey  string `env:"BRIGHTRELAY_GATEWAY_TLS_KEY" and:"tls" type:"path" placeholder:"FILE" help:"That certificate's key."`
	// PlainHTTP saves a certificate, but exposes tokens and the lesson's sound. Set it only on loopback, or behind a proxy that ends TLS: journal/gateway.md.
	PlainHTTP bool `env:"BRIGHTRELAY_GATEWAY_PLAIN_HTTP" xor:"plain" help:"Listen without TLS, as behind a proxy that ends it."`
	// MetricsListen is off since it opens a port that needs no key. Set it on a private network: journal/gateway.md.
	MetricsListen string `env:"BRIGHTRELAY_GATEWAY_METRICS_LISTEN" placeholder:"HOST:PORT" help:"Serve /metrics here, in plain HTTP and with no key."`
	MaxPrograms   uint16 `env:"BRIGHTRELAY_GATEWAY_MAX_PROGRAMS" help:"The most at once. Default: 25 for each core."`
}

func (c *gatewayCommand) Run() error {
	urls := strings.Split(strings.ReplaceAll(c.URL, " ", ""), ",")
	if err := checkNodeURLs("--url", urls...); err != nil {
		return err
	}
	if c.TLSCert == "" && !c.PlainHTTP {
		return errors.New("give --tls-cert and --tls-key, or --plain-http behind a proxy that ends TLS")
	}
	if _, err := pki.ReadCertificates(c.CA); c.CA != "" && err != nil {
		return fmt.Errorf("--ca: %w", err)
	}
	defer logqueue.Stderr().Flush()
	ctx, log := untilSignal(), slog.New(slog.NewJSONHandler(logqueue.Stderr(), nil))
	most := cmp.Or(int(c.MaxPrograms), programsPerCore*runtime.GOMAXPROCS(0))
	g := gateway.New(gateway.Config{URLs: urls, Trust: func() *tls.Config { return pki.Trusting(c.CA) }, MaxPrograms: most, Log: log})
	defer g.Close()

	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if listener, err = withTLS(ctx, connlimit.New(listener, most+spareConnections), c.TLSCert, c.TLSKey, log); err != nil {
		return fmt.Errorf("--tls-cert: %w", err)
	}
	serveHTTP(ctx, listener, g.Handler(), log)
	if c.MetricsListen != "" {
		private, err := net.Listen("tcp", c.MetricsListen)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		mux := http.NewServeMux()
		mux.Handle("GET /metrics", g.Metrics())
		serveHTTP(ctx, connlimit.New(private, spareConnections), mux, log)
	}
	log.Info("started", "listen", listener.Addr().String(), "max_programs", most)
	<-ctx.Done()
	return nil
}

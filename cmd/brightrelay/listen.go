package main

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/pki"
)

// withTLS wraps a listener if there is a certificate, and follows its renewals until ctx ends.
func withTLS(ctx context.Context, listener net.Listener, cert, key string, log *slog.Logger) (net.Listener, error) {
	if cert == "" {
		return listener, nil
	}
	chain, err := pki.RenewableChain(cert, key)
	if err != nil {
		return nil, err
	}
	go chain.Follow(ctx, log)
	return tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return new(chain.Get()), nil
	}}), nil
}

// serveHTTP does so in the background, until ctx ends.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, log *slog.Logger) {
	server := &http.Server{
		Handler: handler, ConnContext: connlimit.WithConn, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 10 * time.Second, MaxHeaderBytes: 32 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
}

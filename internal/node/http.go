package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/node/metrics"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/web"
)

const (
	// requestWithin covers a TLS handshake and a request on a bad mobile link. It is
	// under the 15 s after which a first call that was sent into a cut must be void.
	requestWithin = 14 * time.Second
	// idleFor outlasts the 600 s for which a cloud's balancer may keep a connection, so that it never sends a call into one that is closing.
	idleFor = 620 * time.Second
	// answerWithin covers a page's largest file on a bad link, and frees the buffers of one who never reads.
	answerWithin = time.Minute
	// maxHeaderBytes has room for a token and a browser's cookies.
	maxHeaderBytes = 32 << 10
)

func (n *node) serveHTTP(sockets *sockets) {
	mux := http.NewServeMux()
	mux.Handle("/", web.Shared(n.cluster.PageSources, n.urlClient()))
	mux.Handle("GET "+protocol.Path, n.cluster.Passing(n.hub))
	mux.HandleFunc("POST "+protocol.Path, n.hub.ServeLeave)
	mux.HandleFunc("GET "+protocol.CheckPath, n.hub.ServeCheck)
	mux.Handle("POST "+protocol.TicketPath, n.cluster.Passing(http.HandlerFunc(n.hub.ServeTicket)))
	mux.Handle("POST "+protocol.HelloPath, n.cluster.Passing(http.HandlerFunc(n.hub.ServeHello)))
	mux.HandleFunc("POST "+protocol.PreparePath, n.hub.ServePrepare)
	mux.Handle("/v1/", api.NewHandler(api.Config{
		Store: n.store, Cluster: n.cluster, Reports: n.reports, SignToken: n.cluster.SignToken, Clock: n.clock, CurrentKeys: n.apiKeys,
		Tokens: n.keys.Tokens, RoomExpiry: n.RoomExpiry, Archive: n.Archive, RecordingsName: n.latestRecordingsName, Links: n.links(),
		ServesSince: n.servesSince, ExpectChange: n.cluster.ExpectChange, AwaitsSpace: n.cluster.AwaitsSpace,
		Observe: n.metrics.ObserveAPI, Log: n.log,
	}))
	mux.HandleFunc("GET /speedtest", speedTest)
	mux.HandleFunc("POST /speedtest", speedTest)
	mux.HandleFunc("GET /healthz", n.watchers.probes.note(n.health))
	mux.HandleFunc("GET /readyz", n.watchers.probes.note(n.readiness))
	if n.Pprof {
		mux.Handle("/debug/pprof/", forKeys(n.fullKeys, pprof.Index))
		mux.Handle("/debug/pprof/profile", forKeys(n.fullKeys, pprof.Profile))
		mux.Handle("/debug/pprof/trace", forKeys(n.fullKeys, pprof.Trace))
	}
	sources := metrics.Sources{
		Engine: n.engine, Store: n.store.Stats, Load: n.cluster.Load, Cluster: n.cluster.Counters, Signal: n.hub.Counters,
		Awaited: n.cluster.Awaited, Standing: n.cluster.Standing, Ports: n.ports, Unrecorded: n.cluster.Unrecorded, Waiting: n.cluster.Waiting,
	}
	if n.turn != nil {
		sources.TURN = n.turn.Stats
	}
	scrape := n.watchers.scrapers.note(n.metrics.Handler(sources).ServeHTTP)
	mux.Handle("GET /metrics", forKeys(n.anyKeys, scrape))
	if sockets.metrics != nil {
		private := http.NewServeMux()
		private.Handle("GET /metrics", scrape)
		n.serve(sockets.metrics, private)
	}

	n.serve(n.httpListener(sockets), api.NoteAnswers(favourKeys(n.anyKeys, web.MendLinks(api.RefuseUncleanPaths(mux)))))
}

// urlClient reaches other nodes as a client does.
func (n *node) urlClient() *http.Client {
	trust := func() *tls.Config { return pki.Trusting(n.keys.Path(pki.CAFile)) }
	return &http.Client{Transport: fresh.NewTransport(&http.Transport{ForceAttemptHTTP2: true}, trust)}
}

// favourKeys lets a request with a key keep its connection, for as long as its answer takes.
func favourKeys(keys func() []string, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if api.Authorize(r, keys()) == nil {
			connlimit.Keep(connlimit.Conn(r.Context()))
			_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
		}
		next.ServeHTTP(w, r)
	}
}

func (n *node) serve(listener net.Listener, handler http.Handler) {
	server := &http.Server{
		Handler: handler, ReadTimeout: requestWithin, IdleTimeout: idleFor, MaxHeaderBytes: maxHeaderBytes,
		WriteTimeout: answerWithin, ConnContext: connlimit.WithConn,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				connlimit.Release(conn)
			}
		},
		// These are about strangers' connections, which could flood the log.
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.fail(fmt.Errorf("serve HTTP: %w", err))
		}
	}()
	n.atEnd(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	})
}

// health fails only when a restart would help. A relay without its store still carries calls.
func (n *node) health(w http.ResponseWriter, _ *http.Request) {
	const stuckAfter = 5 * time.Second
	w.Header().Set(recovery.RelayHeader, n.Name)
	w.Header().Set(recovery.StoreHeader, n.store.Identity())
	w.Header().Set(recovery.ProcessHeader, n.cluster.Process())
	if n.engine.Overdue() > stuckAfter {
		http.Error(w, "a shard is stuck", http.StatusServiceUnavailable)
		return
	}
	if n.engine.HandshakesStalled() > stuckAfter {
		http.Error(w, "no DTLS handshake can begin", http.StatusServiceUnavailable)
		return
	}
	_, _ = fmt.Fprintln(w, "ok")
}

func (n *node) readiness(w http.ResponseWriter, r *http.Request) {
	if err := n.cluster.Ready(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	n.health(w, r)
}

func forKeys(keys func() []string, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := api.Authorize(r, keys()); err != nil {
			http.Error(w, err.Error(), http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}

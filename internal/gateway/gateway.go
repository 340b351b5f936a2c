// Package gateway lets programs that do not speak WebRTC into lessons. It joins for each with the
// Go client, so a relay's fault reaches a program only as a short gap. See journal/gateway.md.
//
// A way in is a route of Handler that calls join. The WebSocket, in program.go, is the only one so far.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/client"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

// joinWithin outlasts a failover, and an election in the store.
const joinWithin = 10 * time.Second

// Config describes a Gateway.
type Config struct {
	// URLs are nodes of the cluster.
	URLs []string
	// Trust, unless nil, is asked at each join for the nodes' authorities.
	Trust       func() *tls.Config
	MaxPrograms int
	Log         *slog.Logger
}

// Gateway holds no key. Only the relays judge a token.
type Gateway struct {
	config  Config
	metrics *metrics
	// running ends with errStopping as its cause.
	running  context.Context
	stop     context.CancelCauseFunc
	requests sync.RWMutex // each holds it for reading
	places   atomic.Int64 // that are taken, also by those who are still joining
}

// New returns a Gateway that serves once its Handler does.
func New(config Config) *Gateway {
	g := &Gateway{config: config}
	g.metrics = newMetrics(g)
	g.running, g.stop = context.WithCancelCause(context.Background())
	return g
}

// Handler serves the programs, and a balancer's checks.
func (g *Gateway) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/audio", g.serveProgram)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if g.places.Load() >= int64(g.config.MaxPrograms) {
			http.Error(w, g.errFull().Message, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g.requests.RLock()
		defer g.requests.RUnlock()
		mux.ServeHTTP(w, r)
	})
}

// Close tells every program to connect again, and returns once they have left their lessons.
func (g *Gateway) Close() {
	g.stop(errStopping)
	g.requests.Lock()
	defer g.requests.Unlock()
}

func (g *Gateway) errFull() *failure {
	return &failure{Code: codeGatewayFull, Message: fmt.Sprintf("this gateway has its %d programs: try another, or raise --max-programs", g.config.MaxPrograms)}
}

// join enters the lesson of a request's bearer token, within the gateway's limit, unless ctx ends first. The caller must call leave.
func (g *Gateway) join(ctx context.Context, r *http.Request, config client.Config) (lesson *client.Client, leave func(), _ error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if config.Token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") || config.Token == "" {
		return nil, nil, final(string(client.CodeBadToken), "send a member's token in the header Authorization: Bearer TOKEN")
	}
	if g.places.Add(1) > int64(g.config.MaxPrograms) {
		g.places.Add(-1)
		return nil, nil, g.errFull()
	}
	if config.URLs = g.config.URLs; g.config.Trust != nil {
		config.TLS = g.config.Trust()
	}
	ctx, cancel := context.WithTimeout(ctx, joinWithin)
	defer cancel()
	began := time.Now()
	lesson, err := client.Join(ctx, config)
	if err != nil {
		if g.places.Add(-1); errors.Is(err, context.Canceled) {
			err = context.Cause(ctx)
		}
		return nil, nil, err
	}
	g.metrics.joinSeconds.Observe(time.Since(began).Seconds())
	connlimit.Keep(connlimit.Conn(r.Context()))
	return lesson, func() {
		g.places.Add(-1)
		lesson.Close()
	}, nil
}

package cluster

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson"
	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/h2conn"
	"github.com/brightbay/brightrelay/internal/platform/perkey"
	"github.com/brightbay/brightrelay/internal/platform/portmux"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A newcomer who reaches another node than the owner would need a second connection, which takes seconds on a lossy link.
// So that node passes each request on as it is, and the owner takes it for its own: journal/passed-dials.md.

const (
	// passedFor outlasts a slow join. The client then dials the owner itself, while its media flows.
	passedFor = 8 * time.Second
	// passWithin is all that a silent owner may add to a dial, beside the way to its region.
	passWithin = 200 * time.Millisecond
	// mostPassed requests are under way at a node. Further dials are sent to the owner.
	mostPassed = 256
	// Each request may cost a read of the store, and its token may be a removed member's. A join makes eight at most.
	passEvery, passBurst = time.Second / 4, 20
)

var passedDials = compat.Feature{Name: "passing a dial on", Since: 4}

// Passing passes a newcomer's WebSocket, ticket or hello on to the room's owner, or else has it served here.
func (c *Cluster) Passing(here http.Handler) http.Handler {
	var underWay atomic.Int64
	members := perkey.NewLimiter[[3]string](passEvery, passBurst)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if underWay.Load() >= mostPassed || !c.hasTimeToPass() || c.config.Store.Version() < passedDials.Since {
			here.ServeHTTP(w, r)
			return
		}
		var body []byte
		join, refusal := protocol.ParseJoin(r)
		if r.Method == http.MethodPost {
			body, _ = io.ReadAll(io.LimitReader(r.Body, signal.MaxPostBytes+1)) // a part is refused
			token, _, _ := bytes.Cut(body, []byte(" "))
			join, refusal = protocol.ParseOpening([]byte(string(token) + " " + r.URL.RawQuery))
		}
		serveHere := func() {
			r.Body = io.NopCloser(bytes.NewReader(body))
			here.ServeHTTP(w, r)
		}
		var owner string
		if refusal == nil {
			owner = c.passesTo(r, join, members)
		}
		if owner == "" {
			serveHere()
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), passedFor)
		defer cancel()
		conn, err := c.dialPassage(ctx, owner)
		if err != nil {
			serveHere()
			return
		}
		c.count("dials_passed", 1)
		underWay.Add(1)
		defer underWay.Add(-1)
		connlimit.Keep(connlimit.Conn(ctx))
		r.Body = io.NopCloser(bytes.NewReader(body))
		c.proxyOver(conn).ServeHTTP(w, r.WithContext(ctx))
	})
}

// passesTo names the owner, if the dial is a stay's first and is better passed on.
// A slow client makes more meanwhile, and each would replace the session of the one before.
func (c *Cluster) passesTo(request *http.Request, join protocol.Join, members *perkey.Limiter[[3]string]) (owner string) {
	if join.Socket != 1 || join.Seen != (protocol.Seen{}) || join.Connection != "" || join.Prepared != "" {
		return ""
	}
	claims, err := c.config.Keys.Tokens.Verify(join.Token, c.config.Clock.Now())
	if err != nil || !members.Allow([3]string{claims.Room, claims.Member, claims.Incarnation}) {
		return ""
	}
	entrance, _ := url.Parse(c.config.ClusterURL) // the settings have been checked
	byBalancer := request.Host == entrance.Host
	r, held := c.heldRoom(claims.Room)
	switch {
	case held && !byBalancer: // a client has one socket for each URL, and needs this one for its standby
		return ""
	case held:
	case !byBalancer && c.JoinURLs(room.Room{ID: claims.Room})[0] == c.config.Self.URL:
		return "" // the room is most likely about to be placed here, and the rush has no read to spare
	default:
		r, _ = c.config.Store.Peek(request.Context(), claims.Room)
	}
	if r.Owner == c.name || len(r.Clients) == 0 || lesson.Admissible(r, claims, room.ClientKey(claims.Member, join.Client), join.Seen) != nil {
		return ""
	}
	return r.Owner
}

// hasTimeToPass is false while dials wait, since a passed one would lose its place in line after passedFor.
func (c *Cluster) hasTimeToPass() bool {
	return c.hasJoined() && !c.config.Engine.Joins().Waiting() && !c.config.Store.Busy() && !c.hasCrowd() && ask(c, (*plan.Planner).ExpectsStore)
}

func (c *Cluster) dialPassage(ctx context.Context, owner string) (net.Conn, error) {
	address, err := c.peerAddress(owner)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+passPath+"?to="+url.QueryEscape(owner), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set(storeHeader, c.config.Store.Identity())
	return h2conn.Dial(c.peerHTTP, request, ask(c, func(p *plan.Planner, _ time.Duration) time.Duration { return p.CallWithin(owner, passWithin) }))
}

func (c *Cluster) proxyOver(conn net.Conn) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", "owner" },
		Transport: &http.Transport{
			DialContext:       func(context.Context, string, string) (net.Conn, error) { return conn, nil },
			DisableKeepAlives: true, DisableCompression: true,
		},
		FlushInterval: -1, // a ticket's status comes before its body
		ErrorLog:      slog.NewLogLogger(c.config.Log.Handler(), slog.LevelDebug),
	}
}

// servePassages returns the owner's end, which serves until ctx ends.
func (c *Cluster) servePassages(ctx context.Context) http.HandlerFunc {
	mux, conns := http.NewServeMux(), portmux.NewQueue(c.config.Calls.Addr())
	mux.HandleFunc("GET "+protocol.Path, c.config.Hub.ServePassed)
	mux.HandleFunc("POST "+protocol.TicketPath, c.config.Hub.ServePassedTicket)
	mux.HandleFunc("POST "+protocol.HelloPath, c.config.Hub.ServeHello)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: passedFor, ErrorLog: slog.NewLogLogger(c.config.Log.Handler(), slog.LevelDebug)}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go server.Serve(conns) //nolint:errcheck // it ends only when it is closed
	return func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Get("to") != c.name || c.isOtherStore(r.Header.Get(storeHeader)):
			http.Error(w, errOtherRelay.Error(), http.StatusMisdirectedRequest)
		case !c.hasTimeToPass():
			http.Error(w, "dials are waiting here", http.StatusServiceUnavailable)
		default:
			h2conn.Accept(w, r, conns.Put)
		}
	}
}

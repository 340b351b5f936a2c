package cluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
)

// A call is a JSON request to another node, under one of these paths.
const (
	tellPath     = "/peer/v1/call"
	mirrorPath   = "/peer/v1/mirror"
	remirrorPath = "/peer/v1/remirror"
	knockPath    = "/peer/v1/knock"
	reachPath    = "/peer/v1/reach"
	signPath     = "/peer/v1/sign"
	keeperPath   = "/peer/v1/reports"
	passPath     = "/peer/v1/pass" // no call, but a connection
	linksPath    = "/peer/v1/links"
	staysPath    = "/peer/v1/stays"
	receiptsPath = "/peer/v1/receipts"
)

// addressee is in every request. It guards against an address that has changed hands.
type addressee struct {
	To string `json:"to"`
}

func (a addressee) relay() string { return a.To }

type request interface{ relay() string }

// dialWithin allows one lost SYN. A dial outlives its call, and those that a cut has
// sent deep into TCP's back-off would hold a peer's few connections for up to a minute after it.
const dialWithin = 1500 * time.Millisecond

var (
	peerDialer    = fresh.Following(&net.Dialer{Timeout: dialWithin})
	errOtherRelay = errors.New("this is another relay")
)

func newPeerClient(keys *pki.Keys) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: keys.ClientTLS(), ForceAttemptHTTP2: true,
		DialContext: peerDialer.DialContext, TLSHandshakeTimeout: writeWithin, IdleConnTimeout: time.Minute,
		// After a cut, a new connection is quicker than TCP's backed-off retransmissions.
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: time.Second},
		// A crowd's first calls to a peer share one connection, and do not make one each.
		MaxConnsPerHost: 2,
	}}
}

func (c *Cluster) serveCalls(ctx context.Context) {
	mux := http.NewServeMux()
	handle(c, mux, tellPath, c.onTell)
	handle(c, mux, mirrorPath, c.onMirror)
	handle(c, mux, remirrorPath, c.onRemirror)
	handle(c, mux, knockPath, c.onKnock)
	handle(c, mux, reachPath, c.onReach)
	handle(c, mux, signPath, c.onSigning)
	handle(c, mux, staysPath, c.onStays)
	handle(c, mux, receiptsPath, c.onReceipts)
	handle(c, mux, linksPath, c.onLinks)
	handle(c, mux, keeperPath, c.onKeeper)
	mux.Handle("POST "+passPath, c.servePassages(ctx))
	secure := c.config.Keys.ServerTLS()
	secure.NextProtos = []string{mirrorProtocol}
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	server := &http.Server{
		Protocols: &protocols, TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){mirrorProtocol: c.serveMirrors},
		Handler: mux, TLSConfig: secure, ReadHeaderTimeout: 5 * time.Second, ConnContext: connlimit.KeepMembers,
		// Each of a relay's rooms may have a call under way at once.
		// A passed dial holds a buffer of one frame.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: 10_000, MaxReadFrameSize: 16 << 10},
		ErrorLog: slog.NewLogLogger(c.config.Log.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.ServeTLS(c.config.Calls, "", "")
}

func handle[Request request, Reply any](c *Cluster, mux *http.ServeMux, path string, answer func(Request) (Reply, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var asked Request
		if err := json.NewDecoder(r.Body).Decode(&asked); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else if asked.relay() != c.name || c.isOtherStore(r.Header.Get(storeHeader)) {
			http.Error(w, errOtherRelay.Error(), http.StatusMisdirectedRequest)
		} else if reply, err := answer(asked); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		} else {
			_ = json.NewEncoder(w).Encode(reply)
		}
	})
}

// callContext ends when a call to a peer should have, which may take so long within a region.
func (c *Cluster) callContext(ctx context.Context, peer string, near time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, ask(c, func(p *plan.Planner, _ time.Duration) time.Duration { return p.CallWithin(peer, near) }))
}

func (c *Cluster) peerAddress(name string) (string, error) {
	relay := ask(c, func(p *plan.Planner, _ time.Duration) store.Relay { r, _ := p.Relay(name); return r })
	if relay.Name == "" {
		return "", fmt.Errorf("relay %s is not registered", name)
	}
	return relay.PeerAddr, nil
}

func call[Reply any](ctx context.Context, c *Cluster, path string, asked request) (reply Reply, err error) {
	address, err := c.peerAddress(asked.relay())
	if err != nil {
		return reply, err
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return reply, err
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	post.Header.Set(storeHeader, c.config.Store.Identity())
	response, err := c.peerHTTP.Do(post)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return reply, fmt.Errorf("relay %s answered %s", asked.relay(), response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}

// Package gate puts a real browser behind an emulated link, without help from the browser.
//
// The gate replaces each relay URL and ICE candidate in what the relays say with a proxy of its own.
// All of them listen on loopback, and share the one link. A control channel cannot be read on
// its way, so the nodes bring each message to the gate before they send it.
package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/lab/link"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
)

const (
	anyLoopbackPort = "127.0.0.1:0"
	// handshakeTimeout outlasts any client's patience, so a paused node looks silent.
	handshakeTimeout = time.Minute
)

// Gate is one person's link. It is safe for concurrent use.
type Gate struct {
	// Cut, if set before first use, says which directions to the node at a URL are silently cut.
	Cut func(node string) (up, down bool)

	member Member
	access *link.Access
	ctx    context.Context
	cancel context.CancelFunc

	mu       sync.Mutex
	link     scenario.Link
	streams  int               // how many others this person subscribes to
	fronts   map[string]string // by a node's URL or a media address
	nodes    map[string]string // URLs by relay id
	closers  []io.Closer
	stalled  []string // nodes' URLs
	lastHost int
}

// New returns a gate whose losses follow from the seed. A link's multiples refer
// to the default media of however many others are in the lesson at the time.
func New(member Member, l scenario.Link, seed uint64) (*Gate, error) {
	g := &Gate{member: member, access: link.NewAccess(link.Config{}, link.Config{}, seed, 0), fronts: map[string]string{}, nodes: map[string]string{}}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	g.SetLink(l)
	if err := g.announce(); err != nil {
		return nil, errors.Join(err, g.Close())
	}
	return g, nil
}

// SetLink changes the link from the next packet on.
func (g *Gate) SetLink(l scenario.Link) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.link = l
	g.resolve()
}

// Rebind changes the source port of all media, and leaves the signalling alone.
func (g *Gate) Rebind() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, closer := range g.closers {
		if proxy, ok := closer.(*link.UDPProxy); ok {
			proxy.Forget()
		}
	}
}

// Stall lets no more signalling pass to or from a node, as TCP's back-off does for a while.
func (g *Gate) Stall(node string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stalled = append(g.stalled, node)
}

func (g *Gate) stalls(node string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Contains(g.stalled, node)
}

func (g *Gate) resolve() {
	each := scenario.DefaultMedia.WireBps()
	g.access.Set(link.Resolve(g.link, each*float64(max(g.streams, 1)), each))
}

// URLs returns the base URLs to give the browser in place of the nodes' own.
func (g *Gate) URLs(nodes []string) ([]string, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	urls := make([]string, len(nodes))
	for i, node := range nodes {
		var err error
		if urls[i], err = g.front(node, g.listenSignalling); err != nil {
			return nil, err
		}
	}
	return urls, nil
}

// Close ends every connection.
func (g *Gate) Close() error {
	g.cancel()
	g.mu.Lock()
	defer g.mu.Unlock()
	err := os.RemoveAll(g.member.file())
	for _, closer := range g.closers {
		err = errors.Join(err, closer.Close())
	}
	g.closers = nil
	return err
}

// front returns the proxy for a target, and starts it at first use.
func (g *Gate) front(target string, listen func(string) (string, error)) (string, error) {
	err := g.ctx.Err()
	if err == nil && g.fronts[target] == "" {
		g.fronts[target], err = listen(target)
	}
	return g.fronts[target], err
}

// serve serves HTTP on loopback until Close.
func (g *Gate) serve(handler http.HandlerFunc) (address string, err error) {
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: handshakeTimeout}
	go func() { _ = server.Serve(listener) }()
	g.closers = append(g.closers, server)
	return listener.Addr().String(), nil
}

// listenSignalling gives each node an address of its own, as real ones have: Firefox queues its
// handshakes to one IP address and Chromium those to one port, so a paused node would hold up the others.
func (g *Gate) listenSignalling(node string) (string, error) {
	address, err := g.serve(func(w http.ResponseWriter, r *http.Request) { g.signal(w, r, node) })
	if err != nil {
		return "", err
	}
	g.lastHost++
	proxy, err := link.ListenTCP(fmt.Sprintf("127.0.0.%d:0", g.lastHost), address, g.path(node))
	if err != nil { // macOS has only one loopback address
		proxy, err = link.ListenTCP(anyLoopbackPort, address, g.path(node))
	}
	if err != nil {
		return "", err
	}
	g.closers = append(g.closers, proxy)
	return "http://" + proxy.Addr().String(), nil
}

func (g *Gate) path(node string) link.Path {
	path := link.Path{Access: g.access}
	if g.Cut != nil {
		path.Cut = func() (up, down bool) { return g.Cut(node) }
	}
	return path
}

func (g *Gate) listenMedia(node, address string) (string, error) {
	proxy, err := link.ListenUDP(anyLoopbackPort, address, g.path(node))
	if err != nil {
		return "", err
	}
	g.closers = append(g.closers, proxy)
	return proxy.Addr().Addr().String() + " " + strconv.Itoa(int(proxy.Addr().Port())), nil
}

// signal carries one WebSocket until either end closes it.
func (g *Gate) signal(w http.ResponseWriter, r *http.Request, node string) {
	isDial := r.Method == http.MethodGet && r.URL.Path == protocol.Path
	if target, err := url.Parse(node); err == nil && (strings.HasPrefix(r.URL.Path, "/v1/") && !isDial || r.URL.Path == "/speedtest") {
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r) // tickets, leaves and a tutor's calls
		return
	}
	join, refusal := protocol.ParseJoin(r)
	if refusal != nil {
		http.Error(w, refusal.Message, http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), handshakeTimeout)
	defer cancel()
	//nolint:bodyclose // the WebSocket owns it
	relay, _, err := websocket.Dial(ctx, join.URL(node), &websocket.DialOptions{Subprotocols: join.Subprotocols()})
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer func() { _ = relay.CloseNow() }()
	browser, err := websocket.Accept(w, r, &websocket.AcceptOptions{
		Subprotocols:       []string{protocol.Subprotocol},
		InsecureSkipVerify: true, // any origin, as on a node
		CompressionMode:    protocol.Compression,
	})
	if err != nil {
		return
	}
	defer func() { _ = browser.CloseNow() }()
	go func() {
		g.pump(node, browser, relay)
		_ = relay.CloseNow()
	}()
	g.pump(node, relay, browser)
}

func (g *Gate) pump(node string, from, to *websocket.Conn) {
	from.SetReadLimit(protocol.MaxMessageBytes)
	for {
		kind, message, err := from.Read(g.ctx)
		if err != nil || !g.stalls(node) && to.Write(g.ctx, kind, message) != nil {
			return
		}
	}
}

package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
)

// What a new connection costs, roughly, in CPU time.
const (
	acceptPrice = 250 * time.Microsecond // with reading a request, and closing
	tlsPrice    = time.Millisecond
)

const (
	// tlsWaitsFor is less than a client waits for its welcome, so no time goes to one that has given up.
	tlsWaitsFor = 4 * time.Second
	// spareConnections stay open to the API, and to refuse joins, when the WebSockets are at their limit.
	spareConnections = 4000
	// turnConnections allows TCP and TLS to a full relay's 4,500 people, and as many on standby.
	turnConnections = 18_000
)

// sharedTURNPort names, in the metrics, the connections of the HTTP port that have turned out to be TURN.
const sharedTURNPort = "turn_shared"

// shares are how many connections each port may hold.
type shares struct{ http, webSockets, turn, peers, metrics int }

// shareOut divides the process's descriptors. A tenth stays for files, media
// sockets, and calls to the store and to other relays.
func shareOut(descriptors, maxWebSockets, turnPorts int) (s shares) {
	s.peers, s.metrics, s.http = descriptors/20, max(1, descriptors/100), descriptors*84/100
	if turnPorts > 0 {
		const each = 2 // a TURN connection also has a UDP socket
		s.turn = min(descriptors*30/100/each, turnConnections) / turnPorts
		s.http -= s.turn * each * turnPorts
	}
	s.webSockets = min(maxWebSockets, s.http*9/10)
	s.http = min(s.http, s.webSockets+spareConnections)
	return s
}

// guard keeps a crowd on any port from taking the descriptors of the others, or the shards' time.
// The store's port belongs to its member's process.
func (n *node) guard(s *sockets) {
	turnPorts := 0
	if n.sharedTURN != "" {
		turnPorts++
	}
	for _, listener := range []net.Listener{s.turn, s.turnTLS} {
		if listener != nil {
			turnPorts++
		}
	}
	descriptors := connlimit.Descriptors()
	share := shareOut(descriptors, n.MaxConnections, turnPorts)
	n.turnConnections = share.turn
	if share.webSockets < n.MaxConnections {
		n.log.Info("the limit on open files lowers --max-connections", "limit", descriptors, "max_connections", share.webSockets)
		n.MaxConnections = share.webSockets
	}
	s.http, n.ports = api.Listener(s.http), map[string]*connlimit.Listener{}
	for _, port := range []struct {
		name     string
		listener *net.Listener
		limit    int
	}{
		{"http", &s.http, share.http}, {"metrics", &s.metrics, share.metrics}, {"peer", &s.calls, share.peers},
		{"turn", &s.turn, share.turn}, {"turn_tls", &s.turnTLS, share.turn},
	} {
		if *port.listener != nil {
			n.ports[port.name] = connlimit.New(*port.listener, port.limit)
			accepting := n.engine.NewPacer(acceptPrice)
			if *port.listener = n.ports[port.name].Paced(n.watchers.skip(accepting.Wait), requestWithin); port.listener == &s.http {
				n.entrance = append(n.entrance, accepting)
			}
		}
	}
	if n.sharedTURN != "" {
		n.ports[sharedTURNPort] = connlimit.New(nil, share.turn) // it takes its connections from the port of HTTP
	}
	if s.tls != nil {
		handshakes := n.engine.NewPacer(tlsPrice)
		n.entrance, s.tls.GetConfigForClient = append(n.entrance, handshakes), n.paceHandshakes(handshakes)
	}
}

var errAbandoned = errors.New("the client has gone")

// paceHandshakes spends nothing on a client that has gone. Behind a queue most have: each dial asks for several tickets, and needs one.
func (n *node) paceHandshakes(pacer *shard.Pacer) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), tlsWaitsFor)
		defer cancel()
		return nil, n.watchers.skip(func(ctx context.Context) error {
			queued, began := pacer.Waiting(), time.Now()
			err := pacer.Wait(ctx)
			if connlimit.NoteWait(hello.Conn, time.Since(began)); err != nil || !queued || !connlimit.Abandoned(hello.Conn) {
				return err
			}
			pacer.Charge(-tlsPrice)
			return errAbandoned
		})(ctx, hello.Conn)
	}
}

// connectionsWait reports whether clients' connections are in line for a processor.
func (n *node) connectionsWait() bool { return slices.ContainsFunc(n.entrance, (*shard.Pacer).Waiting) }

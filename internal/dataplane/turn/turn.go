// Package turn lets people whose network blocks UDP reach a node over TCP or TLS.
//
// Each node serves TURN for its own media ports and forwards nowhere else. A
// client has one session for each relay, so it needs no shared TURN server, and
// a node's death takes no other node's calls with it.
package turn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/pion/logging"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/control/protocol"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/platform/portmux"
)

const (
	// allocateWithin is how long a connection may stay without an allocation.
	allocateWithin = 15 * time.Second
	// spareChannels are allowed beyond one for each media port. pion closes an allocation's channels
	// in quadratic time, under a lock that every client's packets need.
	spareChannels = 16
)

// MediaPort is one of the node's media sockets.
type MediaPort struct {
	// Advertised is the address in the node's SDP candidates.
	Advertised netip.AddrPort
	// Local is where the node itself reaches the socket: behind a NAT, the
	// advertised address may not work from the inside.
	Local netip.AddrPort
}

// Config describes a node's TURN service. It needs a listener or a SharedURL.
type Config struct {
	// TCP and TLS are plain TCP listeners whose connections are syscall.Conns, or nil. The Server closes them.
	// It tells a connlimit.Listener to keep each connection that has an allocation.
	TCP, TLS net.Listener
	// TCPAddress and TLSAddress are the listeners' advertised host:port.
	TCPAddress, TLSAddress string
	TLSConfig              *tls.Config
	// SharedURL, such as turns:host:443, leads to a port that is shared with HTTP, whose connections come by Serve.
	SharedURL string
	// Media is all that clients may reach.
	Media []MediaPort
	// Tunnels is shared with the shards behind those ports.
	Tunnels *tunnel.Hub
	// Edge is the shards' too, or nil.
	Edge *udp.Edge
	// SpareConnections bounds those that bonds hold beyond one each, so that they keep nobody out. With none left, no bond grows.
	SpareConnections int
}

// Stats counts what a Server holds and what it has refused.
type Stats struct {
	Allocations                                            int
	RefusedConnections, RefusedAllocations, RefusedPackets uint64
	// LatePackets could not leave in time. StalledConnections were cut, as the kernel held a packet for too long.
	LatePackets, StalledConnections uint64
	// ExpiredConnections were cut, as TCP would have sent a resend after its age limit.
	ExpiredConnections uint64
}

// Server is a running TURN service.
type Server struct {
	pion   *pion.Server
	urls   []string
	passes *passes
	conns  *connections
	ports  *mediaPorts
	shared *portmux.Queue
	stop   context.CancelFunc
}

// Start serves TURN on the configured listeners until Close.
func Start(config Config) (*Server, error) {
	if len(config.Media) == 0 {
		return nil, errors.New("turn: no media ports to forward to")
	}
	if config.TLS != nil && config.TLSConfig == nil {
		return nil, errors.New("turn: the TLS listener needs a certificate")
	}
	conns, err := newConnections(allocateWithin, len(config.Media)+spareChannels)
	if err != nil {
		return nil, fmt.Errorf("turn: %w", err)
	}
	conns.edge = config.Edge
	s := &Server{passes: newPasses(), conns: conns}
	s.ports = &mediaPorts{tunnels: config.Tunnels, passes: s.passes, bonds: map[bondKey]*bond{}, maxSpares: int64(config.SpareConnections)}
	s.SetMedia(config.Media)
	var listeners []pion.ListenerConfig
	add := func(listener net.Listener, url string) {
		s.urls = append(s.urls, url+"?transport=tcp")
		listeners = append(listeners, pion.ListenerConfig{
			Listener: listener, RelayAddressGenerator: s.ports, PermissionHandler: s.ports.permits,
		})
	}
	if config.SharedURL != "" {
		s.shared = portmux.NewQueue(&net.TCPAddr{})
		add(s.shared, config.SharedURL)
	}
	if config.TCP != nil {
		add(s.conns.watch(config.TCP), "turn:"+config.TCPAddress)
	}
	if config.TLS != nil {
		listen := tls.NewListener
		if _, err := netip.ParseAddrPort(config.TLSAddress); err == nil {
			listen = portmux.OptionalTLS // Firefox uses TLS only to a host name. The media is encrypted either way.
		}
		add(listen(s.conns.watch(config.TLS), config.TLSConfig), "turns:"+config.TLSAddress)
	}

	// pion's messages carry user names, and strangers could flood them.
	silent := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	s.pion, err = pion.NewServer(pion.ServerConfig{
		Realm:           realm,
		ListenerConfigs: listeners,
		LoggerFactory:   silent,
		AuthHandler:     s.passes.authenticate,
		QuotaHandler:    s.hasPlace,
		// Browsers name no family, and pion would go by how they came. A client that
		// came over IPv6 could then not reach media ports that have only IPv4.
		StrictAddressFamily: len(s.ports.family(true)) > 0,
		EventHandler:        s.events(),
	})
	if err != nil {
		conns.sweep.close()
		return nil, fmt.Errorf("turn: %w", err)
	}
	running, stop := context.WithCancel(context.Background())
	s.stop = stop
	go conns.runSweep(running)
	return s, nil
}

// Serve takes a connection of the shared port, as portmux hands it over.
func (s *Server) Serve(accepted net.Conn, resume func(wrapped net.Conn) net.Conn) {
	if conn := s.conns.admit(accepted); conn != nil {
		s.shared.Put(resume(conn))
	} else {
		_ = accepted.Close()
	}
}

// hasPlace is asked before each allocation, by the goroutine that reads its connection.
func (s *Server) hasPlace(user, _ string, from net.Addr) bool {
	if name, bonded := strings.CutSuffix(user, bondSuffix); bonded && !s.ports.awaitPlace(name, from) {
		s.conns.dismiss(from)
		return false
	}
	return s.passes.hasPlace(user)
}

func (s *Server) events() pion.EventHandler {
	return pion.EventHandler{
		OnAuth: func(from, to net.Addr, _, _, _, _ string, _ bool) { s.conns.countRequest(from, to) },
		OnAllocationCreated: func(from, to net.Addr, _, _, _ string, relayed net.Addr, _ int) {
			s.ports.attach(relayed, s.conns.keep(from, to))
		},
		OnAllocationDeleted: func(from, to net.Addr, _, _, _ string) { s.conns.expire(from, to) },
		OnChannelCreated:    func(from, to net.Addr, _, _, _ string, _, _ net.Addr, _ uint16) { s.conns.countChannels(from, to, 1) },
		OnChannelDeleted:    func(from, to net.Addr, _, _, _ string, _, _ net.Addr, _ uint16) { s.conns.countChannels(from, to, -1) },
	}
}

// Credentials lets a session open allocations for the next two minutes, and keep them until Revoke, which must follow.
func (s *Server) Credentials(session string) protocol.ICEServer {
	return s.credentialsUntil(session, time.Now().Add(credentialLife))
}

func (s *Server) credentialsUntil(session string, expiry time.Time) protocol.ICEServer {
	username, password := s.passes.issue(session, expiry)
	server := protocol.ICEServer{URLs: s.urls, Username: username, Credential: password}
	server.Bond = &protocol.Bond{Connections: askedFor, Username: username + bondSuffix, Credential: s.passes.sign(username + bondSuffix)}
	return server
}

// Revoke voids a session's credentials, and cuts the connections of its allocations. It does not wait.
func (s *Server) Revoke(session string) { s.passes.revoke(session) }

// Stats is for the node's metrics.
func (s *Server) Stats() Stats {
	return Stats{
		Allocations:        s.pion.AllocationCount(),
		RefusedConnections: s.conns.refused.Load(),
		RefusedAllocations: s.passes.refused.Load(),
		RefusedPackets:     s.ports.refused.Load(),
		LatePackets:        s.ports.late.Load(),
		StalledConnections: s.conns.stalled.Load(),
		ExpiredConnections: s.conns.expired.Load(),
	}
}

// Close ends the listeners and every connection.
func (s *Server) Close() error {
	s.stop()
	defer s.conns.closeAll()
	return s.pion.Close()
}

// SetMedia replaces the Config's Media, for allocations that are made from now on.
func (s *Server) SetMedia(ports []MediaPort) { s.ports.ports.Store(&ports) }

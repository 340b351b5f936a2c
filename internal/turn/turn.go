// Package turn lets people whose network blocks UDP reach a node over TCP or TLS.
//
// Each node serves TURN for its own media ports and forwards nowhere else. A
// client has one session for each relay, so it needs no shared TURN server, and
// a node's death takes no other node's calls with it.
package turn

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pion "github.com/pion/turn/v5"

	"github.com/brightbay/brightrelay/internal/protocol"
	"github.com/brightbay/brightrelay/internal/tunnel"
)

const (
	realm = "brightrelay"
	// credentialLife covers a slow join. Every new session gets new credentials.
	credentialLife = 2 * time.Minute
	// maxConnections allows TCP and TLS to a full relay's 4,500 people, and as many on standby.
	maxConnections = 18_000
	// maxAllocationsPerUser allows TCP and TLS on a few interfaces, across a reconnect.
	maxAllocationsPerUser = 16
	// allocateWithin is how long a connection may stay without an allocation.
	allocateWithin = 15 * time.Second
)

// MediaPort is one of the node's media sockets.
type MediaPort struct {
	// Advertised is the address in the node's SDP candidates.
	Advertised netip.AddrPort
	// Local is where the node itself reaches the socket: behind a NAT, the
	// advertised address may not work from the inside.
	Local netip.AddrPort
}

// Config describes a node's TURN service. It needs at least one listener.
type Config struct {
	// TCP and TLS are plain TCP listeners whose connections are syscall.Conns, or nil. The Server closes them.
	TCP, TLS net.Listener
	// TCPAddress and TLSAddress are the listeners' advertised host:port.
	TCPAddress, TLSAddress string
	TLSConfig              *tls.Config
	// Media is all that clients may reach.
	Media []MediaPort
	// Tunnels is shared with the shards behind those ports.
	Tunnels *tunnel.Hub
}

// Stats counts what a Server holds and what it has refused.
type Stats struct {
	Allocations                                            int
	RefusedConnections, RefusedAllocations, RefusedPackets uint64
	// LatePackets could not leave in time. StalledConnections were cut, as the kernel held a packet for too long.
	LatePackets, StalledConnections uint64
}

// Server is a running TURN service.
type Server struct {
	pion   *pion.Server
	urls   []string
	secret string // never leaves the process: only this node checks what it issued
	conns  *connections
	ports  *mediaPorts
	stop   context.CancelFunc

	mu                 sync.Mutex
	allocations        map[string]int // by user
	refusedAllocations atomic.Uint64
}

// Start serves TURN on the configured listeners until Close.
func Start(config Config) (*Server, error) {
	if len(config.Media) == 0 {
		return nil, errors.New("turn: no media ports to forward to")
	}
	if config.TLS != nil && config.TLSConfig == nil {
		return nil, errors.New("turn: the TLS listener needs a certificate")
	}
	s := &Server{
		secret:      rand.Text(),
		conns:       newConnections(maxConnections, allocateWithin),
		ports:       &mediaPorts{ports: config.Media, tunnels: config.Tunnels},
		allocations: map[string]int{},
	}
	var listeners []pion.ListenerConfig
	add := func(listener net.Listener, url string) {
		s.urls = append(s.urls, url+"?transport=tcp")
		listeners = append(listeners, pion.ListenerConfig{
			Listener: listener, RelayAddressGenerator: s.ports, PermissionHandler: s.ports.permits,
		})
	}
	if config.TCP != nil {
		add(s.conns.watch(config.TCP), "turn:"+config.TCPAddress)
	}
	if config.TLS != nil {
		add(tls.NewListener(s.conns.watch(config.TLS), config.TLSConfig), "turns:"+config.TLSAddress)
	}

	// pion's messages carry user names, and strangers could flood them.
	silent := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	var err error
	s.pion, err = pion.NewServer(pion.ServerConfig{
		Realm:           realm,
		ListenerConfigs: listeners,
		LoggerFactory:   silent,
		AuthHandler:     s.authenticate,
		QuotaHandler:    s.withinQuota,
		// Browsers name no family, and pion would go by how they came. A client that
		// came over IPv6 could then not reach media ports that have only IPv4.
		StrictAddressFamily: len(s.ports.family(true)) > 0,
		EventHandler: pion.EventHandler{
			OnAllocationCreated: func(from, to net.Addr, _, user, _ string, relayed net.Addr, _ int) {
				s.ports.attach(relayed, s.conns.keep(from, to))
				s.count(user, 1)
			},
			OnAllocationDeleted: func(from, to net.Addr, _, user, _ string) {
				s.conns.expire(from, to)
				s.count(user, -1)
			},
		},
	})
	if err != nil {
		return nil, fmt.Errorf("turn: %w", err)
	}
	running, stop := context.WithCancel(context.Background())
	s.stop = stop
	go s.conns.pulse.run(running.Done())
	return s, nil
}

// Credentials lets one member open allocations for the next two minutes. The
// user is any string that is the same for all of a member's sessions.
func (s *Server) Credentials(user string) protocol.ICEServer {
	return s.credentialsUntil(user, time.Now().Add(credentialLife))
}

func (s *Server) credentialsUntil(user string, expiry time.Time) protocol.ICEServer {
	// Plain TURN sends the user name in the clear, so it is a pseudonym.
	username := fmt.Sprintf("%d:%s", expiry.Unix(), s.sign("user "+user))
	return protocol.ICEServer{URLs: s.urls, Username: username, Credential: s.sign(username)}
}

func (s *Server) sign(text string) string {
	mac := hmac.New(sha256.New, []byte(s.secret))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// authenticate applies the expiry to new allocations only. A browser renews its
// allocation with the first credentials for as long as the lesson lasts.
func (s *Server) authenticate(request *pion.RequestAttributes) (user string, key []byte, ok bool) {
	until, user, _ := strings.Cut(request.Username, ":")
	expiry, err := strconv.ParseInt(until, 10, 64)
	if err != nil || request.Method == stun.MethodAllocate && time.Now().Unix() > expiry {
		s.refusedAllocations.Add(1)
		return "", nil, false
	}
	return user, pion.GenerateAuthKey(request.Username, realm, s.sign(request.Username)), true
}

func (s *Server) withinQuota(user, _ string, _ net.Addr) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.allocations[user] >= maxAllocationsPerUser {
		s.refusedAllocations.Add(1)
		return false
	}
	return true
}

func (s *Server) count(user string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.allocations[user] += change; s.allocations[user] <= 0 {
		delete(s.allocations, user)
	}
}

// Stats is for the node's metrics.
func (s *Server) Stats() Stats {
	return Stats{
		Allocations:        s.pion.AllocationCount(),
		RefusedConnections: s.conns.refused.Load(),
		RefusedAllocations: s.refusedAllocations.Load(),
		RefusedPackets:     s.ports.refused.Load(),
		LatePackets:        s.ports.late.Load(),
		StalledConnections: s.conns.stalled.Load(),
	}
}

// Close ends the listeners and every connection.
func (s *Server) Close() error {
	s.stop()
	defer s.conns.closeAll()
	return s.pion.Close()
}

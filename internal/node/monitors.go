package node

import (
	"context"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// mostMonitors and their allowance bound what passes the pacers, since anybody may ask for /readyz, and a proxy's address is also its crowd's.
	mostMonitors = 32
	// A connection waits twice: to be accepted, and for TLS.
	monitorWaitsPerSecond, monitorBurst = 4, 16
	// monitorKept spans the slowest usual scrapes.
	monitorKept = 10 * time.Minute
)

// monitors are the addresses that have lately asked for metrics or for health. A new connection shows what it is
// for only after its handshake, so theirs do not wait with a crowd's, just when an operator needs the answer.
type monitors struct {
	mu    sync.Mutex
	known map[netip.Addr]*monitor
}

type monitor struct {
	allowance *rate.Limiter
	askedAt   time.Time
}

func addressOf(hostPort string) netip.Addr {
	address, _ := netip.ParseAddrPort(hostPort) // it is a TCP connection's
	return address.Addr()
}

// note remembers whoever calls a handler.
func (ms *monitors) note(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ms.add(addressOf(r.RemoteAddr))
		next(w, r)
	}
}

func (ms *monitors) add(address netip.Addr) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.known == nil {
		ms.known = map[netip.Addr]*monitor{}
	}
	maps.DeleteFunc(ms.known, func(_ netip.Addr, m *monitor) bool { return time.Since(m.askedAt) > monitorKept })
	if m := ms.known[address]; m != nil {
		m.askedAt = time.Now()
	} else if len(ms.known) < mostMonitors {
		ms.known[address] = &monitor{rate.NewLimiter(monitorWaitsPerSecond, monitorBurst), time.Now()}
	}
}

// addOwn knows a connection from this machine before its first call, which an operator may make only once there is trouble.
func (ms *monitors) addOwn(conn net.Conn) {
	if from := addressOf(conn.RemoteAddr().String()); from == addressOf(conn.LocalAddr().String()) {
		ms.add(from)
	}
}

func (ms *monitors) passes(from net.Addr) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.known[addressOf(from.String())]
	return m != nil && m.allowance.Allow()
}

// watchers keeps those with a key apart, so that strangers cannot take their places.
type watchers struct{ scrapers, probes monitors }

// skip returns a pacer's wait, which a monitor's connection passes.
func (w *watchers) skip(wait func(context.Context) error) func(context.Context, net.Conn) error {
	return func(ctx context.Context, conn net.Conn) error {
		if w.scrapers.addOwn(conn); w.scrapers.passes(conn.RemoteAddr()) || w.probes.passes(conn.RemoteAddr()) {
			return nil
		}
		return wait(ctx)
	}
}

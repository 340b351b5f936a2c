// Package shard runs the media core on real sockets. A shard is one thread, one
// UDP port and the rooms placed on it. Each tick it receives what has arrived,
// lets every active room send, and flushes; that path takes no lock and allocates
// nothing. Other goroutines reach a shard only through its mailbox.
package shard

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/transport"
)

// socketBuffer holds about 45 ms of a full shard's incoming packets.
const socketBuffer = 4 << 20

// Engine is the relay's packet path. It, its Rooms and its Sessions are safe for
// concurrent use. A call returns once it is applied and earlier sends have left.
type Engine struct {
	shards    []*shard
	fastPath  *udp.FastPath // or nil
	filter    *udp.Filter   // or nil
	edge      *udp.Edge     // or nil
	identity  *transport.Identity
	knock     transport.Credentials
	workers   *transport.Workers
	placement *placement
	tunnels   *tunnel.Hub
	joins     *Pacer
	standbys  *Pacer // their handshakes, which no line at this relay has held back

	cutOff   atomic.Bool
	rationed atomic.Bool

	log             *slog.Logger
	priorityRefused sync.Once

	cores      float64
	estimating sync.Mutex
	queueing   queueing
	sharing    sharing
	estimator  *capacity.Estimator
	// affords is the streams of pairs that each shard has time for while the relay is overbooked, and else zero.
	affords atomicFloat
	valve   capacity.Valve
	// withheld is the share of the wanted traffic that the network has no space for.
	withheld atomicFloat
	// taken is the share of the cores that other processes use.
	taken atomicFloat
}

// Start binds the ports and starts the shards.
func Start(config Config) (*Engine, error) {
	e, err := newEngine(config)
	if err != nil {
		return nil, err
	}
	for _, s := range e.shards {
		go s.run()
	}
	if tuned {
		go e.paceCollector()
	}
	return e, nil
}

func newEngine(config Config) (*Engine, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	// Handshakes may use a quarter of the cores at once, so that most shards keep theirs.
	e := &Engine{log: config.Logger, tunnels: tunnel.NewHub(), identity: identity, workers: transport.NewWorkers(Cores() / 4), cores: min(cores, float64(config.Shards))}
	e.joins, e.standbys = &Pacer{spare: e.spareForLessons, price: DialPrice + SessionPrice}, e.NewPacer(handshakePrice)
	e.joins.line.Patient = true
	e.placement = newPlacement(config.Shards)
	e.estimator = capacity.NewEstimator(e.cores, config.Shards)
	e.valve.Network = config.Network
	e.knock = transport.NewCredentials()
	for i := range config.Shards {
		s, err := newShard(e, nthPort(config.Listen, i))
		if err != nil {
			e.release()
			return nil, err
		}
		e.shards = append(e.shards, s)
	}
	e.Advertise(config.Advertise)
	if err := e.openFastPath(config.FastPath); err != nil {
		e.release()
		return nil, fmt.Errorf("%w: %w", ErrFastPath, err)
	}
	if tuned {
		e.openFilter()
	}
	for _, setting := range e.shards[0].conn.Clamped() {
		config.Logger.Warn("the kernel limits the media sockets' buffers, so a busy relay may drop packets",
			"fix", fmt.Sprintf("sysctl -w %s=%d", setting, socketBuffer))
	}
	return e, nil
}

func (e *Engine) openFastPath(devices []string) (err error) {
	if len(devices) == 0 {
		return nil
	}
	e.fastPath, err = udp.OpenFastPath(devices, e.conns(), socketBuffer, e.log)
	for _, conn := range e.conns() {
		conn.Lend()
	}
	return err
}

func (e *Engine) openFilter() {
	var err error
	if e.filter, err = udp.OpenFilter(e.conns(), e.log); err != nil {
		e.log.Warn("the deadline filter is off, so a packet can leave late if the relay is held up",
			"error", err, "fix", "see The deadline filter in docs/deploying.md")
	}
	if e.edge, err = udp.OpenEdge(e.conns(), e.filter); err != nil {
		e.log.Warn("a resend can leave after its age limit", "error", err, "fix", "see docs/kernel.md")
	}
	if err := udp.DropPrivileges(); err != nil {
		e.log.Info("the process keeps its network capabilities", "error", err, "fix", "build it with CGO_ENABLED=0")
	}
}

// Filtered reports whether the kernel drops each packet that would leave late: see udp.Filter.
func (e *Engine) Filtered() bool { return e.filter != nil && e.filter.InForce() }

// Edge is for the node's TURN service.
func (e *Engine) Edge() *udp.Edge { return e.edge }

func (e *Engine) conns() (conns []*udp.Conn) {
	for _, s := range e.shards {
		conns = append(conns, s.conn)
	}
	return conns
}

// release is for shards that never ran.
func (e *Engine) release() {
	for _, s := range e.shards {
		s.release()
	}
}

// complete fills in the defaults and checks the rest.
func (c *Config) complete() error {
	if c.Logger == nil {
		c.Logger = slog.Default()
	}
	if c.Shards <= 0 {
		c.Shards = Cores()
	}
	if len(c.Advertise) == 0 {
		c.Advertise = []netip.AddrPort{c.Listen}
	}
	for _, addr := range c.Advertise {
		if !addr.IsValid() || addr.Addr().IsUnspecified() {
			return errors.New("media needs an advertised address that clients can reach, not " + addr.Addr().String())
		}
	}
	for _, addr := range append([]netip.AddrPort{c.Listen}, c.Advertise...) {
		if int(addr.Port())+c.Shards-1 > math.MaxUint16 {
			return fmt.Errorf("%d media ports do not fit from port %d on", c.Shards, addr.Port())
		}
	}
	return nil
}

func nthPort(first netip.AddrPort, n int) netip.AddrPort {
	if first.Port() == 0 {
		return first
	}
	return netip.AddrPortFrom(first.Addr(), first.Port()+uint16(n))
}

// Close stops the shards and releases their ports. It raises no events.
func (e *Engine) Close() {
	for _, s := range e.shards {
		s.commands.Post(func() { s.stopping = true })
		<-s.stopped
	}
	if e.fastPath != nil {
		e.fastPath.Close()
	}
	e.edge.Close()
	if e.filter != nil {
		e.filter.Close()
	}
}

// Addrs lists every advertised media address of every shard.
func (e *Engine) Addrs() (addrs []netip.AddrPort) {
	for _, s := range e.shards {
		addrs = append(addrs, *s.candidates.Load()...)
	}
	return addrs
}

// Status describes each shard.
func (e *Engine) Status() []Status {
	all := make([]Status, len(e.shards))
	for i, s := range e.shards {
		all[i] = Status{
			Addr:     s.conn.Addr(),
			Overdue:  s.overdue(),
			Busy:     s.shared.busy.Load(),
			Rooms:    int(s.shared.rooms.Load()),
			Sessions: int(s.shared.sessions.Load()),
			Shed:     int(s.shared.shed.Load()),
			Streams:  int(s.shared.streams.Load()),
		}
	}
	return all
}

// Overdue is the largest Status.Overdue.
func (e *Engine) Overdue() (worst time.Duration) {
	for _, s := range e.shards {
		worst = max(worst, s.overdue())
	}
	return worst
}

func (s *shard) overdue() time.Duration {
	now := udp.Now() // first, so that a pause between the two readings is not taken for a stall
	return max(0, now-time.Duration(s.shared.due.Load()))
}

// Stats sums the shards' counters. It never waits for a shard.
func (e *Engine) Stats() (sum Stats) {
	for _, s := range e.shards {
		s.shared.addTo(&sum)
	}
	if e.filter != nil {
		sum.Counters[SendsFiltered] = e.filter.Drops()
	}
	return sum
}

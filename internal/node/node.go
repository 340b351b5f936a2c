// Package node puts one relay together from its settings, and runs it.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/control/cluster"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/dataplane/turn"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/events"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/lab/gate"
	"github.com/brightbay/brightrelay/internal/node/metrics"
	"github.com/brightbay/brightrelay/internal/platform/connlimit"
	"github.com/brightbay/brightrelay/internal/platform/fresh"
	"github.com/brightbay/brightrelay/internal/platform/logqueue"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/web"
)

// lastMessagesWithin lets the last routes and errors reach their clients before the process ends.
const lastMessagesWithin = 100 * time.Millisecond

type node struct {
	*plan
	log     *slog.Logger
	keys    *pki.Keys
	access  map[string]*fresh.Files[[]string] // by file
	chains  chains
	metrics *metrics.Metrics
	clock   *wallclock.Clock

	ports    map[string]*connlimit.Listener
	watchers watchers
	entrance []*shard.Pacer // that a client's connection passes

	turnConnections int // that each of TURN's ports may hold
	engine          *shard.Engine
	turn            *turn.Server // may be nil
	store           *store.Store
	hub             *signal.Hub
	cluster         *cluster.Cluster
	events          *events.Dispatcher // may be nil
	reports         *report.Keeper
	archive         *archive.Bound // may be nil
	settledAt       atomic.Pointer[time.Time]
	recordingsName  atomic.Pointer[room.ArchiveName]

	failed   chan error
	cleanups []func() // run last to first
	// left says that it has drained, and closeMedia may be called before its turn.
	left       bool
	closeMedia func()
}

// Run serves until ctx ends, then drains and stops. It returns early with an
// error if a setting is wrong or a part fails for good.
func Run(ctx context.Context, settings Settings) error {
	return run(ctx, settings, time.Now, net.DefaultResolver.LookupNetIP)
}

func run(ctx context.Context, settings Settings, systemClock func() time.Time, lookUp resolver) error {
	p, err := newPlan(ctx, settings, lookUp)
	if err != nil {
		return err
	}
	n := &node{plan: p, log: newLogger(settings), metrics: metrics.New(), clock: wallclock.New(systemClock), failed: make(chan error, 1)}
	defer func() {
		for _, cleanup := range slices.Backward(n.cleanups) {
			cleanup()
		}
	}()
	if err := n.start(); err != nil {
		return err
	}
	n.log.Info("started", "url", n.URL, "media", n.engine.Addrs())

	select {
	case err := <-n.failed:
		return err
	case err := <-n.store.Failed():
		return fmt.Errorf("the store: %w", err)
	case <-ctx.Done():
	}
	n.leave(context.WithoutCancel(ctx))
	return nil
}

// leave returns once the node can stop without anyone noticing, or its time is up. It serves meanwhile, and is not ready.
func (n *node) leave(ctx context.Context) {
	n.log.Info("draining")
	noticed, deadline := time.After(n.stopDelay), time.Now().Add(n.DrainTimeout)
	drain, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	n.cluster.Leave(drain)
	<-noticed
	// That delay may have used up the time, and the store is asked at least once.
	spared, cancel := context.WithTimeout(ctx, max(time.Until(deadline), store.CallTimeout))
	defer cancel()
	n.cluster.AwaitSpared(spared)
	n.cluster.AwaitDepartures(spared)
	left, _ := n.hub.Sessions()
	n.log.Info("stopping", "sessions_left", left)
	n.left = true
}

// deregister ends every wait for this process, so it must come after its last packet.
func (n *node) deregister() {
	if !n.left || n.staysListed {
		return
	}
	n.closeMedia()
	if n.reports.LeftReports() {
		n.log.Warn("this relay stays on the list until it returns or is forgotten", "reason", "its disk still holds reports")
	} else if err := n.cluster.Deregister(context.Background()); err != nil {
		n.log.Warn("this relay stays on the list until it returns or is forgotten", "reason", err)
	}
}

func newLogger(s Settings) *slog.Logger {
	options := &slog.HandlerOptions{Level: s.LogLevel}
	var handler slog.Handler = slog.NewJSONHandler(logqueue.Stderr(), options)
	if s.LogFormat == "text" {
		handler = slog.NewTextHandler(logqueue.Stderr(), options)
	}
	return slog.New(handler).With("node", s.Name)
}

func (n *node) start() (err error) {
	if err := n.loadKeys(); err != nil {
		return err
	}
	if err := errors.Join(n.prepareEvents(), n.prepareReports()); err != nil {
		return err
	}
	// The store starts only once nothing else can refuse to, since a member that
	// starts must rejoin.
	sockets, err := n.listenAll()
	if err != nil {
		return err
	}
	n.engine, err = shard.Start(shard.Config{
		Shards: n.Shards, Listen: n.mediaListen, Advertise: n.mediaAdvertise, FastPath: n.FastPath, Logger: n.log,
		Network: capacity.Network{Streams: n.Capacity, BitsPerSecond: 1e6 * float64(n.Bandwidth)},
	})
	if errors.Is(err, shard.ErrFastPath) {
		return fmt.Errorf("--fast-path: %w", err)
	} else if err != nil {
		return fmt.Errorf("--media-listen and --media-port: %w", err)
	}
	n.closeMedia = sync.OnceFunc(func() {
		if n.turn != nil {
			_ = n.turn.Close()
		}
		n.engine.Close()
	})
	n.atEnd(n.closeMedia)
	n.guard(sockets)
	if err := n.startTURN(sockets); err != nil {
		return err
	}
	if err := n.openStore(sockets.store); err != nil {
		return err
	}
	n.atEnd(n.deregister)
	n.hub = signal.NewHub(signal.Config{
		Relay: n.Name, Engine: n.engine, Tokens: n.keys.Tokens, Clock: n.clock, ICEServers: n.iceServers, RevokeTURN: n.revokeTURN,
		JudgesTokens:   func() bool { return n.cluster.JudgesTokens() },
		Version:        n.store.Version,
		ReadRoom:       n.store.Get,
		Rewrite:        gate.Rewriter(n.LinkGates, n.URL),
		MaxConnections: n.MaxConnections, ObserveLink: n.metrics.ObserveLink, Report: n.reports.Add, Log: n.log,
	})
	n.startCluster(sockets)
	n.untilEnd(n.followArchive)
	n.untilEnd(n.reports.Run)
	n.untilEnd(n.watchErasures)
	n.atEnd(func() {
		n.hub.Close()
		time.Sleep(lastMessagesWithin)
	})
	n.serveHTTP(sockets)
	n.untilEnd(n.followAddress)
	n.untilEnd(n.deliverEvents)
	return nil
}

func (n *node) atEnd(cleanup func()) { n.cleanups = append(n.cleanups, cleanup) }

func (n *node) fail(err error) {
	select {
	case n.failed <- err:
	default:
	}
}

func (n *node) openStore(listener net.Listener) (err error) {
	config := store.Config{
		Name: n.Name, Members: n.members, Listener: listener, Dir: n.DataDir, Keys: n.keys,
		External: n.StoreEndpoints, HoldAlone: cluster.HoldAlone, Now: n.clock.Now, Log: n.log,
	}
	if n.events != nil {
		config.Delivered = n.events.Delivered
	}
	if len(n.members) == 0 && listener != nil {
		config.Members = map[string]string{n.Name: n.advertised("", listener)}
	}
	if n.StoreCA != "" {
		if config.ExternalTLS, err = n.externalStoreTLS(); err != nil {
			return err
		}
	}
	if n.store, err = store.Open(config); err != nil {
		return fmt.Errorf("the store (--data-dir, --store-members): %w", err)
	}
	n.atEnd(n.store.Close)
	return nil
}

func (n *node) startCluster(sockets *sockets) {
	config := cluster.Config{
		Self: store.Relay{
			Name: n.Name, Zone: n.Zone, Region: n.Region, URL: n.URL, Capacity: n.mostStreams(),
			PeerAddr: n.peerAddress(sockets.calls), Pages: store.Pages{Digest: web.Digest()},
		},
		Store: n.store, Hub: n.hub, Engine: n.engine, Keys: n.keys, Clock: n.clock, StoreMembers: n.store.Members(),
		Heartbeats: sockets.heartbeats, Calls: sockets.calls, DataDir: n.DataDir, RoomExpiry: n.RoomExpiry, ClusterURL: n.ClusterURL, Reports: n.reports, Log: n.log,
		ConnectionsWait: n.connectionsWait,
	}
	if n.events != nil {
		config.OfferEvents, config.NoteReceipts, config.ReachesReceiver = n.events.Offer, n.events.NoteReceipts, n.events.Reaches
	}
	n.cluster = cluster.New(config)
	n.hub.Directory, n.reports.Cluster, n.reports.Registry = n.cluster, n.cluster, n.store
	n.untilEnd(func(ctx context.Context) {
		if err := n.cluster.Run(ctx); err != nil {
			n.fail(err)
		}
	})
}

// untilEnd runs a task beside the node, which ends it and waits for it.
func (n *node) untilEnd(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		task(ctx)
	}()
	n.atEnd(func() {
		cancel()
		<-stopped
	})
}

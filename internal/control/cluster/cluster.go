// Package cluster gives each room its relays. There is no master: each node pings a bounded set
// of peers, and acts on the rooms that name it by compare-and-swap in the store.
//
// The decisions are pure, in packages detect and plan. This one connects them to the store,
// the peers and the signalling hub.
package cluster

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/bills"
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/control/line"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/control/wallclock"
	"github.com/brightbay/brightrelay/internal/dataplane/shard"
	"github.com/brightbay/brightrelay/internal/egress/report"
	"github.com/brightbay/brightrelay/internal/platform/callstream"
	"github.com/brightbay/brightrelay/internal/platform/latest"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/platform/pki"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// writeWithin spans an election in the store. What fails is tried again.
const writeWithin = 3 * time.Second

// nowAtStart makes a time of zero long ago.
const nowAtStart = time.Hour

// Config is what a Cluster needs.
type Config struct {
	// Self is this node's entry in the registry, without Started.
	Self   store.Relay
	Store  *store.Store
	Hub    *signal.Hub
	Engine *shard.Engine
	Keys   *pki.Keys
	Clock  *wallclock.Clock
	// DataDir may be empty.
	DataDir string
	// ClusterURL leads to any node that is ready. It may be empty.
	ClusterURL string
	// StoreMembers names the nodes that embed the store. They count before they have registered.
	StoreMembers []string
	// Heartbeats and Calls are the peer port's two sockets. Run closes them.
	Heartbeats *net.UDPConn
	Calls      net.Listener
	// OfferEvents, unless nil, gets each record of this relay's own rooms. It must not wait.
	OfferEvents func(room.Room)
	// NoteReceipts, unless nil, gets those of the events that other relays have delivered. It must not wait.
	NoteReceipts func([]string)
	// ReachesReceiver, unless nil, reports whether this node can deliver them. It must not wait.
	ReachesReceiver func() bool
	// ConnectionsWait, unless nil, reports whether new connections are in line for a processor.
	ConnectionsWait func() bool
	// Reports is told of each move, and answers other nodes' keepers.
	Reports *report.Keeper
	// RoomExpiry is how long an unused room is kept. Zero means for ever.
	RoomExpiry time.Duration
	Log        *slog.Logger
}

// Cluster is one node's part in the cluster. It is safe for concurrent use.
type Cluster struct {
	config    Config
	name      string
	origin    time.Time // of now
	sealer    sealer
	outlet    *outlet
	peerHTTP  *http.Client
	mirrors   callstream.Client
	line      *line.Line[*joiner]
	jam       jam
	lookingUp atomic.Int64 // dials
	reviewing sync.Mutex   // the line
	readiness *latest.Reading[readiness]
	// unregistered is why the store has yet to take this node's entry.
	unregistered atomic.Pointer[error]
	applying     roomLocks
	departures   departures
	controls     controls
	links        links
	claims       recorders.Claims
	holdings     recorders.Holdings
	ports        portCheck // for checkPorts alone
	// portsSilent says that no witness reached this relay in the last round.
	portsSilent, keysDisputed atomic.Bool
	// questions maps each open question to the channel for its answer.
	questions sync.Map
	// askers maps each room to the last asker whose question came too soon.
	askers sync.Map
	// lastPings maps each peer to the stamp of its last ping.
	lastPings sync.Map
	// emptyInOutage holds when each room was last read as empty: see peek.
	emptyInOutage sync.Map
	// rebuildTellers maps each other store to the first peer that told of it.
	rebuildTellers sync.Map
	// inCompanyUntil is how long a peer of the same store shows that this node is no leftover.
	inCompanyUntil atomic.Int64
	// yielding is held while the store is asked to yield to another.
	yielding sync.Mutex
	bills    *bills.Keeper
	// joined is closed once the node is registered and knows its rooms.
	joined chan struct{}
	// takeoverDue wakes the takeover loop.
	takeoverDue   chan struct{}
	wakeTakeovers func()

	// mu is taken under a lesson's lock, so no lesson is entered with it held.
	mu         sync.Mutex
	planner    *plan.Planner
	addrs      map[string]netip.AddrPort
	counters   map[string]uint64
	awaited    map[string]int
	desertions map[string]desertion // by relay
}

// New returns a Cluster that does nothing until Run.
func New(config Config) *Cluster {
	config.Self.Started = time.Now().UTC()
	c := &Cluster{
		config: config, name: config.Self.Name, origin: time.Now().Add(-nowAtStart),
		sealer:     sealer{config.Keys.Secret("heartbeats")},
		outlet:     newOutlet(config.Heartbeats),
		peerHTTP:   newPeerClient(config.Keys),
		mirrors:    callstream.Client{Dial: mirrorDialler(config.Keys)},
		departures: departures{words: map[leaver]heldWord{}, counts: map[leaver]int{}},
		joined:     make(chan struct{}), takeoverDue: make(chan struct{}, 1),
		addrs: map[string]netip.AddrPort{}, counters: map[string]uint64{}, desertions: map[string]desertion{},
	}
	c.wakeTakeovers, c.planner = mailbox.Ring(c.takeoverDue), plan.New(c.now(), config.Self)
	c.line = line.New(c.admitParties)
	c.readiness = latest.New(plannerWithin, c.readReadiness)
	c.bills = c.newKeeper()
	c.planner.SetEntrances(plan.Entrances{ClusterURL: config.ClusterURL, StoreMembers: config.StoreMembers})
	c.planner.SetTokenKeys(config.Keys.Tokens.IDs())
	c.holdings.Recall(readOwn[map[string]recorders.Spool](config.DataDir, spoolsFile))
	// An alert on a counter's rise misses the first event, unless the counter starts at zero.
	for _, why := range plan.Causes {
		c.counters[takeoverCounter(why)] = 0
	}
	for _, name := range []string{
		"successions", "refused_full", "orphans_claimed", "changes_pending", "writes_failed", "doubtful_visits", "records_outdated", "complaints_ignored",
		"heartbeats_unsent", "heartbeats_rejected", "heartbeats_stale", "peers_unresolved", "leaves_not_copied", "leaves_dropped",
		"dials_passed", "mirror_calls", "mirror_bytes",
	} {
		c.counters[name] = 0
	}
	return c
}

// Run takes part in the cluster until ctx ends, or another process takes this node's name.
func (c *Cluster) Run(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	_ = c.config.Heartbeats.SetWriteBuffer(outletBytes) // the outlet goes by the size that it finds
	var tasks sync.WaitGroup
	tasks.Go(func() { c.serveCalls(ctx) })
	tasks.Go(func() { c.receiveHeartbeats(ctx) })

	registryKnown, roomsKnown := make(chan struct{}), make(chan struct{})
	tasks.Go(func() { c.followRegistry(ctx, sync.OnceFunc(func() { close(registryKnown) }), fail) })
	if received(ctx, registryKnown) {
		tasks.Go(func() { c.followRooms(ctx, sync.OnceFunc(func() { close(roomsKnown) })) })
		tasks.Go(func() { every(ctx, detect.TickEvery, c.tick) })
		tasks.Go(func() { keepProbing(ctx, c.storeIsFar, c.probeStore) })
		tasks.Go(func() { every(ctx, checkRegistryEvery, c.checkRegistry) })
	}
	if received(ctx, roomsKnown) && c.settleClock(ctx) {
		c.noteStart(ctx)
		c.yieldLessons(ctx)
		c.awaitKeysJudged(ctx)
		close(c.joined)
		c.config.Log.Info("joined the cluster")
		tasks.Go(func() { c.runTakeovers(ctx) })
		tasks.Go(func() { every(ctx, detect.PingEvery, c.reviewSpace) })
		tasks.Go(func() { every(ctx, rereadEvery, c.line.Reread) })
		tasks.Go(func() { c.shareLinks(ctx) })
		tasks.Go(func() { every(ctx, reach.UnheardEvery, c.reportUnheard) })
		tasks.Go(func() { every(ctx, plan.WarnEvery, c.warnIfIsolated) })
		tasks.Go(func() { every(ctx, plan.UpkeepEvery, c.upkeep) })
		tasks.Go(func() { every(ctx, plan.UpkeepEvery, c.storeDepartures) })
		tasks.Go(func() { every(ctx, awaitedAfter/2, c.countAwaited) })
		tasks.Go(func() { every(ctx, c.sweepEvery(), func(ctx context.Context) { _ = c.keepTime(ctx) }) })
		tasks.Go(func() { c.bills.Run(ctx) })
		tasks.Go(func() { every(ctx, plan.UpkeepEvery, c.bills.BillLate) })
		tasks.Go(func() { every(ctx, pulseEvery, c.pulse) })
		tasks.Go(func() { every(ctx, checkPortsEvery, c.checkPorts) })
		tasks.Go(func() { every(ctx, reach.UnreachedEvery, c.checkReach) })
		tasks.Go(func() { every(ctx, plan.CheckTokenKeysEvery, c.checkTokenKeys) })
		tasks.Go(func() { every(ctx, plan.CheckTokenKeysEvery, c.noteKeysInUse) })
		tasks.Go(func() { c.logTakeovers(ctx) })
		tasks.Go(func() { c.logStanding(ctx) })
		tasks.Go(func() { c.sweepRooms(ctx) })
	}
	tasks.Wait()
	c.peerHTTP.CloseIdleConnections()
	c.mirrors.Close()
	if parent.Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

// Counters returns counts since the start, under a fixed set of names.
func (c *Cluster) Counters() map[string]uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.counters)
}

func (c *Cluster) count(name string, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counters[name] += uint64(n)
}

// with runs do with the planner to itself.
func (c *Cluster) with(do func(p *plan.Planner, now time.Duration)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do(c.planner, c.now())
}

// ask is with for a question.
func ask[T any](c *Cluster, question func(p *plan.Planner, now time.Duration) T) (answer T) {
	c.with(func(p *plan.Planner, now time.Duration) { answer = question(p, now) })
	return answer
}

func (c *Cluster) now() time.Duration { return time.Since(c.origin) }

func (c *Cluster) hasJoined() bool {
	select {
	case <-c.joined:
		return true
	default:
		return false
	}
}

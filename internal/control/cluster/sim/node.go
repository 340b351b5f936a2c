package sim

import (
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// maxRateError is twenty times that of a poor crystal.
	maxRateError = 0.002
	// maxSkew is what the nodes' vote on the time of day lets through.
	maxSkew = 2 * time.Second
)

// dawn is the true time of day at the start of a run.
var dawn = time.Date(2030, 1, 1, 8, 0, 0, 0, time.UTC)

// place is where a node stands. A datagram takes as long as two are apart.
type place struct {
	region, zone string
	at           time.Duration
}

// node is a machine, with the faults that it has now.
type node struct {
	w    *world
	name string
	place
	card
	cores    float64
	capacity int // the streams that it can carry
	rate     float64
	skew     time.Duration
	process  *process // nil while none runs

	paused              bool
	hitching            bool          // its pauses are too short to break a connection
	stuckAt             time.Duration // a shard has made no progress since then
	starved             bool          // it can carry a quarter of its capacity
	faltering           bool          // it finds itself starved, whatever its load
	mute, deaf          bool          // towards other nodes and the store
	cutFrom             *node         // what it sends there is lost
	side                int           // of a partition
	storeless, shutAway bool          // cut from the store, and from its clients
	watchLag            time.Duration
	loss                float64 // each way, to and from other zones

	// Faults counts those that may cost it rooms, and the last of them ended at faultEnded.
	faults       int
	faultEnded   time.Duration
	overloadedAt time.Duration
}

func (w *world) newNode(name string, at place, capacity int) *node {
	return &node{
		w: w, name: name, place: at, cores: 2, capacity: capacity, faultEnded: -time.Hour,
		rate: 1 + maxRateError*(2*w.random.Float64()-1), skew: w.between(-maxSkew, maxSkew),
	}
}

func (n *node) running() bool { return n.process != nil && !n.paused }

// process is one run of the program on a node. It does what package cluster does, with the same periods.
type process struct {
	*node
	planner *plan.Planner
	origin  time.Duration
	joined  bool
	held    []func() // what has come due during a pause
	watch   []func() // events on their way from the store
	hub

	congestion   reach.Congestion
	congested    bool
	queuedPlaces float64
	medianQueue  time.Duration
}

func (n *node) start() {
	p := &process{node: n, origin: n.w.between(time.Hour, 1000*time.Hour), hub: hub{hosts: map[string]*host{}, signalledAt: n.w.now}}
	p.planner = plan.New(p.now(), p.entry())
	var members []string
	for _, member := range n.w.store.members {
		members = append(members, member.name)
	}
	p.planner.SetEntrances(plan.Entrances{StoreMembers: members})
	n.process = p
	n.w.store.register(p, func() {
		p.every(detect.TickEvery, p.tick)
		p.loop(detect.PingEvery, p.probeStore)
		p.yield(p.now() + plan.YieldWithin)
	})
}

func (n *node) entry() store.Relay {
	return store.Relay{Name: n.name, URL: n.name, Zone: n.zone, Region: n.region}
}

func (p *process) yield(until time.Duration) {
	if p.now() < until && p.planner.Yields(p.now()) {
		p.after(detect.TickEvery, func() { p.yield(until) })
		return
	}
	p.joined = true
	p.every(reach.UnheardEvery, p.reportUnheard)
	p.every(reach.UnreachedEvery, p.askReach)
	p.every(plan.WarnEvery, p.warnIfIsolated)
	p.loop(plan.UpkeepEvery, p.upkeep)
}

func (p *process) now() time.Duration { return p.origin + time.Duration(float64(p.w.now)*p.rate) }

func (p *process) wall() time.Time { return dawn.Add(p.w.now + p.skew) }

func (p *process) ended() bool { return p.process != p }

// after runs do later, unless the process has ended by then. A pause holds it back.
func (p *process) after(delay time.Duration, do func()) { p.w.schedule(delay, event{p, do}) }

// wake runs what a pause held back, in any order, as a scheduler would.
func (p *process) wake() {
	held := p.held
	p.paused, p.held = false, nil
	for _, do := range held {
		p.after(p.w.between(ms, 5*ms), do)
	}
}

func (p *process) every(period time.Duration, do func()) {
	var round func()
	round = func() { do(); p.after(period, round) }
	round()
}

// loop is every for work that takes time. It calls next when it is done.
func (p *process) loop(period time.Duration, do func(next func())) {
	began := p.w.now
	do(func() { p.after(began+period-p.w.now, func() { p.loop(period, do) }) })
}

func (p *process) stall() time.Duration {
	switch {
	case p.stuckAt > 0:
		return p.w.now - p.stuckAt
	case p.overloaded():
		return p.w.between(0, 100*ms)
	}
	return 0
}

func (p *process) trueCapacity() int {
	if p.starved {
		return p.capacity / 4
	}
	return p.capacity
}

func (p *process) overloaded() bool { return p.streams > p.trueCapacity() }

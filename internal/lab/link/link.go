// Package link emulates access links and shared bottlenecks. Its models are
// pure: the time is an argument and chance follows from a seed, so the same code
// serves virtual time and real sockets.
//
// A Link is one direction of one hop. A Pipe carries packets over a person's
// links, a Network builds everyone's links from a scenario, and TCP models a
// connection over them. The proxies put real sockets in front of all that.
package link

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/dataplane/wire"
	"github.com/brightbay/brightrelay/internal/lab/scenario"
	"github.com/brightbay/brightrelay/internal/lab/trace"
)

// reorderHold is how much longer a reordered packet is held.
const reorderHold = 10 * time.Millisecond

// Config describes one direction of a link. The zero Config is a perfect link.
type Config struct {
	Bps                  float64       // zero: unlimited
	Queue                time.Duration // zero: a policer
	Loss                 float64
	Burst, Delay, Jitter time.Duration
	Reorder, Duplicate   float64
	Bucket               time.Duration // a policer's; zero: policerDepth
	ReorderBy            time.Duration // zero: reorderHold
	SparePublished       bool          // published media escapes Loss, but not the queue or an outage
	Stall                scenario.Stall

	Buffer    int           // in bytes; unless zero, it replaces Queue
	Trace     *trace.Trace  // unless nil, the rate, whose mean is Bps
	TraceFrom time.Duration // when it starts
}

// Resolve gives the two directions of a link whose multiples refer to the given rates.
func Resolve(l scenario.Link, subscribedBps, publishedBps float64) (down, up Config) {
	down = Config{
		Queue: l.Queue, Buffer: l.Buffer, Loss: l.Loss, Burst: l.Burst, Delay: l.Delay, Jitter: l.Jitter,
		Reorder: l.Reorder, ReorderBy: l.ReorderBy, Duplicate: l.Duplicate, Stall: l.Stall, Bucket: l.Bucket,
	}
	up = down
	down.Bps, up.Bps, up.SparePublished = l.Down.Of(subscribedBps), l.Up.Of(publishedBps), !l.LossyPublish
	down.Trace, up.Trace = l.Down.Trace, l.Up.Trace
	return down, up
}

// Fate is what a link does with a packet.
type Fate struct {
	// Copies is 0 if the packet is dropped, and 2 if it is duplicated.
	Copies int
	// Due is when it comes out or, if it is dropped, when it would have.
	Due time.Duration
}

// Stats counts a link's packets from its start. Bytes include IP and UDP headers.
type Stats struct {
	Packets, Bytes                 uint64 // offered; cross traffic and competing flows apart
	QueueDrops, Lost, OutageLosses uint64
}

// Link is one direction of one hop: a queue, then stalls, loss and delay. It is safe
// for concurrent use, and callers' clocks may disagree by a few milliseconds.
type Link struct {
	mu         sync.Mutex
	config     Config
	queue      queue
	loss       lossProcess
	random     rand.Rand
	source     rand.PCG // of random; inside the Link, which spares a cache miss
	lastDue    time.Duration
	stallPhase float64 // as a share of the time between stalls
	stats      Stats
	plan       *plan // nil if no event concerns it
}

// New returns a link. Links with the same seed and different ids are independent.
func New(config Config, seed, id uint64) *Link {
	// Bursts have a source of their own, so that they do not move with the traffic.
	seeds := rand.New(rand.NewPCG(seed, id))
	l := &Link{config: config, source: *rand.NewPCG(seeds.Uint64(), seeds.Uint64())}
	l.random, l.loss.random = *rand.New(&l.source), rand.New(rand.NewPCG(seeds.Uint64(), seeds.Uint64()))
	return l
}

// Set changes the link from the next packet on.
func (l *Link) Set(config Config) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.set(config)
}

func (l *Link) set(config Config) {
	if config.Loss != l.config.Loss || config.Burst != l.config.Burst {
		l.loss.started = false
	}
	l.config = config
}

// Stats returns the counts so far.
func (l *Link) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stats
}

// State returns the link's capacity in the next LoadWindow (zero if unlimited) and the wait in its queue.
func (l *Link) State(now time.Duration) (bps float64, queued time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan.advance(l, now)
	return 8 * l.config.carries(now, now+LoadWindow) / LoadWindow.Seconds(), max(0, l.queue.busyUntil-now)
}

// Admit decides the fate of a packet with a UDP payload of the given size.
func (l *Link) Admit(now time.Duration, size int, published bool) Fate {
	size += wire.IPOverhead
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan.advance(l, now)
	config := &l.config
	left, fits := l.queue.enter(config, now, size)
	left = l.afterStall(left)
	dark := l.plan.dark(left)
	l.plan.meter(now, size, config.Bps, true, !fits && !dark)
	l.stats.Packets++
	l.stats.Bytes += uint64(size)

	dropped := Fate{Due: max(l.lastDue, left+config.Delay+config.Jitter/2)}
	switch spared := published && config.SparePublished; {
	case dark:
		l.stats.OutageLosses++
		return dropped
	case !fits:
		l.stats.QueueDrops++
		return dropped
	case !spared && l.loss.loses(config, left):
		l.stats.Lost++
		return dropped
	}
	l.lastDue = max(l.lastDue, left+config.Delay+time.Duration(l.random.Float64()*float64(config.Jitter)))
	fate := Fate{Copies: 1, Due: l.lastDue}
	if l.chance(config.Reorder) {
		fate.Due += cmp.Or(config.ReorderBy, reorderHold)
	}
	if l.chance(config.Duplicate) {
		fate.Copies++
	}
	return fate
}

// afterStall holds a packet that has left the queue, so that a stall cannot fill it.
func (l *Link) afterStall(left time.Duration) time.Duration {
	stall := l.config.Stall
	if stall.For == 0 {
		return left
	}
	into := (left + time.Duration(l.stallPhase*float64(stall.Every))) % stall.Every
	return left + max(0, stall.For-into)
}

func (l *Link) chance(share float64) bool { return share > 0 && l.random.Float64() < share }

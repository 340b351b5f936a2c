package shard

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/prefetch"
	"github.com/brightbay/brightrelay/internal/dataplane/tunnel"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/platform/mailbox"
	"github.com/brightbay/brightrelay/internal/transport"
)

const (
	// sweepInterval is how often timeouts are checked. They are all far longer.
	sweepInterval = time.Second
	// longestSleep bounds how long a shard seems stuck after a pause of the process: Linux then
	// sleeps out what was left of a wait. Peers take 300 ms of that for the relay's death.
	longestSleep = 50 * time.Millisecond
	// PacketLifetime is the longest from the arrival of a publisher's newest packet until any of its packets leaves
	// the socket, also if the process is paused meanwhile. Changes to a room that has moved wait for that
	// long: see signal.MediaLifetime.
	PacketLifetime = media.LongestHold + 500*time.Millisecond
	// maxHold is what that leaves for the outbox. Only a pause of the process takes so long.
	maxHold = PacketLifetime - media.LongestHold
)

// shard is one thread's state. Only that thread may touch what follows the blank line.
type shard struct {
	engine      *Engine
	index       int
	candidates  atomic.Pointer[[]netip.AddrPort]
	connectedAt atomic.Int64    // see Port
	commands    mailbox.Mailbox // to the thread
	chores      chores
	stopped     chan struct{}
	shared      shared

	conn      *udp.Conn
	inlet     *tunnel.Inlet
	fromInlet arrival
	waiter    *udp.Waiter
	outbox    *udp.Outbox
	core      *media.Core
	active    []turn
	state     prefetch.List // of all active rooms
	timers    prefetch.List
	lines     []*arrival // their arrivals
	byUfrag   map[string]*Session
	byProbe   map[probeKey]*Session
	byAddr    map[netip.AddrPort]holder
	bySSRC    map[uint32]*Session // of connected sessions; rooms may clash, and the earlier keeps it
	responder transport.Responder
	testers   pathTesters
	plain     [udp.MaxDatagram]byte // the packet just decrypted

	inboxes     []*inbox // as many as have been needed at once
	inboxesHeld int      // the first ones, where the tick before left the media of resting rooms
	inboxesUsed int      // the next ones, by this tick
	receivedAt  time.Duration
	inletDrops  uint64
	ticks       int // see countTick
	tickedAt    time.Duration

	handshakes      int // running, and not yet done
	awaitsHandshake []*Session
	farewells       farewells
	busyChannels    []*Session // those whose control channel has something to send or repeat
	channelsDue     time.Duration

	nextTick, lastSweep time.Duration
	restsUntil          time.Duration // puts the next tick off, which counts as lateness
	slept               time.Duration // since lastSweep
	meter               meter
	stats               Stats
	stopping            bool
}

func newShard(e *Engine, addr netip.AddrPort) (*shard, error) {
	conn, err := udp.Listen(addr, socketBuffer)
	if err != nil {
		return nil, err
	}
	waiter, err := udp.NewWaiter()
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	waiter.KeepP = tuned
	s := &shard{
		engine:    e,
		index:     len(e.shards),
		stopped:   make(chan struct{}),
		conn:      conn,
		inlet:     e.tunnels.OpenInlet(conn.Addr().Port(), socketBuffer),
		waiter:    waiter,
		outbox:    udp.NewOutbox(),
		core:      media.NewCore(rand.Uint64()),
		byUfrag:   map[string]*Session{},
		byProbe:   map[probeKey]*Session{},
		byAddr:    map[netip.AddrPort]holder{},
		bySSRC:    map[uint32]*Session{},
		lastSweep: udp.Now(),
	}
	s.shared.due.Store(int64(s.lastSweep))
	s.outbox.Dropped = func(to netip.AddrPort, size int) { s.byAddr[to].session.unsent(size) }
	s.commands.Wake = waiter.Wake
	return s, nil
}

func (s *shard) release() {
	_ = s.conn.Close()
	_ = s.waiter.Close()
}

// call runs work on the thread and waits for it, unless the shard has stopped.
// Commands run between ticks, when no media is waiting to be sent.
func (s *shard) call(work func()) { s.commands.Call(work) }

func (s *shard) run() {
	runtime.LockOSThread()
	s.engine.raisePriority()
	s.meter.clocks = openCPUClocks()
	defer s.meter.clocks.close()
	s.meter.from, s.meter.used = udp.Now(), s.meter.clocks.read()
	for !s.stopping {
		s.sleep()
		s.step()
	}
	s.chores.posted.Close()
	s.commands.Close()
	s.commands.Run()
	for _, session := range s.byUfrag {
		session.close()
	}
	s.release()
	close(s.stopped)
}

// sleep waits for the next tick. With no media to carry there are no ticks, and
// it waits for a packet instead. A command ends either wait, but a deferred one only the second.
func (s *shard) sleep() {
	until, wakeOn := max(s.nextTick, s.restsUntil), (*udp.Conn)(nil)
	if len(s.active) == 0 {
		until, wakeOn = min(s.lastSweep+sweepInterval, udp.Now()+longestSleep, s.channelsDue), s.conn
	}
	s.shared.due.Store(int64(until))
	start := udp.Now()
	if len(s.active) == 0 {
		s.meter.pressure = 0 // it may now sleep for long
		s.shared.pressure.Store(0)
	}
	end := start
	// A wake costs more than most commands do, so those that only the next tick needs wait for it.
	if s.commands.Polled.Store(len(s.active) > 0); start < until && (len(s.active) > 0 || !s.commands.Pending()) {
		s.waiter.Wait(until, wakeOn)
		end = udp.Now()
		s.slept += end - start
		s.shared.due.Store(int64(min(until, end)))
	}
	s.noteSleep(start, until, end)
}

// step does all that is due.
func (s *shard) step() {
	idle := len(s.active) == 0
	s.outbox.Deadline = udp.Now() + maxHold
	s.commands.Run()
	now := udp.Now()
	s.chores.run(now)
	if idle {
		s.nextTick, s.restsUntil = now, now
		s.shared.behind.Store(0)
	}
	if now >= max(s.nextTick, s.restsUntil) {
		if !idle {
			s.stats.Lateness.add(now - s.nextTick)
			s.shared.behind.Store(int64(capacity.Behind(s.shared.behind.Load()).After(now-s.nextTick, media.TickInterval)))
		}
		s.nextTick = max(s.nextTick+media.TickInterval, now+media.TickInterval/2)
		s.restsUntil = now + s.meter.cadence.Interval()
		s.meter.ticks++
		s.tick()
	}
	s.pollChannels(now)
	s.flush()
	if now-s.meter.from >= capacity.Window {
		s.endWindow(udp.Now())
	}
	if now-s.lastSweep >= sweepInterval {
		s.sweep(now)
	}
	s.publish()
}

func (s *shard) tick() {
	s.countTick(udp.Now())
	s.core.SetSendMargin(s.outbox.Margin())
	earlier, rested := s.conn.Loan(), false
	s.receive()
	for i := -warmAhead; i < 0; i++ {
		s.warmFrom(i)
	}
	firstReceivedAt := s.receivedAt
	for i := range s.active {
		room := &s.active[i]
		if s.warmFrom(i); s.rests(room) {
			rested = true
			continue
		}
		room.deliver()
		now := udp.Now()
		if now-s.receivedAt > maxUnread {
			s.receive()
			room.deliver()
			now = udp.Now()
		}
		if now > s.outbox.Deadline-maxHold/2 {
			s.flush()
			s.outbox.Deadline = now + maxHold
		}
		if room.media.Tick(now); s.meter.cadence.Filling() && (s.ticks+i)%2 == 0 && room.media.MayRest() {
			room.restsIn = s.ticks + 1 // half of them in each tick, so that ticks stay even for the rest
		}
	}
	if s.receivedAt != firstReceivedAt {
		s.deliverAll()
	}
	if s.conn.Return(earlier); !rested {
		s.conn.Return(s.conn.Loan())
	}
	s.releaseInboxes(rested)
}

// send queues a datagram, which is best built in the outbox's own buffer.
func (s *shard) send(datagram []byte, local netip.Addr, to netip.AddrPort, expires time.Duration) {
	if s.outbox.AddFrom(datagram, local, to, expires); s.outbox.Full() {
		s.flush()
	}
}

func (s *shard) flush() { s.conn.Send(s.outbox) }

func (s *shard) sweep(now time.Duration) {
	for _, session := range s.byUfrag {
		session.checkTimeouts(now)
	}
	s.listState()
	s.shared.busy.Store(1 - float64(s.slept)/float64(now-s.lastSweep))
	s.lastSweep, s.slept = now, 0
}

func (s *shard) count(c Counter) { s.stats.Counters[c]++ }

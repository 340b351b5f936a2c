package shard

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
)

// Load is what the relay can carry, and whether it is coping.
type Load struct {
	// Bounds follow the measured cost of its lessons.
	capacity.Bounds
	// Filling says that a crowd has just come, and that they may soon be higher.
	Filling bool
	// Cores is what the shards can use, by affinity, cgroup quota and their number. It never changes.
	Cores float64
	// Overloaded says that videos are paused for lack of CPU or bandwidth, that packets are rationed, or that a shard runs too seldom to carry its calls.
	Overloaded bool
	// Starved says that it runs too seldom because it is not given its cores, and not because it has used them up.
	Starved bool
	// Saturated says that it is past its full load, so that other work may wait long for a processor.
	Saturated bool
	// Lagging says that a shard's ticks are so far apart, or its socket or inlet so full, that it misses its clients' packets.
	Lagging bool
}

// Load never waits for a shard.
func (e *Engine) Load() Load {
	load := Load{Cores: e.cores, Overloaded: e.rationed.Load()}
	var all capacity.Usage
	var processCPU float64
	var traffic capacity.Traffic
	for _, s := range e.shards {
		all.CPU += s.shared.cpu.Load()
		all.Streams += s.shared.carriedStreams.Load()
		all.People += s.shared.carriedPeople.Load()
		all.Booked += s.shared.carriedBooked.Load()
		if s.shared.streams.Load() > 0 { // an idle shard ends no window
			traffic.Wanted += s.shared.wantedOut.Load()
			traffic.Carried += s.shared.carriedOut.Load()
			traffic.BitsPerSecond += s.shared.bitsOut.Load()
		}
		behind := capacity.Behind(s.shared.behind.Load()).Starved()
		load.Overloaded = load.Overloaded || behind || s.shared.shed.Load() > 0
		load.Lagging = load.Lagging || s.shared.lagging.Load()
		load.Saturated = load.Saturated || s.shared.shed.Load() > 0 && !s.shared.onlyNetwork.Load()
		processCPU = max(processCPU, s.shared.processCPU.Load())
		load.Starved = load.Starved || behind && capacity.Deprived(s.shared.processCPU.Load(), e.cores)
	}
	load.Saturated = load.Saturated || load.Lagging || capacity.Saturated(all.CPU, processCPU, cores)
	if all.Booked >= 1 {
		e.taken.Store(1 - e.sharing.left(udp.Now(), time.Second, e.cores)/e.cores)
	}
	e.estimating.Lock()
	defer e.estimating.Unlock()
	e.withheld.Store(1 - e.valve.Opening(udp.Now(), traffic))
	booked := e.placement.booked()
	load.Bounds = e.estimator.Bounds(udp.Now(), all, booked)
	load.Filling = e.estimator.Filling(booked)
	var affords float64
	if booked.Streams > float64(load.Capacity) {
		affords = max(1, load.Affords/float64(len(e.shards)))
	}
	e.affords.Store(affords)
	return load
}

// Shard is the index, in Engine.Status, of the shard that has the room.
func (r *Room) Shard() int { return r.shard.index }

// meter measures a shard, window by window. It belongs to the shard's thread.
type meter struct {
	from           time.Duration // when the window began
	clocks         cpuClocks
	used           cpuTimes // by then
	drops          uint64   // of the socket and the inlet, by then
	packets, bytes uint64   // sent by then
	slept          time.Duration
	overslept      time.Duration // the part of that which it did not ask for
	ticks          int
	wokeAt         time.Duration
	pressure       capacity.Pressure
	usage          capacity.Usage
	cadence        capacity.Cadence
	shedder        capacity.Shedder
	lender         capacity.Lender
	rooms          []capacity.Room          // in step with shard.active
	places         map[*Room]capacity.Place // of those
}

// noteSleep counts a sleep that was to last until a time. Any longer was spent waiting for the processor.
func (s *shard) noteSleep(start, until, end time.Duration) {
	m := &s.meter
	woke := max(start, min(until, end))
	s.outbox.NoteWait(end-woke, end)
	m.slept, m.overslept = m.slept+end-start, m.overslept+end-woke
	m.pressure, m.wokeAt = m.pressure.After(start-m.wokeAt, woke-start), woke
	s.shared.pressure.Store(float64(m.pressure))
}

// endWindow publishes what the shard has used, and pauses or resumes videos.
func (s *shard) endWindow(now time.Duration) {
	m := &s.meter
	elapsed, used := now-m.from, m.clocks.read()
	worked := used.thread - m.used.thread
	s.shared.threadCPU.Store(float64(worked) / float64(elapsed))
	s.shared.processCPU.Store(float64(used.process-m.used.process) / float64(elapsed))
	priced := worked
	if m.clocks.knowsQueueing() {
		times := capacity.Times{
			Elapsed: elapsed, Awake: elapsed - m.slept, CPU: worked, Queued: used.queued - m.used.queued, Overslept: m.overslept,
			Rivals: time.Duration(s.rivals() * float64(elapsed)),
		}
		worked, priced = times.Worked(), times.Priced(s.engine.taken.Load())
	}
	ownCores, drops := s.engine.cores/float64(len(s.engine.shards)), s.stats.Counters[KernelDrops]+s.inletDrops
	cpu := float64(worked) / float64(elapsed)
	window := capacity.Measure{
		Elapsed: elapsed, Ticks: m.ticks, Busy: max(1-float64(m.slept)/float64(elapsed), cpu/ownCores), Overflowed: drops != m.drops,
	}
	measured := capacity.Usage{CPU: float64(priced) / float64(elapsed) * capacity.Unbatched(window.Period())}
	s.shared.lagging.Store(len(s.active) > 0 && window.Lagging())
	affords := s.engine.affords.Load()
	m.rooms = m.rooms[:0]
	for _, r := range s.active {
		seen := capacity.Room{Loads: r.media.Loads(now), Limit: r.media.VideoLimit(), Watchers: r.media.Watchers()}
		seen.Place = m.lender.Follow(m.places[r.Room], len(r.open), elapsed, affords > 0)
		m.rooms = append(m.rooms, seen)
		measured.Add(&seen, r.peers)
	}
	s.keepPlaces()
	m.usage.Follow(measured, elapsed)
	s.shared.cpu.Store(m.usage.CPU)
	s.shared.carriedStreams.Store(m.usage.Streams)
	s.shared.carriedPeople.Store(m.usage.People)
	s.shared.carriedBooked.Store(m.usage.Booked)

	m.cadence.Follow(cpu / ownCores)
	s.core.SetFilling(m.cadence.Filling())
	if affords > 0 {
		m.lender.Plan(affords, m.rooms)
	}
	heldForNetwork := s.holdToNetwork(elapsed)
	m.shedder.Plan(window, m.rooms)
	s.core.SetThrifty(m.shedder.Thrifty())
	s.core.SetRationed(s.engine.rationed.Load())
	s.limitVideos(m.rooms)
	s.shared.onlyNetwork.Store(heldForNetwork && !m.shedder.Thrifty())
	m.from, m.used, m.drops, m.slept, m.overslept, m.ticks = now, used, drops, 0, 0, 0
}

// holdToNetwork publishes the window's traffic, and reports whether the relay's is past what its network carries.
func (s *shard) holdToNetwork(elapsed time.Duration) bool {
	m, sent := &s.meter, &s.outbox.Stats
	traffic := capacity.TrafficOf(m.rooms, sent.Packets-m.packets, sent.Bytes-m.bytes, elapsed)
	m.packets, m.bytes = sent.Packets, sent.Bytes
	s.shared.wantedOut.Store(traffic.Wanted)
	s.shared.carriedOut.Store(traffic.Carried)
	s.shared.bitsOut.Store(traffic.BitsPerSecond)
	withheld := s.engine.withheld.Load()
	if withheld > 0 {
		capacity.HoldTo((1-withheld)*traffic.Wanted, m.rooms)
	}
	return withheld > 0
}

func (s *shard) keepPlaces() {
	m := &s.meter
	if clear(m.places); m.places == nil {
		m.places = map[*Room]capacity.Place{}
	}
	for i, r := range s.active {
		m.places[r.Room] = m.rooms[i].Place
	}
}

// rivals is the cores that the process's other threads used, of those that may have run on this shard's.
func (s *shard) rivals() float64 {
	others := s.shared.processCPU.Load() - s.shared.threadCPU.Load()
	if float64(len(s.engine.shards)) <= cores { // each has a core of its own
		for _, other := range s.engine.shards {
			if other != s {
				others -= other.shared.threadCPU.Load()
			}
		}
	}
	return max(0, others)
}

func (s *shard) limitVideos(plan []capacity.Room) {
	shed := 0.0
	for i, r := range s.active {
		limit := plan[i].Limit
		if loads := &plan[i].Loads; loads[limit].Out < loads[r.media.VideoLimit()].Out {
			s.count(RoomsShed)
		}
		r.media.LimitVideo(limit)
		shed += plan[i].Shed()
	}
	s.shared.shed.Store(int64(math.Ceil(shed)))
}

type atomicFloat struct{ bits atomic.Uint64 }

func (f *atomicFloat) Load() float64       { return math.Float64frombits(f.bits.Load()) }
func (f *atomicFloat) Store(value float64) { f.bits.Store(math.Float64bits(value)) }

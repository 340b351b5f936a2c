// Package plan makes one relay's decisions in the cluster: where a lesson goes, who stands by
// for it, when to take a room over, and when a change is in force. It has no clock, socket,
// lock or goroutine, so that hundreds of relays can be simulated from a seed.
//
// Each "now" is a time of package detect, on this relay's own clock. "Wall" is the time of day.
package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
)

const (
	// storelessAfter is several elections. A relay without the store for longer
	// can admit nobody, so it gets no new duties.
	storelessAfter = 3 * time.Second
	// shunFor is how long a relay that was starved or unreachable is passed over.
	// It may be empty by then, and would otherwise be the first choice for every room.
	shunFor = time.Minute
	// streamsPerCore turns an operator's bound on a relay's capacity into its share of the load.
	streamsPerCore = 500
)

// Health is what a relay knows of its own packet path.
type Health struct {
	Stall                       time.Duration
	Starved, Saturated, Lagging bool
	// Congested says that most of its clients are behind a queue, Confined that half of their places are not, and Brief that it may be a hitch.
	// QueuedPlaces is the share of those that report a queue, or zero if they are few.
	Congested, Confined, Brief bool
	QueuedPlaces               float64
	Queue                      time.Duration // the median client's
	Capacity                   int           // as measured
	// Reserve is the part of that which new lessons must leave, even if no neighbour's death could need it.
	Reserve int
	// Margin is the part that a neighbour's death must leave, in case the cores slow down too.
	Margin int
	Cores  float64
	// Busy is the share of its time for which each shard works, and Shed the streams that it has paused for lack of CPU.
	Busy            []float64
	Shed            []int
	Streams, People int
	// Jammed is as in a report.
	Jammed bool
	// WriteTakes is how long the last write of joins took.
	WriteTakes time.Duration
	// Delivers and StandbyFull are as in a report.
	Delivers, StandbyFull bool
	MaxConnections        int
	// StoreBehind says that a join's read and write would have no time to spare. StoreAnswered is then how long ago
	// the latest call began that it has answered, which probes are too slow to show.
	StoreBehind   bool
	StoreAnswered time.Duration
}

// Planner is one relay's view of the cluster. It is not safe for concurrent use.
type Planner struct {
	// Peers is for reading verdicts, and for having more peers judged.
	Peers *detect.Detector

	self        store.Relay
	ring        *ring
	neighbours  []string
	sharers     int                      // of this relay's rooms, if it died
	sampled     int                      // the place on the ring that was last pinged for its load
	silentSince map[string]time.Duration // by peer
	rooms       *holdings
	placer      *placer
	lineup      *lineup // of the last round of upkeep
	census      census
	zones       zoneWatch
	regions     regions
	entrances   Entrances
	exposure    Exposure

	health         Health
	fitness        fitness
	reach          reach
	deaf, stopping bool
	shortage       shortage
	overload       overload
	network        network
	intake         intake
	burden         capacity.Burden
	crowded        string // a room
	crowdedAt      time.Duration
	// The times of the last of each. Unreached is word that no client reaches this relay.
	unreached, outOfTouch, storeSeen, storeMissed, heirSeen, chosenAt time.Duration

	takeovers takeovers
}

// New returns the Planner of a relay that has just started, and has just reached the store.
func New(now time.Duration, self store.Relay) *Planner {
	return &Planner{
		Peers: detect.New(), self: self, ring: newRing(nil), rooms: newHoldings(self.Name), placer: newPlacer(),
		silentSince: map[string]time.Duration{}, storeSeen: now, takeovers: newTakeovers(), census: newCensus(),
		regions: newRegions(), zones: newZoneWatch(), overload: overload{spells: map[string]spell{}, pingedAt: map[string]time.Duration{}},
	}
}

// SetRelays takes the whole registry.
func (p *Planner) SetRelays(relays []store.Relay) {
	earlier := p.ring
	p.ring = newRing(relays)
	p.forgetSilences(earlier)
	p.noteDepartures(earlier)
	self, _ := p.ring.relay(p.self.Name)
	p.self.Draining = self.Draining
	p.noteStoreHosts()
}

// Relays returns the registry, in the order of the ring. It must not be changed.
func (p *Planner) Relays() []store.Relay { return p.ring.relays }

// Relay finds an entry of the registry.
func (p *Planner) Relay(name string) (store.Relay, bool) { return p.ring.relay(name) }

// StoreProbed notes when a quorum last answered, and whether it has just done so promptly.
func (p *Planner) StoreProbed(seen time.Duration, prompt bool) {
	p.storeSeen = max(p.storeSeen, seen)
	p.Peers.StoreProbed(p.storeSeen, prompt)
}

// Storeless is the time since a quorum last answered.
func (p *Planner) Storeless(now time.Duration) time.Duration { return now - p.storeSeen }

// Ping is a heartbeat to send.
type Ping struct {
	detect.Ping
	// Unreached says "your clients cannot reach you".
	Unreached bool
	// Struggles says "I work, but my network is full".
	Struggles bool
}

// Tick must be called every detect.TickEvery. It returns the pings that are due.
func (p *Planner) Tick(now time.Duration, health Health) (pings []Ping) {
	if p.health = health; health.StoreAnswered > 0 {
		p.storeSeen = max(p.storeSeen, now-health.StoreAnswered)
	}
	p.shortage.tick(now, health)
	p.placer.writeTakes = health.WriteTakes
	p.noteDrops(now)
	if now-p.chosenAt >= detect.PingEvery-detect.TickEvery/2 {
		p.choosePeers(now)
		p.noteShortages(now)
		p.noteNetwork(now)
		p.noteIntake(now)
		pings = p.callsToDeparted()
	}
	if p.Peers.HearsNobody(now) {
		p.outOfTouch = now
		p.accuse(now)
	}
	if p.Storeless(now) > storelessAfter {
		p.storeMissed = now
	}
	due := p.Peers.Tick(now, health.Stall)
	p.noteSilentZones(now)
	pings = slices.Grow(pings, len(due))
	for _, ping := range due {
		pings = append(pings, Ping{ping, now-p.takeovers.unreached[ping.To] < unreachedFor, p.struggles(now)})
	}
	return pings
}

// Answer returns the contents of the pong to a ping. Stall is that of this relay's shards just now.
func (p *Planner) Answer(now, stall time.Duration, ping Ping) (detect.Report, detect.Testimony) {
	if p.health.Stall = stall; ping.Unreached {
		p.unreached = now
	}
	about := slices.DeleteFunc(slices.Clone(ping.About), func(name string) bool { return name == p.self.Name })
	word := p.Peers.Testify(now, about)
	// A standby that cannot hear its owner cannot learn that it has lost the store, so nobody vouches for such a one.
	for _, name := range about {
		if p.lacksStore(now, name) {
			delete(word.HeardAgo, name)
			word.Silent = append(word.Silent, name)
		}
	}
	return p.Report(now), word
}

// Report describes this relay.
func (p *Planner) Report(now time.Duration) detect.Report {
	r := detect.Report{
		Stall: p.health.Stall, Storeless: p.Storeless(now), Draining: p.Draining(), Stopping: p.stopping, Deaf: p.deaf, Crowded: p.crowded,
		Unfit: p.Unfit(), Missed: p.reach.missed(), Unsignalled: p.reach.unsignalled(), Trial: p.reach.trial, TokenKeys: string(p.fitness.keys),
		Starved: p.shortage.starved(now), Saturated: p.shortage.saturated(now), Halting: p.shortage.halting(now), Away: p.shortage.away,
		Lagging: p.shortage.lagging(now), Congested: p.health.Congested, Queued: p.network.queued(now), Delivers: p.health.Delivers,
		Strain: math.Ceil(10*p.intake.strain) / 10, Wary: !p.invites(), Jammed: p.health.Jammed, Excess: p.burden.Excess(p.rooms.reserved),
		Dropped: now-max(p.network.droppedAt, p.network.overflow.at) < shunFor,
		Shunned: now-p.shortage.starvedAt < shunFor || p.latelyUnreached(now) || p.Lossy(now), Lossy: p.Lossy(now), StaysLossy: p.staysLossy(now),
		Reserved: p.rooms.reserved, Largest: p.rooms.largest(), Capacity: p.bounded(p.health.Capacity), Cores: p.cores(),
		Rooms: p.rooms.owned, StandbyRooms: p.rooms.standbys, People: p.health.People, Streams: p.health.Streams,
		Exposed: p.exposure.NoStandby, NextRegion: p.regions.next[p.self.Region],
	}
	fill := float64(p.rooms.reserved-p.rooms.absent) / float64(max(p.survivable(), 1))
	r.Fill = math.Round(1000*max(fill, float64(p.rooms.seats)/float64(cmp.Or(p.seats(), math.MaxInt)))) / 1000
	if !p.network.full && !p.shortage.present(now) {
		r.Limit = max(p.limit(p.bounded(p.health.Capacity))-p.owed(), 0)
	}
	p.reportSeats(&r)
	return r
}

// cores is this relay's due share of the cluster's load.
func (p *Planner) cores() float64 {
	if bound := p.self.Capacity; bound > 0 {
		return min(p.health.Cores, float64(bound)/streamsPerCore)
	}
	return p.health.Cores
}

// limit is the streams up to which this relay takes new lessons. Members who stay away are booked against its whole capacity,
// and only those who have come against the slack for a death. A class whose first member waits alone is booked for its sound.
func (p *Planner) limit(most int) int {
	shared := most
	if p.sharers > 0 {
		// While relays are down, the margin goes to new lessons. The slack for one more death stays.
		shared = min(most, int(p.census.stretch*float64(p.survivable())))
	}
	return min(min(admissionLimit(shared, p.sharers), p.lessZone())+p.rooms.absent, p.lending(most, p.rooms.waiting))
}

// survivable is the streams up to which a neighbour's death may fill this relay.
func (p *Planner) survivable() int { return p.bounded(p.health.Capacity - p.health.Margin) }

// fullLoad is the streams up to which a zone's loss may fill it. That is rare, and so gets no margin for cores that slow down too.
func (p *Planner) fullLoad() int { return p.bounded(p.health.Capacity - p.health.Reserve) }

// lessZone is the streams that leave space for a share of the largest zone's. Processors have some to spare past
// their full load. A network has none, so the relay that gets the most must fit too.
func (p *Planner) lessZone() int {
	full := p.fullLoad()
	if bound := p.self.Capacity; bound > 0 && p.census.zoneShare < 1 {
		full = min(full, bound-capacity.Unevenness(bound))
	}
	const rounding = 1e-6 // two thirds of 18 are 12
	return int(p.census.zoneShare*float64(full) + rounding)
}

func (p *Planner) bounded(streams int) int { return min(streams, cmp.Or(p.self.Capacity, streams)) }

// reportOf returns the report of a relay that is alive, which may be this one.
func (p *Planner) reportOf(now time.Duration, name string) (detect.Report, bool) {
	if name == p.self.Name {
		return p.Report(now), true
	}
	r, isAlive := p.Peers.ReportOf(now, name)
	r.Cores, r.Capacity = cmp.Or(r.Cores, p.health.Cores), max(r.Capacity, r.Limit)
	return r, isAlive
}

// accepts reports whether a relay is known to be fit for new duties.
func (p *Planner) accepts(now time.Duration, name string) bool {
	r, isAlive := p.reportOf(now, name)
	entry, registered := p.ring.relay(name)
	return isAlive && registered && !entry.Draining && !r.Draining && r.Storeless < storelessAfter
}

// lastResort reports whether only an operator's drain keeps a relay from new duties. A running lesson
// that has nowhere else to go may use it, since that is better than silence.
func (p *Planner) lastResort(now time.Duration, name string) bool {
	r, isAlive := p.reportOf(now, name)
	entry, _ := p.ring.relay(name)
	return isAlive && entry.Draining && !r.Stopping && r.Unfit == "" && r.Storeless < storelessAfter
}

// mayAccept is accepts with the benefit of the doubt for a relay out of view.
func (p *Planner) mayAccept(now time.Duration, name string) bool {
	entry, _ := p.ring.relay(name)
	return p.accepts(now, name) || name != p.self.Name && p.Peers.Unknown(now, name) && !p.silentPeer(now, name) && !entry.Draining
}

func (p *Planner) anyPeer(now time.Duration, test func(detect.Report) bool) bool {
	return slices.ContainsFunc(p.Peers.Watched(), func(name string) bool {
		r, isAlive := p.Peers.ReportOf(now, name)
		return isAlive && test(r)
	})
}

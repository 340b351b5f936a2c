package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A drain moves rooms whose owner still forwards: a few at a time, each once
// its clients are connected to the standby, and past that one's capacity only from a relay that is stopping.
// Only such a relay's rooms go where a client is known not to reach.
const (
	// drainEvery lets each round show in the reports before the next.
	drainEvery = 2 * detect.PingEvery
	// drainPerRound spreads the keyframes over time: 500 rooms a second. Evening out can take longer.
	drainPerRound, evenPerRound = 100, 12
	// drainWaitsFor is how long an owner that must lose a room waits for its clients. Those
	// that have not tried the standby by then, such as plain ones, reconnect cold.
	drainWaitsFor = 3 * time.Second
	// spaceFoundWithin lets a stopping owner give each room a standby that has space for it, if there is one.
	spaceFoundWithin = 8 * time.Second
	// drainEndsAfter outlasts a slow write between two rounds. A later drain waits for the clients afresh.
	drainEndsAfter = 5 * time.Second
	// A room whose clients are being probed keeps its place in the rounds of provedWithin. Others then get their turn.
	provedWithin, proveAgainAfter = 3 * drainEvery, 2 * time.Second
	// staleReadyFor is how long idle connections still look ready after this relay is cut from its clients.
	staleReadyFor = 8 * time.Second

	// Evening out starts when it would take more than all of these from a relay: this share of its
	// streams, this many, and its largest room. Placement alone never leaves such a difference.
	evenShare, evenStreams = 0.125, 8
	// Lessons that come and go make differences that placement mends without a move. So one must last
	// this long, unless it is over this share, as when a relay has less than half of what its peer has.
	evenAfter, evenAtOnce = 15 * time.Second, 0.25
	// It then goes on down to this share, so that it does not start again at once.
	evenedShare = 0.04
	// evenSteps rounds take a relay's excess, which keeps its sixteen standbys from taking it sixteen times.
	evenSteps = spread / 2
	// evenAfterStall keeps lessons off a relay that has lately stood still, heard no peer or none of a zone, missed the store, or lost a room because its clients did not reach it.
	evenAfterStall = 30 * time.Second
	// evenAfterMove leaves alone a lesson whose standbys are still connecting. Even a large difference must
	// last that long, since a relay is emptiest just as a fault takes its rooms.
	evenAfterMove = 5 * time.Second

	// A shard gives rooms away while it is this busy, and this much busier than the relay's mean.
	crowdedBusy, crowdedBeyond = 0.8, 0.2
	// crowdedEvery is one room for each new reading of that.
	crowdedEvery = time.Second
)

type drains struct {
	last        time.Duration
	unevenSince map[string]time.Duration // by owner
	toProve     []string                 // rooms
}

func (d *drains) due(now time.Duration) bool {
	if now-d.last < drainEvery {
		return false
	}
	d.last = now
	return true
}

// reasonToDrain says why a peer should lose some rooms to this relay, if it should.
func (p *Planner) reasonToDrain(now time.Duration, owner string) Cause {
	entry, _ := p.ring.relay(owner) // its own watch may lag
	switch r, isAlive := p.reportOf(now, owner); {
	case !isAlive || p.shortage.starved(now):
		return ""
	case (r.Stopping || r.Unfit != "") && p.lastResort(now, p.self.Name):
		return Draining
	case p.Draining():
		return ""
	case r.Starved && p.shortage.betterOff(now, r) && now-p.unreached >= staleReadyFor:
		return Overloaded
	case r.Draining || entry.Draining || r.StaysLossy && !p.zones.doubtful && !p.Report(now).Shunned:
		return Draining
	case r.Starved || entry.Region != p.self.Region || p.hostsStore(p.self.Name):
		return ""
	case r.Excess > 0 && p.recovered(now) && !p.Lossy(now):
		return Congested
	case p.excess(now, owner, r) > 0 || p.evensWithSpent(now, r) || r.Crowded != "" && p.calm(now):
		return Uneven
	}
	return ""
}

// calm reports whether this relay can be trusted with lessons that are doing well elsewhere.
func (p *Planner) calm(now time.Duration) bool {
	troubledAt := max(p.Peers.LastStall(), p.outOfTouch, p.storeMissed, p.zones.lostAt, p.overload.spells[p.self.Name].last)
	return now-troubledAt > evenAfterStall && !p.Report(now).Shunned && p.shortage.sound(now)
}

// excess is the streams that would make a peer and this relay even if they moved here, or zero if they are even enough.
func (p *Planner) excess(now time.Duration, owner string, theirs detect.Report) float64 {
	ours, unevenSince := p.Report(now), p.takeovers.drains.unevenSince
	since, uneven := unevenSince[owner]
	evening := uneven && now-since >= evenAfter && p.calm(now)
	excess := (float64(theirs.Reserved)*ours.Cores - float64(ours.Reserved)*theirs.Cores) / (ours.Cores + theirs.Cores)
	least := max(evenShare*float64(theirs.Reserved), evenStreams, float64(theirs.Largest))
	if evening {
		least = max(evenedShare*float64(theirs.Reserved), evenStreams/2)
	}
	switch {
	case excess <= least || !p.burden.Allows(ours.Reserved+evenStreams):
		delete(unevenSince, owner)
	case evening:
		return excess
	case excess > evenAtOnce*float64(theirs.Reserved) && uneven && now-since >= evenAfterMove && p.calm(now):
		unevenSince[owner] = now - evenAfter
		return excess
	case !uneven:
		unevenSince[owner] = now
	}
	return 0
}

// drainRound is what one round has taken so far.
type drainRound struct {
	p              *Planner
	now            time.Duration
	self           detect.Report
	rooms, streams int
	people         int
	from           map[string]float64 // streams, by owner
}

func (p *Planner) newDrainRound(now time.Duration) *drainRound {
	return &drainRound{p: p, now: now, self: p.Report(now), from: map[string]float64{}}
}

// takes reports whether a room moves in this round.
func (d *drainRound) takes(h *held, why Cause, present room.Presence) bool {
	streams := 0
	if len(h.Clients) > 0 {
		streams = cost(h.Room)
	}
	ready := len(keep(h.Clients, func(client string) bool { return slices.Contains(present.Ready, client) }))
	var takes, needsProof bool
	if why.optional() {
		// Only this owner knows which clients have left a former one.
		settled := streams > 0 && ready == len(h.Clients) && d.now-max(h.since, h.namedAt) > evenAfterMove && len(h.Former) == 0
		gains := why == Congested || why == Uneven && d.evens(h) || why == Far && h.Surveys(d.p.self.Name) && isNearer(h.Survey.Links, present.Links)
		takes, needsProof = settled && d.rooms < evenPerRound && d.fits(streams, d.limitFor(h)) && gains, true
	} else {
		if d.now-h.drainingAt > drainEndsAfter {
			h.drainingSince = d.now
		}
		h.drainingAt = d.now
		h.noteUnreached(present)
		doubted := d.p.latelyUnreached(d.now) && len(h.Clients) > 0
		waited := d.now-h.drainingSince > drainWaitsFor && len(h.unreached) == 0 && (ready > 0 || !doubted)
		// A starved owner's pictures are frozen, so two who could see each other wait for no third.
		enough := ready == len(h.Clients) || why == Overloaded && ready >= 2 || waited
		enough = enough && (len(h.Clients) == 0 || !d.p.reach.unsignalled())
		// A stopping owner's last rooms would come here anyway, and then as from a crash.
		owner, _ := d.p.reportOf(d.now, h.Owner)
		mustGo := owner.Stopping && d.now-h.drainingSince > spaceFoundWithin
		// Admission has lent the slack against members who stay away, so a move that cannot wait counts only those who have come.
		streams = min(streams, len(h.Clients)*(len(h.Clients)-1))
		enough = enough && (d.p.seats() == 0 || len(h.Clients) == 0 || d.p.health.People+d.people+len(h.Clients) <= d.p.seats())
		takes = d.rooms < drainPerRound && (mustGo || enough && d.fits(streams, d.capacityFor(why, owner)+d.p.rooms.absent))
		needsProof = doubted && !mustGo
	}
	if takes && needsProof && present.Unproven {
		d.awaitProof(h, streams)
		return false
	}
	if takes {
		d.reserve(h, streams)
	}
	return takes
}

// noteUnreached remembers a failed try until that client connects or leaves, since it has no session here between its tries.
func (h *held) noteUnreached(present room.Presence) {
	h.unreached = keep(h.Clients, func(client string) bool {
		return slices.Contains(present.Unreached, client) || slices.Contains(h.unreached, client) && !slices.Contains(present.Ready, client)
	})
}

// latelyUnreached reports whether other rooms' clients have missed this relay. Its idle connections then prove nothing.
func (p *Planner) latelyUnreached(now time.Duration) bool {
	return now-p.unreached < shunFor || p.reach.missed()
}

func (d *drainRound) reserve(h *held, streams int) {
	d.rooms, d.streams, d.people = d.rooms+1, d.streams+streams, d.people+len(h.Clients)
	d.from[h.Owner] += float64(streams)
}

// awaitProof has a room's clients probed. A move that can wait must know that they reach this relay now.
func (d *drainRound) awaitProof(h *held, streams int) {
	if drains := &d.p.takeovers.drains; d.now-h.provingAt > proveAgainAfter {
		h.provingAt, drains.toProve = d.now, append(drains.toProve, h.ID)
	}
	if d.now-h.provingAt < provedWithin {
		d.reserve(h, streams)
	}
}

// ToProve returns, once, the rooms that Decide would take if their clients answered a probe.
func (p *Planner) ToProve() (ids []string) {
	ids, p.takeovers.drains.toProve = p.takeovers.drains.toProve, nil
	return ids
}

func (d *drainRound) fits(streams, limit int) bool {
	return streams == 0 || d.self.Reserved+d.streams+streams <= limit
}

// capacityFor keeps the margin from a starved owner that still runs most of the time, since what slows it may be slowing this relay too.
func (d *drainRound) capacityFor(why Cause, owner detect.Report) int {
	if why == Overloaded && owner.Away < mostlyAway {
		return min(d.self.Capacity, d.p.health.Capacity-d.p.health.Margin)
	}
	return d.self.Capacity
}

// limitFor lets a room use the slack only if its owner offers it while shedding video, and so has no limit left.
func (d *drainRound) limitFor(h *held) int {
	self := d.self
	if owner, _ := d.p.reportOf(d.now, h.Owner); owner.Crowded == h.ID && owner.Limit == 0 {
		self.Limit = d.p.lending(self.Capacity, d.p.rooms.waiting)
	}
	return limitWithSeats(self, h.Room)
}

func (d *drainRound) evens(h *held) bool {
	owner, _ := d.p.reportOf(d.now, h.Owner)
	excess, taken := d.p.excess(d.now, h.Owner, owner), d.from[h.Owner]
	return h.ID == owner.Crowded || d.p.evensWithSpent(d.now, owner) && d.p.lighter(owner, d.streams+cost(h.Room)) ||
		float64(cost(h.Room)) <= excess && (taken == 0 || taken+float64(cost(h.Room)) <= excess/evenSteps)
}

// chooseCrowded offers the standbys one room of a shard that has long shed video, or is far busier than the others.
// A room's shard is its port, so only a move can change it.
func (p *Planner) chooseCrowded(now time.Duration, running []*held, presence map[string]room.Presence) {
	if now-p.crowdedAt < crowdedEvery {
		return
	}
	p.crowded, p.crowdedAt = "", now
	shard, found := p.crowdedShard(now)
	if !found {
		return
	}
	onShard := slices.DeleteFunc(slices.Clone(running), func(h *held) bool { return len(h.Clients) == 0 || presence[h.ID].Shard != shard })
	if len(onShard) > 1 { // a lone room would crowd any shard
		if playing := slices.DeleteFunc(slices.Clone(onShard), func(h *held) bool { return len(h.Clients) == 1 }); len(playing) > 0 {
			onShard = playing
		}
		p.crowded = onShard[int(now/crowdedEvery)%len(onShard)].ID
	}
}

func (p *Planner) crowdedShard(now time.Duration) (shard int, found bool) {
	if p.shortage.sheddingLasts(now) {
		return slices.Index(p.health.Shed, slices.Max(p.health.Shed)), true
	}
	if len(p.health.Busy) == 0 {
		return 0, false
	}
	most, sum := slices.Max(p.health.Busy), 0.0
	for _, busy := range p.health.Busy {
		sum += busy
	}
	return slices.Index(p.health.Busy, most), most >= crowdedBusy && most-sum/float64(len(p.health.Busy)) >= crowdedBeyond
}

package plan

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/control/capacity"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// awaitedFor is how long a room that was placed here counts as running before its first client has come.
	awaitedFor = 5 * time.Second
	gathersIn  = capacity.GathersIn
)

// holdings is a relay's copy of the rooms that name it, with running totals.
// Records reach it from the watch, from peers and from its own writes, in any order.
type holdings struct {
	relay string
	held  map[string]*held
	// watched is the revision up to which the watch has been applied. gone has the rooms that were lost after it, and when.
	watched int64
	gone    map[string]int64

	// yieldedAt is when a standby last took a room of this relay's.
	yieldedAt time.Duration

	owned, standbys int
	// reserved is the cost of the owned rooms that are running, and bySize counts those by cost.
	reserved int
	awaited  int // the part of it with no client yet
	absent   int // the part of it for members who did not come with the others
	// Waiting is the part of that for rooms whose first member is still alone.
	waiting int
	seats   int // of the same rooms as reserved
	bySize  map[int]int
	// partners counts, for each peer, the rooms that we both serve, and owners those of them that are its own.
	partners, owners map[string]int
	// backed is the cost, for each peer, of its running rooms whose first standby this relay is.
	backed map[string]int
}

type held struct {
	room.Room
	since    time.Duration // when this relay first saw it at this epoch
	namedAt  time.Duration // when it last came to serve it
	grewAt   time.Duration // when it last gained a client
	absent   int           // streams
	running  bool
	entered  bool // a client has come, at this epoch
	gathered bool // and a second
	arrival  Arrival
	surveys  surveys

	// These are zero while they do not hold.
	taking                    Cause
	complainedAt              time.Duration
	drainingSince, drainingAt time.Duration
	unreached                 []string // clients whose last try of this relay was in vain
	provingAt                 time.Duration
	coldSince                 time.Duration // the first standby is, and the second is not
	tradedAt                  time.Duration // its first standby was changed for pairs
	exposedSince              time.Duration // it has no warm standby
	unheardAt                 time.Duration // it last had lost touch
	// As the second standby, this relay has had cause to take the room from the one to the other.
	causeSince, causeAt time.Duration
}

func newHoldings(relay string) *holdings {
	return &holdings{
		relay: relay, held: map[string]*held{}, gone: map[string]int64{}, bySize: map[int]int{},
		partners: map[string]int{}, owners: map[string]int{}, backed: map[string]int{},
	}
}

// Put takes a record from Latest, once it is in force. If that completes a takeover, it returns the cause.
func (p *Planner) Put(now time.Duration, r room.Room) (taken Cause) {
	hs := p.rooms
	h := hs.held[r.ID]
	switch {
	case p.Lost(r) || h != nil && r.Revision < h.Revision:
		return ""
	case !slices.Contains(r.Relays(), hs.relay):
		if h != nil {
			p.Remove(r.ID, r.Revision)
		}
		return ""
	case h == nil:
		h = &held{}
		hs.held[r.ID] = h
	}
	hs.tally(h, -1)
	if r.Tenure() != h.Tenure() {
		var arrival Arrival
		if r.Owner == hs.relay {
			taken, arrival = h.taking, Arrival{At: now, From: h.Owner, Cause: h.taking, Clients: h.Clients}
		}
		if h.Owner == hs.relay && len(r.Complained) > 0 && !maps.EqualFunc(r.Complained, h.Complained, time.Time.Equal) {
			p.outOfTouch = now
		}
		if h.Owner == hs.relay && r.Owner != "" && h.IsSame(r) {
			hs.yieldedAt = now
		}
		*h = held{since: now, arrival: arrival}
	}
	if !h.Serves(hs.relay) {
		h.namedAt = now
	}
	if len(r.Clients) > len(h.Clients) {
		h.grewAt = now
	}
	h.Room = r
	hs.tally(h.weighed(now), 1)
	if r.Owner == hs.relay && len(r.Clients) > 0 {
		p.placer.reported(r.ID)
	}
	return taken
}

// Arrival is the takeover that brought a room to this relay.
type Arrival struct {
	At      time.Duration
	From    string
	Cause   Cause
	Clients []string // those who were in the room then
}

// Arrival returns the takeover by which this relay owns a room, if it was by one.
func (p *Planner) Arrival(id string) (Arrival, bool) {
	if h := p.rooms.held[id]; h != nil && h.arrival.Cause != "" {
		return h.arrival, true
	}
	return Arrival{}, false
}

// Successor names the relay to which a stored room takes a lesson from this one, if it does. Ask before Put, and
// hand that relay the record: the store may fail between telling the two, and then neither would serve.
func (p *Planner) Successor(r room.Room) string {
	h := p.rooms.held[r.ID]
	if h == nil || h.Owner != p.self.Name || r.Owner == h.Owner || r.Identity != h.Identity || r.Epoch <= h.Epoch || len(h.Clients) == 0 {
		return ""
	}
	return r.Owner
}

// Remove notes that a room did not name this relay at a revision.
func (p *Planner) Remove(id string, revision int64) {
	hs := p.rooms
	if h := hs.held[id]; h != nil {
		if revision < h.Revision {
			return
		}
		hs.tally(h, -1)
		delete(hs.held, id)
	}
	hs.gone[id] = max(revision, hs.gone[id])
}

// Room returns what this relay holds of a room. It must not be changed.
func (p *Planner) Room(id string) (room.Room, bool) {
	if h := p.rooms.held[id]; h != nil {
		return h.Room, true
	}
	return room.Room{}, false
}

// Rooms lists the IDs of the held rooms that pass a test.
func (p *Planner) Rooms(test func(*room.Room) bool) (ids []string) {
	for _, h := range p.rooms.where(func(h *held) bool { return test(&h.Room) }) {
		ids = append(ids, h.ID)
	}
	return ids
}

// where lists rooms in an order that is fixed, but mixed. Like ids often have like links, and a relay
// that returns gets the first rooms of this order, so it could otherwise get all of the dearest.
func (hs *holdings) where(test func(*held) bool) (list []*held) {
	for _, h := range hs.held {
		if test(h) {
			list = append(list, h)
		}
	}
	slices.SortFunc(list, func(a, b *held) int {
		return cmp.Or(cmp.Compare(xxhash.Sum64String(a.ID), xxhash.Sum64String(b.ID)), cmp.Compare(a.ID, b.ID))
	})
	return list
}

// longestSettled returns those of the rooms that are held, with the ones that have just moved last.
func (hs *holdings) longestSettled(ids iter.Seq[string]) (list []*held) {
	for id := range ids {
		if h := hs.held[id]; h != nil {
			list = append(list, h)
		}
	}
	slices.SortFunc(list, func(a, b *held) int { return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.ID, b.ID)) })
	return list
}

func (h *held) weighed(now time.Duration) *held {
	h.entered, h.gathered = h.entered || len(h.Clients) > 0, h.gathered || len(h.Clients) > 1
	h.running = len(h.Clients) > 0 || !h.entered && now-h.since < awaitedFor && !h.Closed
	// A room that has just moved may have lost its clients only for a moment.
	if n := len(h.Clients); n > 0 && now-h.grewAt >= gathersIn && len(h.Former) == 0 {
		h.absent = max(0, cost(h.Room)-capacity.Streams(n, 0))
	} else {
		h.absent = 0
	}
	return h
}

// age lets go of what was only kept for a while.
func (hs *holdings) age(now time.Duration) {
	for _, h := range hs.held {
		if h.running && h.Owner == hs.relay && len(h.Clients)*(len(h.Clients)-1) < cost(h.Room) {
			hs.tally(h, -1)
			hs.tally(h.weighed(now), 1)
		}
	}
}

// owed is the cost of the lessons that this relay may be about to take over. No new one gets their space.
func (p *Planner) owed() (streams int) {
	for name := range p.silentSince {
		streams += p.rooms.backed[name]
	}
	return streams
}

func (hs *holdings) largest() (most int) {
	for size := range hs.bySize {
		most = max(most, size)
	}
	return most
}

func (hs *holdings) tally(h *held, sign int) {
	switch {
	case !h.Serves(hs.relay):
		return
	case h.Owner != hs.relay:
		hs.standbys += sign
		if add(hs.owners, h.Owner, sign); h.Standby == hs.relay && len(h.Clients) > 0 {
			add(hs.backed, h.Owner, sign*cost(h.Room))
		}
	case h.running:
		hs.reserved += sign * cost(h.Room)
		hs.seats += sign * seatsOf(h.Room)
		hs.absent += sign * h.absent
		if len(h.Clients) == 0 {
			hs.awaited += sign * cost(h.Room)
		} else if !h.gathered && len(h.Former) == 0 {
			hs.waiting += sign * h.absent
		}
		add(hs.bySize, cost(h.Room), sign)
		fallthrough
	default:
		hs.owned += sign
	}
	for _, partner := range append(h.Standbys(), h.Owner) {
		if partner != hs.relay {
			add(hs.partners, partner, sign)
		}
	}
}

func add[K comparable](counts map[K]int, key K, n int) {
	if counts[key] += n; counts[key] == 0 {
		delete(counts, key)
	}
}

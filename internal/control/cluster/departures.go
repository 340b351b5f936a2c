package cluster

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/plan"
	"github.com/brightbay/brightrelay/internal/control/signal"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// departureAgainAfter is how often a word looks for the takeover of an owner that still lists its client.
	departureAgainAfter = time.Second
	// departuresWithin is how long a relay that is stopping stays for the words that it holds.
	departuresWithin = signal.MediaLifetime + writeWithin
	// maxUnprovenWords is how many a member may have here before one that came by no session is dropped. Any token can name
	// any client, and without a quorum no word is settled. A room lists far fewer of one member's clients.
	maxUnprovenWords = 128
)

// departures are the clients' words that no owner will store. This relay may be none of their rooms'.
type departures struct {
	mu     sync.Mutex
	words  map[leaver]heldWord
	counts map[leaver]int // by member
}

type leaver struct{ room, client string }

func (l leaver) member() leaver {
	l.client, _, _ = strings.Cut(l.client, "/")
	return l
}

type heldWord struct {
	room.Departure
	due time.Time
	// onlyCopy says that no other relay has been given it.
	onlyCopy bool
}

// Left implements signal.Directory.
func (c *Cluster) Left(d room.Departure, delay time.Duration) {
	if word := (heldWord{d, time.Now().Add(delay), d.Below == room.EveryEpoch && delay > 0}); delay > 0 {
		c.holdUnproven(word)
	} else {
		c.departures.hold(word)
	}
}

func (c *Cluster) holdUnproven(word heldWord) {
	if c.departures.full(word.Departure) {
		c.count("leaves_dropped", 1)
	} else {
		c.departures.hold(word)
	}
}

func (ds *departures) full(d room.Departure) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.counts[leaver{d.Room, d.Client}.member()] >= maxUnprovenWords
}

func (ds *departures) hold(d heldWord) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	who := leaver{d.Room, d.Client}
	if held, known := ds.words[who]; held.Below < d.Below || held.Below != room.EveryEpoch && held.Identity != d.Identity {
		if ds.words[who] = d; !known {
			ds.counts[who.member()]++
		}
	}
}

// toCopy returns, once, each word of which this relay has the only copy.
func (ds *departures) toCopy() (words []room.Departure) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for who, held := range ds.words {
		if held.onlyCopy {
			held.onlyCopy = false
			ds.words[who], words = held, append(words, held.Departure)
		}
	}
	return words
}

// copyLeaves has a peer hold them too, since none can be stored before signal.MediaLifetime has passed.
func (c *Cluster) copyLeaves(leaves []room.Departure) {
	for _, peer := range ask(c, (*plan.Planner).StayersFirst) {
		ctx, cancel := c.callContext(context.Background(), peer, tellWithin)
		_, err := c.tell(ctx, tell{addressee: addressee{peer}, Leaves: leaves})
		if cancel(); err == nil {
			return
		}
	}
	c.count("leaves_not_copied", len(leaves))
}

// holdCopies counts their time from now, which is later than they were said.
func (c *Cluster) holdCopies(leaves []room.Departure) {
	for _, d := range leaves {
		c.holdUnproven(heldWord{Departure: d, due: time.Now().Add(signal.MediaLifetime)})
	}
}

// ripe lists the words that are due, by room.
func (ds *departures) ripe() map[string][]room.Departure {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	byRoom := map[string][]room.Departure{}
	for _, held := range ds.words {
		if time.Now().After(held.due) {
			byRoom[held.Room] = append(byRoom[held.Room], held.Departure)
		}
	}
	return byRoom
}

// settle keeps a word until the store shows that it matters no more.
func (ds *departures) settle(d room.Departure, result store.Result) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	switch who := (leaver{d.Room, d.Client}); {
	case ds.words[who].Departure != d: // the client has said more since
	case result.Err == nil && !d.Matters(result.Room), errors.Is(result.Err, store.ErrNotFound), errors.Is(result.Err, store.ErrUnreadable):
		delete(ds.words, who)
		if ds.counts[who.member()]--; ds.counts[who.member()] == 0 {
			delete(ds.counts, who.member())
		}
	default:
		ds.words[who] = heldWord{Departure: d, due: time.Now().Add(departureAgainAfter)}
	}
}

func (ds *departures) any() bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return len(ds.words) > 0
}

func (c *Cluster) storeDepartures(ctx context.Context) {
	said := c.departures.toCopy()
	c.forwardLeaves(ctx, said)
	if leaves := append(c.config.Hub.LeavesToCopy(), said...); len(leaves) > 0 {
		go c.copyLeaves(leaves)
	}
	ripe := c.departures.ripe()
	var rooms []room.Room
	for id := range ripe {
		rooms = append(rooms, room.Room{ID: id})
	}
	c.config.Store.UpdateKnown(ctx, rooms, func(r *room.Room) error {
		for _, d := range ripe[r.ID] {
			if d.Apply(r) {
				r.Attend(c.config.Clock.Now())
			}
		}
		return nil
	}, func(results []store.Result) {
		for _, result := range results {
			for _, d := range ripe[result.ID] {
				c.departures.settle(d, result)
			}
			// What still matters is a word on the owner's own list.
			if result.Err == nil && slices.ContainsFunc(ripe[result.ID], func(d room.Departure) bool { return d.Matters(result.Room) }) {
				go c.releaseIfOrphaned(ctx, result.Room)
				go c.tellOwnerOfLeaves(result.Room, ripe[result.ID])
			}
		}
	})
}

// releaseIfOrphaned lets a word count where no standby is left to take over. A join would release
// the room too, but none is let in to one that is deleted, or by a member who is removed.
func (c *Cluster) releaseIfOrphaned(ctx context.Context, orphan room.Room) {
	if !c.orphaned(ctx, orphan) {
		return
	}
	c.count("orphans_claimed", 1)
	if _, err := c.config.Store.Update(ctx, orphan.ID, func(r *room.Room) error { plan.ReleaseOrphan(r, orphan); return nil }); err != nil {
		c.count("writes_failed", 1) // the word is tried again
	}
}

// AwaitDepartures keeps a relay that is stopping from taking a client's word with it. It must be the last wait, since the relay hears clients in all the others.
func (c *Cluster) AwaitDepartures(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, departuresWithin)
	defer cancel()
	until(ctx, func() bool {
		return !c.config.Hub.HoldsDepartures() && !c.departures.any() || ask(c, (*plan.Planner).Storeless) > writeWithin
	})
}

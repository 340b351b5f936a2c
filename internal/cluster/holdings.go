package cluster

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// rememberGoneFor is far longer than any read takes to be applied.
const rememberGoneFor = time.Minute

// holdings is a relay's copy of the rooms that name it, with running totals.
// Records reach it from the watch, from peers and from its own writes, in any order.
type holdings struct {
	relay string
	held  map[string]held
	gone  map[string]goneRoom

	owned, standbys int
	// reserved is the cost of the owned rooms, and running of those with clients.
	reserved, running int
	// partners counts, for each peer, the rooms of which one of us is the other's standby.
	partners map[string]int
}

type held struct {
	room.Room
	since time.Duration // when this relay first saw it at this epoch
}

type goneRoom struct {
	revision int64
	at       time.Duration
}

func newHoldings(relay string) *holdings {
	return &holdings{relay: relay, held: map[string]held{}, gone: map[string]goneRoom{}, partners: map[string]int{}}
}

// put keeps a record, unless a later one has been seen.
func (h *holdings) put(now time.Duration, r room.Room) {
	old, known := h.held[r.ID]
	if r.Revision <= max(old.Revision, h.gone[r.ID].revision) {
		return
	}
	if !slices.Contains(r.Relays(), h.relay) {
		if known {
			h.remove(now, r.ID, r.Revision)
		}
		return
	}
	next := held{r, old.since}
	if !known || r.Epoch != old.Epoch {
		next.since = now
	}
	h.tally(old.Room, -1)
	h.tally(r, 1)
	h.held[r.ID] = next
}

// remove notes that a room did not name the relay at a revision.
func (h *holdings) remove(now time.Duration, id string, revision int64) {
	if old := h.held[id]; revision >= max(old.Revision, h.gone[id].revision) {
		h.tally(old.Room, -1)
		delete(h.held, id)
		h.gone[id] = goneRoom{revision, now}
	}
}

func (h *holdings) forgetGone(now time.Duration) {
	for id, gone := range h.gone {
		if now-gone.at > rememberGoneFor {
			delete(h.gone, id)
		}
	}
}

func (h *holdings) tally(r room.Room, sign int) {
	var partner string
	switch h.relay {
	case r.Owner:
		partner = r.Standby
		h.owned += sign
		h.reserved += sign * cost(r)
		if len(r.Clients) > 0 {
			h.running += sign * cost(r)
		}
	case r.Standby:
		partner = r.Owner
		h.standbys += sign
	}
	if partner == "" {
		return
	}
	if h.partners[partner] += sign; h.partners[partner] == 0 {
		delete(h.partners, partner)
	}
}

package signal

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// A client says "switched" or "leave" only once, and changes to its room wait for that word. So a relay keeps it
// until a record shows that it matters no more. The owner stores it with its upkeep. Any other relay passes it to the Directory.

const (
	// ownerStoresWithin is how long a word that has come into force is left to the owner.
	ownerStoresWithin = 500 * time.Millisecond
	// maxDepartures of one client are kept apart. A further one replaces the last, which only makes that count later.
	maxDepartures = 8
)

// departure is the lesson's part of a room.Departure.
type departure struct {
	below  uint64
	at     time.Time
	copied bool // see LeavesToCopy
}

// switched takes that message. A client may hear of a standby's takeover from another node before the standby does.
func (l *lesson) switched(s *session, epoch uint64) {
	if s.active && l.owned() {
		epoch = min(epoch, l.record.Epoch) // its session serves no later one
	}
	l.departed(s, min(epoch, room.EveryEpoch-1))
}

func (l *lesson) departed(s *session, below uint64) {
	if below <= s.switched || s.identity != l.record.Identity {
		return
	}
	s.switched = below
	l.lastBusy = time.Now()
	client, known := s.client, l.departures[s.client]
	if len(known) > 0 && known[len(known)-1].below >= below || !l.mayMatter(client, below) {
		return
	}
	l.departures[client] = append(known[:min(len(known), maxDepartures-1)], departure{below: below, at: time.Now()})
	l.after(MediaLifetime+ownerStoresWithin, func() { l.passOn(client, below) })
}

func (l *lesson) word(client string, below uint64) room.Departure {
	return room.Departure{Room: l.id, Identity: l.record.Identity, Client: client, Below: below}
}

// mayMatter gives the benefit of the doubt to a word on a room that has been dropped here.
func (l *lesson) mayMatter(client string, below uint64) bool {
	return l.record.Epoch == 0 || l.word(client, below).Matters(l.record)
}

// passOn gives a word that still matters to the Directory, as soon as this relay is not the owner.
func (l *lesson) passOn(client string, below uint64) {
	switch isIt := func(d departure) bool { return d.below == below }; {
	case !slices.ContainsFunc(l.departures[client], isIt):
	case l.owned() && !l.forgotten:
		l.after(ownerStoresWithin, func() { l.passOn(client, below) })
	default:
		l.hub.Directory.Left(l.word(client, below), 0)
		l.dropDepartures(client, isIt)
	}
}

func (l *lesson) forgetDepartures() {
	for client := range l.departures {
		l.dropDepartures(client, func(d departure) bool { return !l.mayMatter(client, d.below) })
	}
}

func (l *lesson) dropDepartures(client string, test func(departure) bool) {
	if l.departures[client] = slices.DeleteFunc(l.departures[client], test); len(l.departures[client]) == 0 {
		delete(l.departures, client)
	}
}

// HoldsDepartures reports whether a client's word that matters is neither stored nor with the Directory.
func (h *Hub) HoldsDepartures() bool {
	return slices.ContainsFunc(h.lessonIDs(), func(id string) (holds bool) {
		h.with(id, func(l *lesson) { holds = len(l.departures) > 0 })
		return holds
	})
}

// LeavesToCopy returns, once, each "leave" that a room waits for after a takeover. Its client has gone, so a crash of this
// relay would lose it for good. A client that has said "switched" says it again to the next owner.
func (h *Hub) LeavesToCopy() (leaves []room.Departure) {
	for _, id := range h.lessonIDs() {
		h.with(id, func(l *lesson) {
			for client, said := range l.departures {
				last := &said[len(said)-1]
				awaited := slices.ContainsFunc(l.record.Former, func(f room.Former) bool { return slices.Contains(f.Clients, client) })
				if awaited && last.below == room.EveryEpoch && !last.copied {
					last.copied, leaves = true, append(leaves, l.word(client, last.below))
				}
			}
		})
	}
	return leaves
}

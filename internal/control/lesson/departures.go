package lesson

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A client says "switched" or "leave" only once, and changes to its room wait for that departure. So a relay keeps it
// until a record shows that it matters no more. The owner stores it with its upkeep. Any other relay passes it on.

const (
	// ownerStoresWithin is how long one that has come into force is left to the owner.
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
func (l *Lesson) switched(s *Session, epoch uint64) {
	if s.role == Active && l.owned() {
		epoch = min(epoch, l.record.Epoch) // its session serves no later one
	}
	l.departed(s, min(epoch, room.EveryEpoch-1))
}

func (l *Lesson) departed(s *Session, below uint64) {
	if below <= s.switched || s.identity != l.record.Identity {
		return
	}
	s.switched = below
	l.busyAt = l.now
	client, known := s.client, l.departures[s.client]
	if len(known) > 0 && known[len(known)-1].below >= below || !l.mayMatter(client, below) {
		return
	}
	l.departures[client] = append(known[:min(len(known), maxDepartures-1)], departure{below: below, at: l.now})
	l.after(l.config.MediaLifetime+ownerStoresWithin, func() { l.passOn(client, below) })
}

func (l *Lesson) departure(client string, below uint64) room.Departure {
	return room.Departure{Room: l.config.Room, Identity: l.record.Identity, Client: client, Below: below}
}

// mayMatter gives the benefit of the doubt to a departure from a room that has been dropped here.
func (l *Lesson) mayMatter(client string, below uint64) bool {
	return l.record.Epoch == 0 || l.departure(client, below).Matters(l.record)
}

// passOn has a departure stored that still matters, as soon as this relay is not the owner.
func (l *Lesson) passOn(client string, below uint64) {
	switch isIt := func(d departure) bool { return d.below == below }; {
	case !slices.ContainsFunc(l.departures[client], isIt):
	case l.owned() && !l.forgotten:
		l.after(ownerStoresWithin, func() { l.passOn(client, below) })
	default:
		l.emit(StoreDeparture{l.departure(client, below)})
		l.dropDepartures(client, isIt)
	}
}

func (l *Lesson) forgetDepartures() {
	for client := range l.departures {
		l.dropDepartures(client, func(d departure) bool { return !l.mayMatter(client, d.below) })
	}
}

func (l *Lesson) dropDepartures(client string, test func(departure) bool) {
	if l.departures[client] = slices.DeleteFunc(l.departures[client], test); len(l.departures[client]) == 0 {
		delete(l.departures, client)
	}
}

// HoldsDepartures reports whether one that matters is neither stored nor passed on.
func (l *Lesson) HoldsDepartures() bool { return len(l.departures) > 0 }

// LeavesToCopy returns, once, each "leave" that the room waits for after a takeover. Its client has gone, so a crash of this
// relay would lose it for good. A client that has said "switched" says it again to the next owner.
func (l *Lesson) LeavesToCopy() (leaves []room.Departure) {
	for _, former := range l.record.Former {
		for _, client := range former.Clients {
			if known := l.departures[client]; len(known) > 0 {
				if last := &known[len(known)-1]; last.below == room.EveryEpoch && !last.copied {
					last.copied, leaves = true, append(leaves, l.departure(client, last.below))
				}
			}
		}
	}
	return leaves
}

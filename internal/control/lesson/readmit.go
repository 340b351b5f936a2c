package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/protocol"
)

// An owner that cannot reach the store lets members back into a running lesson. It may be a former owner without knowing it.
//
// Invariant: it does so only on a reservation, which names a client that the record lists and that no other node can take
// off its list. So every change to the room still waits for this relay. See tools/model.

// isolatedFor spans two missed calls of Isolated.
const isolatedFor = 1500 * time.Millisecond

// reservation is a member's place in the lesson while the store is away.
type reservation struct {
	client string
	// open says that the client has left, and has told no other node. Any of the member's clients may come in its place.
	open bool
	// at is when the member was last here.
	at time.Time
}

// dropout is a client whose session has just ended for its silence. The store may already be away, so it stays listed until StoreAnswered.
type dropout struct {
	client string
	at     time.Time
}

func (l *Lesson) noteDropout(s *Session) {
	if slices.Contains(l.record.Clients, s.client) {
		l.dropouts[s.member()] = dropout{s.client, l.now}
	}
}

// StoreAnswered says how long ago a call began that a quorum has answered. It is repeated, also beside Isolated.
// Whoever had gone by then did not go in an outage, and loses their place, however often the store is slow.
func (l *Lesson) StoreAnswered(ago time.Duration) {
	maps.DeleteFunc(l.dropouts, func(_ string, gone dropout) bool { return l.since(gone.at) > ago })
	maps.DeleteFunc(l.reservations, func(member string, held reservation) bool {
		if s := l.sessionOf(member); s != nil && s.role == Active {
			return s.client != held.client && slices.Contains(l.record.Clients, s.client) // the one who came in its place is listed
		}
		return l.since(held.at) > ago
	})
}

// Isolated says that this relay cannot reach the store. It is repeated for as long as that lasts.
func (l *Lesson) Isolated() {
	l.isolatedAt = l.now
	for member, gone := range l.dropouts {
		if _, held := l.reservations[member]; !held {
			l.reservations[member] = reservation{client: gone.client, at: gone.at}
		}
	}
	for _, s := range l.sessions {
		if s.role != Active {
			continue
		}
		held := l.reservations[s.member()]
		if held.at = l.now; !held.open {
			held.client = s.client
		}
		l.reservations[s.member()] = held
		l.send(s, protocol.Message{Type: protocol.TypeIsolated})
	}
}

func (l *Lesson) isIsolated() bool { return l.since(l.isolatedAt) <= isolatedFor }

// readmits reports whether a channel may enter without the store.
func (l *Lesson) readmits(c *Channel) bool {
	held, seen := l.reservations[c.Claims.Member], c.Join.Seen
	// A client that has seen a later epoch has told that one's owner so, and is no longer waited for here.
	isBack := held.client == c.Client() && seen.Epoch == l.record.Epoch
	return (held.open || isBack) && !seen.After(l.route) && Admissible(l.record, c.Claims, c.Client(), seen) == nil
}

// noteListed gives a readmitted client its place among its member's devices, once the store has it, unless an end that this relay had missed takes it.
// Until then this relay's revision may be stale, and would make it seem earlier than a device that it came after.
func (l *Lesson) noteListed(s *Session) {
	if s.unlisted && slices.Contains(l.record.Clients, s.client) && !l.record.EndedFor(s.claims.Readmitted.Revision) {
		s.unlisted, s.revision = false, l.record.Revision
		if l.route.Owner.ID != "" {
			l.sendRoute(s)
		}
	}
}

// Vacate takes a "leave" that names an epoch. Its client has seen none higher, and tells no other node.
// It reports whether the member's place is kept. Otherwise the leave must be taken as any other.
func (l *Lesson) Vacate(member, client string, epoch uint64) bool {
	held := l.reservations[member]
	if epoch != l.record.Epoch || held.client != client && !held.open {
		return false
	}
	held.open, held.at = true, l.now
	l.reservations[member] = held
	l.Leave(member, client)
	return true
}

// admitted returns the clients that an owner's record must list.
func (l *Lesson) admitted() (clients []string) {
	for _, s := range l.sessions {
		if s.role == Active {
			clients = append(clients, s.client)
		}
	}
	for _, held := range l.reservations {
		clients = append(clients, held.client)
	}
	for _, gone := range l.dropouts {
		clients = append(clients, gone.client)
	}
	slices.Sort(clients)
	return clients
}

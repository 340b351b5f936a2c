package reach

import (
	"maps"
	"time"
)

const (
	// comparedAtOnce rooms of one address get dense probes. The quickest of them sets the time of a proof.
	comparedAtOnce = 3
	// provenWithin is the longest that a proof and its takeover take.
	provenWithin = 3 * time.Second
)

// Crowds holds back the comparisons of clients who fall silent together behind one address. Their link is most likely down
// or full, and three relays' probes for each of them, and the replies, would be several times its usual packets.
// A few rooms go first, and if one is taken over those that wait follow at once. See journal/silent-crowds.md.
type Crowds struct {
	byAddress      map[Address]*crowd
	clients, quiet int  // in this turn
	deaf           bool // in the last
}

type crowd struct {
	rooms    map[string]*silence
	compared int // rooms whose probes are dense
}

type silence struct {
	comparedAt      time.Time // zero while it waits
	reportedAt      time.Time // while it waits
	carried, silent bool      // in this turn
}

// Address is an IP address, or zero if it is unknown.
type Address [16]byte

// Client is one whose media the relay carries.
type Client struct {
	Monitor *Monitor
	Address Address
	Room    string
}

// Turn is the client's Monitor's, unless its comparison must wait.
func (c *Crowds) Turn(now time.Time, client Client, contact Contact, keepsUp bool) Turn {
	if c.waits(now, client.Address, client.Room, contact) {
		s := c.byAddress[client.Address].rooms[client.Room]
		if isSlowTurn(now, s.reportedAt, goneAfter) {
			s.reportedAt = now // for all of the room at once, so that its standbys see that the owner hears nobody
		}
		return client.Monitor.wait(now, s.reportedAt.Equal(now))
	}
	return client.Monitor.Turn(now, contact, keepsUp)
}

func (c *Crowds) waits(now time.Time, address Address, room string, contact Contact) bool {
	if c.clients++; contact.SinceAny >= unheardAfter-UnheardEvery {
		c.quiet++
	}
	silent := contact.SinceAny >= unheardAfter && address != Address{} && !contact.Tunnelled
	at := c.byAddress[address]
	if !silent {
		if at != nil && at.rooms[room] != nil {
			at.rooms[room].carried = true
		}
		return false
	}
	if at == nil {
		if at = (&crowd{rooms: map[string]*silence{}}); c.byAddress == nil {
			c.byAddress = map[Address]*crowd{}
		}
		c.byAddress[address] = at
	}
	s := at.rooms[room]
	if s == nil {
		s = &silence{}
		at.rooms[room] = s
	}
	s.carried, s.silent = true, true
	if s.comparedAt.IsZero() && (at.compared < comparedAtOnce || c.deaf) {
		s.comparedAt = now
		at.compared++
	}
	return s.comparedAt.IsZero()
}

// EndTurn follows the Turn of each client. A relay that hardly anyone answers may be cut off, so then nobody waits.
func (c *Crowds) EndTurn(now time.Time) {
	c.deaf, c.clients, c.quiet = 4*c.quiet >= 3*c.clients && c.quiet > 0, 0, 0
	maps.DeleteFunc(c.byAddress, func(_ Address, at *crowd) bool {
		at.endTurn(now)
		return len(at.rooms) == 0
	})
}

func (c *crowd) endTurn(now time.Time) {
	proven := false
	maps.DeleteFunc(c.rooms, func(_ string, s *silence) bool {
		proven = proven || !s.carried && now.Sub(s.comparedAt) < provenWithin
		return !s.silent
	})
	c.compared = 0
	for _, s := range c.rooms {
		if proven && s.comparedAt.IsZero() {
			s.comparedAt = now // A proof is of this silence. A link that keeps stalling would otherwise never wait.
		}
		if now.Sub(s.comparedAt) < denseFor {
			c.compared++
		}
		s.carried, s.silent = false, false
	}
}

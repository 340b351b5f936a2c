package cluster

import (
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

// A new room only reserves its relays. Most are made long before their lessons, and
// giving each to its relays and taking it back would more than treble the store's work.
// The owner hears of a reservation in one datagram, and keeps it in memory. If that
// is lost the relay looks emptier than it is, but it has the last word at the first join.

// reservation tells a relay what space to keep for a room.
type reservation struct {
	Room     string        `json:"room"`
	Revision int64         `json:"revision"`
	Streams  int           `json:"streams"` // none for a deleted room
	For      time.Duration `json:"for"`
}

// reservations are those that a relay keeps, with their totals.
type reservations struct {
	byRoom         map[string]keptReservation
	rooms, streams int
}

type keptReservation struct {
	reservation
	since time.Duration
}

// put keeps a reservation, unless a later one has been seen.
func (rs *reservations) put(now time.Duration, r reservation) {
	if r.Revision <= rs.byRoom[r.Room].Revision {
		return
	}
	if rs.byRoom == nil {
		rs.byRoom = map[string]keptReservation{}
	}
	rs.drop(r.Room)
	rs.byRoom[r.Room] = keptReservation{r, now}
	rs.rooms, rs.streams = rs.rooms+min(r.Streams, 1), rs.streams+r.Streams
}

func (rs *reservations) drop(id string) {
	streams := rs.byRoom[id].Streams
	rs.rooms, rs.streams = rs.rooms-min(streams, 1), rs.streams-streams
	delete(rs.byRoom, id)
}

func (rs *reservations) expire(now time.Duration) {
	for id, r := range rs.byRoom {
		if now-r.since > r.For {
			rs.drop(id)
		}
	}
}

// Reserve implements api.Cluster.
func (c *Cluster) Reserve(r *room.Room) (err error) {
	if r.Owner != "" || !c.hasJoined() {
		return nil // the first join places it
	}
	r.Reserved.Owner, r.Reserved.Standby, err = c.chooseRelays(*r, "", "")
	return err
}

// reservedFor is what is left of a room's reservation. It is not positive if there is none.
func (c *Cluster) reservedFor(r room.Room) time.Duration {
	if r.Reserved.Owner == "" {
		return 0
	}
	return releaseAfter - c.config.Clock.Now().Sub(r.Created).Abs()
}

// Placement implements api.Cluster. A reservation counts only while its relays seem fit.
func (c *Cluster) Placement(r room.Room) (owner, standby string) {
	if c.reservedFor(r) <= 0 {
		return r.Owner, r.Standby
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	fit := func(name string) bool {
		_, registered := c.ring.relay(name)
		return registered && c.mayAccept(name)
	}
	switch reserved := r.Reserved; {
	case !fit(reserved.Owner):
		return "", ""
	case !fit(reserved.Standby):
		return reserved.Owner, pickStandby(r.ID, c.standbysOf(reserved.Owner, c.mayAccept))
	default:
		return reserved.Owner, reserved.Standby
	}
}

// claimReservation gives a room the relays that it has reserved, if it still can.
func (c *Cluster) claimReservation(r *room.Room) {
	if r.Reserved.Owner != "" {
		if r.Owner, r.Standby = c.Placement(*r); r.Owner == "" {
			r.MoveTo("") // the API has shown the reserved relay as this epoch's owner
		}
		r.Reserved, r.Used = room.Reservation{}, c.config.Clock.Now().UTC()
	}
}

// announceReservation tells a room's reserved owner of the record that has just been stored.
func (c *Cluster) announceReservation(r room.Room) {
	notice := reservation{Room: r.ID, Revision: r.Revision, For: c.reservedFor(r)}
	if !r.Closed {
		notice.Streams = cost(r)
	}
	c.mu.Lock()
	addr, known := c.addrs[r.Reserved.Owner]
	c.mu.Unlock()
	switch {
	case notice.For <= 0:
	case r.Reserved.Owner == c.name:
		c.keepReservation(notice)
	case known:
		c.send(heartbeat{To: r.Reserved.Owner, Reservation: &notice}, addr)
	}
}

func (c *Cluster) keepReservation(r reservation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rooms.held[r.Room].Revision < r.Revision { // or else the first join has overtaken it
		c.reservations.put(c.now(), r)
	}
	c.placer.reported(r.Room)
}

// expireReservations drops those that have lapsed, or all of them in a drain.
func (c *Cluster) expireReservations() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.draining() {
		c.reservations = reservations{}
	}
	c.reservations.expire(c.now())
}

package reach

import (
	"hash/crc32"
	"time"
)

const (
	// leastQueued keeps a few slow links from passing for the relay's. Fewer will do if its heartbeats wait too.
	leastQueued, leastConfirmed = 16, 6
	// congestionLasts bridges the relief that fewer packets bring.
	congestionLasts = 5 * time.Second
	// reportsLately spans the gaps between the reports of thin media.
	reportsLately = 500 * time.Millisecond
	// A relay that rations its probes monitors one room in monitoredOneIn, each for monitoredFor: time for several proofs.
	monitoredOneIn, monitoredFor = 32, time.Second
)

// Congestion finds that a relay's own network is full, which shows as a queue on most of its clients' paths at once.
type Congestion struct {
	clients, reporting, queued int // in this turn
	lossless                   int // of those that report
	heartbeats                 Heartbeats
	until                      time.Time
}

// Add counts a client whose media the relay carries.
func (c *Congestion) Add(contact Contact) {
	if c.clients++; contact.SinceFeedback < reportsLately {
		if c.reporting++; contact.Queued {
			c.queued++
		}
		if !contact.Losing {
			c.lossless++
		}
	}
}

// Spared reports whether most of this turn's clients get every packet. Whatever drops the relay's heartbeats is then not its own network.
func (c *Congestion) Spared() bool { return 2*c.lossless > c.clients }

// Heartbeats is how a relay's fare on their way to the others.
type Heartbeats struct{ Queued, Dropped bool }

// AddHeartbeats takes those of this turn.
func (c *Congestion) AddHeartbeats(h Heartbeats) { c.heartbeats = h }

// EndTurn reports whether the network is full. A relay that hardly anyone answers may be cut off instead, and must find that out at once.
func (c *Congestion) EndTurn(now time.Time) bool {
	until := c.until
	switch {
	case 4*c.reporting < c.clients && c.heartbeats == Heartbeats{}, 16*c.reporting < c.clients: // the queue itself may silence most
		until = now
	case (c.queued >= leastQueued || now.Before(until)) && 5*c.queued > 3*c.reporting,
		c.heartbeats.Dropped,
		c.heartbeats.Queued && c.queued >= leastConfirmed && 3*c.queued > c.reporting: // a path that began behind the queue does not show it
		until = now.Add(congestionLasts)
	}
	*c = Congestion{until: until}
	return now.Before(until)
}

// Monitored reports whether a relay that rations its probes gives the Monitors of a room's clients this turn.
func Monitored(now time.Time, room string) bool {
	return (now.UnixNano()/int64(monitoredFor)+int64(crc32.ChecksumIEEE([]byte(room))))%monitoredOneIn == 0
}

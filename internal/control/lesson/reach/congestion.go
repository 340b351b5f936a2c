package reach

import (
	"hash/crc32"
	"slices"
	"time"
)

const (
	// leastQueued keeps a few slow links from passing for the relay's. Fewer will do if its heartbeats wait too.
	leastQueued, leastConfirmed = 16, 6
	// congestionLasts bridges the relief that fewer packets bring.
	congestionLasts = 5 * time.Second
	// A hitch shows until each client's next report. A queue that has shown for longestHitch in all is none. Calm takes back a calmCounts-th of its time.
	longestHitch, calmCounts = 600 * time.Millisecond, 5
	// reportsLately spans the gaps between the reports of thin media.
	reportsLately = 500 * time.Millisecond
	// A relay that rations its probes monitors one room in monitoredOneIn, each for monitoredFor: time for several proofs.
	monitoredOneIn, monitoredFor = 32, time.Second
)

// Congestion finds that a relay's own network is full, which shows as a queue on most of its clients' paths at once.
type Congestion struct {
	clients, reporting int             // in this turn
	queues             []time.Duration // of those that report one
	lossless           int             // of those that report
	places             places
	heartbeats         Heartbeats
	spell
}

// spell is what outlasts a turn.
type spell struct {
	turnAt, until, lastingUntil time.Time
	shownFor                    time.Duration
	confined                    bool
}

// Add counts a client whose media the relay carries.
func (c *Congestion) Add(contact Contact, address Address) {
	if c.clients++; contact.SinceFeedback < reportsLately {
		if c.reporting++; contact.Queue > 0 {
			c.queues = append(c.queues, contact.Queue)
		}
		if !contact.Losing {
			c.lossless++
		}
		c.places.add(address, contact.Queue > 0)
	}
}

// QueuedPlaces is the share of the places from which clients reach the relay that report a queue in this turn, or zero if they are few.
func (c *Congestion) QueuedPlaces() float64 {
	if share, count := c.places.queued(); count >= leastPlaces {
		return share
	}
	return 0
}

// Queue is the median of those that this turn's clients report, which is zero unless most report one.
func (c *Congestion) Queue() time.Duration {
	median := len(c.queues) - 1 - c.reporting/2
	if median < 0 {
		return 0
	}
	slices.Sort(c.queues)
	return c.queues[median]
}

// Confined reports whether the queue that EndTurn last found spared half of the places, as that of a school does which has most of the clients.
func (c *Congestion) Confined() bool { return c.confined }

// Brief reports whether its queues of late may have been hitches, of the relay, its host or its clients.
func (c *Congestion) Brief() bool { return !c.turnAt.Before(c.lastingUntil) }

// Heartbeats is how a relay's fare on their way to the others.
type Heartbeats struct{ Queued, Dropped bool }

// AddHeartbeats takes those of this turn, after its clients. If most of these get every packet, whatever drops heartbeats is not the relay's own network.
func (c *Congestion) AddHeartbeats(h Heartbeats) {
	c.heartbeats = Heartbeats{Queued: h.Queued, Dropped: h.Dropped && 2*c.lossless <= c.clients}
}

// EndTurn reports whether the network is full. A relay that hardly anyone answers may be cut off instead, and must find that out at once.
func (c *Congestion) EndTurn(now time.Time) bool {
	s, queued, elapsed := c.spell, len(c.queues), min(now.Sub(c.turnAt), 2*UnheardEvery)
	s.turnAt, s.shownFor = now, max(s.shownFor-elapsed/calmCounts, 0)
	switch {
	case 4*c.reporting < c.clients && c.heartbeats == Heartbeats{}, 16*c.reporting < c.clients: // the queue itself may silence most
		s.until, s.lastingUntil = now, now
	case (queued >= leastQueued || now.Before(s.until)) && 5*queued > 3*c.reporting,
		c.heartbeats.Dropped,
		c.heartbeats.Queued && queued >= leastConfirmed && 3*queued > c.reporting: // a path that began behind the queue does not show it
		share, count := c.places.queued()
		s.until, s.confined = now.Add(congestionLasts), count > 0 && 2*share <= 1 && c.heartbeats == Heartbeats{}
		if s.shownFor = min(c.shownFor+elapsed, 2*longestHitch); s.shownFor >= longestHitch || c.heartbeats != (Heartbeats{}) {
			s.lastingUntil = s.until
		}
	}
	*c = Congestion{spell: s, queues: c.queues[:0]}
	return now.Before(s.until)
}

// Monitored reports whether a relay that rations its probes gives the Monitors of a room's clients this turn.
func Monitored(now time.Time, room string) bool {
	return (now.UnixNano()/int64(monitoredFor)+int64(crc32.ChecksumIEEE([]byte(room))))%monitoredOneIn == 0
}

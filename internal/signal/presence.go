package signal

import (
	"math"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
)

const (
	// mediaLifetime is how long a relay may go on sending a publisher's packets
	// after the publisher has left it: the highest age limit, and the uplink's queue.
	mediaLifetime = 3 * time.Second
	// complaintLasts spans several repeats of a complaint.
	complaintLasts = 500 * time.Millisecond
	// everyEpoch is the epoch below which a client that said "leave" has left.
	everyEpoch = math.MaxUint64
)

// Presence is what a relay knows of a room's clients.
type Presence struct {
	// Clients are connected or being admitted. They are sorted.
	Clients []string
	// Ready are those of them that have a media path.
	Ready []string
	// LeftBelow gives, for a client, the epoch below which no relay holds its media any more.
	LeftBelow map[string]uint64
	// Complaining lists the members who say now that the owner of Epoch has failed them.
	Complaining []string
	Epoch       uint64
}

// departure is a client's word that it publishes to no epoch below one.
type departure struct {
	below uint64
	at    time.Time
}

func (l *lesson) presence() Presence {
	p := Presence{Epoch: l.record.Epoch}
	for s := range l.expected {
		p.Clients = append(p.Clients, s.client)
	}
	for _, s := range l.sessions {
		p.Clients = append(p.Clients, s.client)
		if s.connected {
			p.Ready = append(p.Ready, s.client)
		}
		if s.complainedOf == l.record.Epoch && time.Since(s.complainedAt) < complaintLasts {
			p.Complaining = append(p.Complaining, s.claims.Member)
		}
	}
	slices.Sort(p.Clients)
	p.Clients = slices.Compact(p.Clients)
	if len(l.record.Former) > 0 {
		p.LeftBelow = map[string]uint64{}
		for client, departures := range l.departures {
			for _, d := range departures {
				if time.Since(d.at) >= mediaLifetime {
					p.LeftBelow[client] = d.below
				}
			}
		}
	}
	return p
}

func (l *lesson) departed(s *session, below uint64) {
	if below <= s.switched {
		return
	}
	s.switched = below
	l.lastBusy = time.Now()
	if known := l.departures[s.client]; len(known) == 0 || known[len(known)-1].below < below {
		l.departures[s.client] = append(known, departure{below, time.Now()})
	}
}

// forgetDepartures keeps only those of clients that the record still names.
func (l *lesson) forgetDepartures() {
	for client := range l.departures {
		waitedFor := slices.ContainsFunc(l.record.Former, func(f room.Former) bool { return slices.Contains(f.Clients, client) })
		if !waitedFor && !slices.Contains(l.record.Clients, client) {
			delete(l.departures, client)
		}
	}
}

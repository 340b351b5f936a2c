package lesson

import (
	"maps"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/lesson/reach"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// readyFor spans two lost checks of an idle connection.
	readyFor = 8 * time.Second
	// provenFor spans the time from a reply to the next round of a drain.
	provenFor = 500 * time.Millisecond
	// provingProbes get one reply from nearly every client on a lossy link.
	provingProbes = 3
)

// Presence returns who is, or was, connected here.
func (l *Lesson) Presence() room.Presence {
	p := room.Presence{Hearing: room.Hearing{Life: l.record.Life()}, Epoch: l.record.Epoch, Links: l.links(), Devices: maps.Clone(l.devices)}
	p.Clients = l.clients()
	p.Unlisted = slices.DeleteFunc(l.admitted(), func(client string) bool { return slices.Contains(l.record.Clients, client) })
	for _, s := range l.sessions {
		if l.ready(s) {
			p.Ready = append(p.Ready, s.client)
		} else if s.party.Answered() && !s.hasPath() {
			p.Unreached = append(p.Unreached, s.client)
		}
		if contact, _ := s.media.Contact(); contact.SinceAny > provenFor {
			p.Unproven = true
		}
		if l.stands(s.evidence.search.complaint) {
			p.Searching = append(p.Searching, s.member())
		}
	}
	for member, c := range l.complaints {
		if l.stands(c) {
			p.Complaining = append(p.Complaining, member)
		}
	}
	for _, standby := range l.mirroring.standbys {
		if !standby.warm {
			p.Cold = append(p.Cold, standby.name)
		}
	}
	if l.media != nil {
		p.Shard = l.media.Shard()
	}
	if l.owned() {
		p.Hearing = l.Heard()
	}
	slices.Sort(p.Complaining)
	if len(l.record.Former) > 0 {
		p.LeftBelow = map[string]uint64{}
		for client, departures := range l.departures {
			for _, d := range departures {
				if l.since(d.at) >= l.config.MediaLifetime {
					p.LeftBelow[client] = d.below
				}
			}
		}
	}
	return p
}

// clients returns those that are connected or being admitted, in order.
func (l *Lesson) clients() []string {
	clients := l.admitted()
	for _, c := range l.joining {
		clients = append(clients, c.Client())
	}
	for _, s := range l.sessions {
		clients = append(clients, s.client)
	}
	slices.Sort(clients)
	return slices.Compact(clients)
}

// ready reports whether the session has a media path and, on a standby, could play every stream.
func (l *Lesson) ready(s *Session) bool {
	return s.hasPath() && (s.role == Active || !s.party.OfferDue(l.publishersFor(s)))
}

func (s *Session) hasPath() bool { return s.stage == connected && s.media.Silence() < readyFor }

// Prove has a standby probe its clients. Their replies show in its Presence.
func (l *Lesson) Prove() {
	for _, s := range l.sessions {
		l.prove(s)
	}
}

func (l *Lesson) prove(s *Session) {
	for turn := range provingProbes {
		l.after(time.Duration(turn)*reach.UnheardEvery, s.media.Probe)
	}
}

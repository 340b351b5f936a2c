package plan

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/room"
)

// A room whose clients reach another relay's media, and not this one's, is a miss. Members can feign one, but cannot feign that a
// closed port is open. So any client's connection cancels the misses at its port, and a relay with several has other rooms' clients try it.

const (
	// enoughMisses, each in another room, make a relay the last choice for every duty.
	enoughMisses = 3
	// A trial lasts long enough for another miss. Meanwhile one room of each neighbour may lack a warm second standby.
	trialFor, trialEvery = 6 * time.Second, 15 * time.Second
	// unfitFor after the last miss spans several trials. A cluster without lessons has nobody to show that a relay is mended.
	unfitFor = time.Minute
	// Misses make one relay unfit at a time, or one in unfitOneIn.
	unfitOneIn = 4
)

// reach is what clients have shown of this relay's media ports.
type reach struct {
	misses []miss        // the latest last
	since  time.Duration // they have been enough
	trial  int           // as in a Report
	fault  string
}

type miss struct {
	room  string
	shard int
	at    time.Duration
}

func (r *reach) missed() bool { return len(r.misses) >= enoughMisses }

// Port describes one shard's.
type Port struct {
	Advertised []netip.AddrPort
	// SinceConnected is the time since a client last made a connection there without TURN.
	SinceConnected time.Duration
}

// Missed notes that a room's clients reach another relay, and none of them a shard of this one.
func (p *Planner) Missed(now time.Duration, id string, shard int) {
	r := &p.reach
	if !r.missed() {
		r.since = now
	}
	r.misses = append(slices.DeleteFunc(r.misses, func(m miss) bool { return m.room == id }), miss{id, shard, now})
	r.misses = r.misses[max(0, len(r.misses)-enoughMisses):]
}

// ReviewReach must be called a few times a second. During a trial it returns the shard that should be tried.
func (p *Planner) ReviewReach(now time.Duration, port func(shard int) Port) (shard int, onTrial bool) {
	r := &p.reach
	r.misses = slices.DeleteFunc(r.misses, func(m miss) bool { return port(m.shard).SinceConnected < now-m.at })
	if !r.missed() {
		r.trial, r.fault = 0, ""
		return 0, false
	}
	switch last := r.misses[len(r.misses)-1]; {
	case now-last.at >= unfitFor || !p.canBeSpared(now):
		r.fault = ""
	case r.fault == "":
		r.fault = fmt.Sprintf("clients reach other relays' media ports, but not this one's at %v: check --media-advertise and the firewall", port(last.shard).Advertised)
	}
	lasted := now - r.since
	if r.trial = 0; lasted%trialEvery < trialFor && !p.stopping && !p.self.Draining && p.fitness.fault() == "" {
		r.trial = 1 + int(lasted/trialEvery)
	}
	return r.misses[0].shard, r.trial != 0
}

// canBeSpared reports whether misses may make this relay unfit: that moves no running lesson, and leaves most relays open.
func (p *Planner) canBeSpared(now time.Duration) bool {
	live, closed := p.LivePeers(now), 0
	for _, name := range live {
		// Of two that have closed at once, the first by name stays so.
		if r, _ := p.Peers.ReportOf(now, name); r.Missed && r.Unfit != "" && (p.reach.fault == "" || name < p.self.Name) {
			closed++
		}
	}
	return p.health.Streams == 0 && closed < max(1, (len(live)+1)/unfitOneIn) && slices.ContainsFunc(live, func(name string) bool {
		r, _ := p.Peers.ReportOf(now, name)
		return p.accepts(now, name) && !r.Missed
	})
}

// trials gives each neighbour that asks for one a place in one room, and returns those rooms' standbys.
func (l *lineup) trials(owned []*held, presence map[string]room.Presence) map[string][]*standby {
	var trials map[string][]*standby
	for _, name := range l.p.neighbours {
		r, isAlive := l.p.Peers.ReportOf(l.now, name)
		if !isAlive || r.Trial == 0 || l.p.Draining() {
			continue
		}
		// The draw keeps its room through a trial, and gives the next to another, whose members may be better witnesses.
		var drawn string
		var standbys []*standby
		var lowest uint64
		for _, h := range owned {
			with, lot := l.withTrial(h, l.relay(name), presence[h.ID].Cold), xxhash.Sum64String(fmt.Sprint(r.Trial, name, h.ID))
			if with != nil && trials[h.ID] == nil && (standbys == nil || lot < lowest) {
				drawn, standbys, lowest = h.ID, with, lot
			}
		}
		if standbys != nil {
			if trials == nil {
				trials = map[string][]*standby{}
			}
			trials[drawn] = standbys
		}
	}
	return trials
}

// withTrial returns a room's standbys with a relay on trial as the last, or nil if that would cost it a sound first one.
func (l *lineup) withTrial(h *held, tried *standby, cold []string) []*standby {
	others := slices.DeleteFunc(l.of(h), func(s *standby) bool { return s == tried })
	switch {
	case len(h.Clients) == 0 || h.IsFormer(tried.name):
		return nil
	case len(others) == 0:
		if l.spareFor(h) != nil {
			return nil
		}
		return []*standby{tried}
	}
	first := others[0]
	if l.p.ring.maxStandbys < room.MaxStandbys || first.verdict != detect.Alive || first.draining || first.useless || slices.Contains(cold, first.name) {
		return nil
	}
	return []*standby{first, tried}
}

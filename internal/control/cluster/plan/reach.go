package plan

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// A room whose clients reach another relay's media, and not this one's, is a miss. Members can feign one, but cannot feign that a
// closed port is open. So any client's connection cancels the misses at its port, and a relay with several has other rooms' clients try it.
// Signalling is one more port. A miss there means that no client at all is heard, so one makes the relay the last choice.

// Signalling stands for the relay's URL, in place of a shard.
const Signalling = -1

const (
	// enoughMisses, each in another room, make a relay the last choice for every duty.
	enoughMisses = 3
	// A trial lasts long enough for another miss. Meanwhile one room of each neighbour may lack a warm second standby.
	trialFor, trialEvery = 6 * time.Second, 15 * time.Second
	// Clients dial only their first standby, so a trial of signalling puts a room at more risk. It is the end of each period.
	dialTrialFor, dialTrialEvery = 4 * time.Second, 30 * time.Second
	// unfitFor after the last miss spans several trials. A cluster without lessons has nobody to show that a relay is mended.
	unfitFor = time.Minute
	// Misses make one relay unfit at a time, or one in unfitOneIn.
	unfitOneIn = 4
)

// reach is what clients have shown of this relay's ports.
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

func (r *reach) missed() bool { return len(r.misses) >= enoughMisses || r.unsignalled() }

func (r *reach) unsignalled() bool {
	return slices.ContainsFunc(r.misses, func(m miss) bool { return m.shard == Signalling })
}

// trialDue numbers the trial that is due, or returns zero between two.
func (r *reach) trialDue(now time.Duration) int {
	lasted, every := now-r.since, trialEvery
	isDue := lasted%every < trialFor
	if r.unsignalled() {
		every = dialTrialEvery
		isDue = lasted%every >= every-dialTrialFor
	}
	if !isDue {
		return 0
	}
	return 1 + int(lasted/every)
}

// Port describes one shard's.
type Port struct {
	Advertised []netip.AddrPort
	// SinceConnected is the time since a client last made a connection there without TURN, or said anything at Signalling.
	SinceConnected time.Duration
}

// DoubtsPorts reports whether clients that do not connect may show a fault of this relay's ports. One that is short of CPU
// may have dropped their datagrams itself. But if it forwards nothing, it has no load to shed, and they would wait for ever.
func (p *Planner) DoubtsPorts(now time.Duration) bool { return p.KeepsUp(now) || p.health.Streams == 0 }

// Missed notes that a room's clients reach another relay, and none of them a shard of this one.
func (p *Planner) Missed(now time.Duration, id string, shard int) {
	r := &p.reach
	if p.late() {
		return
	}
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
	case len(r.misses) < enoughMisses || now-last.at >= unfitFor || !p.canBeSpared(now):
		r.fault = ""
	case r.fault == "" && last.shard == Signalling:
		r.fault = fmt.Sprintf("clients signal with other relays, but not with this one at %s: check --url, its proxy and the firewall", p.self.URL)
	case r.fault == "":
		r.fault = fmt.Sprintf("clients reach other relays' media ports, but not this one's at %v: check --media-advertise and the firewall", port(last.shard).Advertised)
	}
	if r.trial = 0; !p.stopping && !p.self.Draining && p.fitness.fault() == "" {
		r.trial = r.trialDue(now)
	}
	shard = r.misses[0].shard
	return shard, r.trial != 0 && shard != Signalling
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
	return p.health.Streams == 0 && closed < max(1, (len(live)+1)/unfitOneIn) && slices.ContainsFunc(p.Peers.Watched(), func(name string) bool {
		r := p.Peers.LastReport(name)
		// A relay that has stood still hears nobody for a moment, which must not open it again.
		unheard := p.reach.fault != "" && p.Peers.Verdict(now, name) == detect.Undecided && p.Peers.HeardSince(now-10*time.Second, name) && !r.Draining
		return (p.accepts(now, name) || unheard) && !r.Missed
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
		// Its sockets are tried once it is warm, so that a fault meanwhile costs no media.
		if len(standbys) > 1 && r.Unsignalled && l.p.rooms.held[drawn].Serves(name) && !slices.Contains(presence[drawn].Cold, name) {
			slices.Reverse(standbys)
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
	if first.verdict != detect.Alive || first.draining || first.useless || slices.Contains(cold, first.name) {
		return nil
	}
	return []*standby{first, tried}
}

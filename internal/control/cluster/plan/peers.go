package plan

import (
	"maps"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
)

// A relay stays registered while it is stopped, and most relays are pinged only now and then. So a silence is
// remembered until the peer answers or starts again. It only puts that peer behind others, since this relay may be the deaf one.

const (
	// samplesPerRound peers beyond the neighbours are pinged, in turn, for their
	// load. So a node that gets all the joins still fills the whole cluster.
	samplesPerRound = 2
	// absentAfter is how long a silent relay keeps its place among the neighbours.
	absentAfter = replaceStandbyAfter
)

// choosePeers has the neighbours and the rooms' other relays pinged. Their number does not grow with the cluster.
func (p *Planner) choosePeers(now time.Duration) {
	p.chosenAt = now
	p.noteSilences(now)
	p.noteLags(now)
	p.noteLoss(now)
	p.takeCensus(now)
	p.noteNextRegions(now)
	for _, name := range p.neighbours {
		p.Peers.Enlist(now, name)
	}
	for name := range p.rooms.partners {
		p.Peers.Judge(now, name)
	}
	for range min(samplesPerRound, len(p.ring.relays)) {
		p.sampled++
		if name := p.ring.relays[(p.ring.index[p.self.Name]+p.sampled)%len(p.ring.relays)].Name; name != p.self.Name {
			p.Peers.Watch(now, name)
		}
	}
}

func (p *Planner) noteSilences(now time.Duration) {
	for _, name := range p.Peers.Watched() {
		_, registered := p.ring.relay(name)
		if _, isAlive := p.Peers.ReportOf(now, name); isAlive {
			delete(p.silentSince, name)
		} else if silence := p.Peers.Silence(now, name); registered && silence >= detect.DeadAfter && p.silentSince[name] == 0 {
			p.silentSince[name] = now - silence
		}
	}
	absent := map[string]bool{}
	for name, since := range p.silentSince {
		if now-since > absentAfter {
			absent[name] = true
		}
	}
	if !maps.Equal(absent, p.ring.absent) {
		p.ring.setAbsent(absent)
		p.neighbours = p.ring.neighboursOf(p.self.Name).all()
	}
}

// forgetSilences drops what is known of the relays that have gone from an earlier ring, or have started since.
func (p *Planner) forgetSilences(earlier *ring) {
	for _, was := range earlier.relays {
		if entry, registered := p.ring.relay(was.Name); !registered || !entry.Started.Equal(was.Started) {
			delete(p.silentSince, was.Name)
			delete(earlier.absent, was.Name)
			p.Peers.Expect(was.Name)
		}
	}
	p.ring.setAbsent(earlier.absent)
}

// silentPeer reports whether a peer failed to answer when it was last pinged.
func (p *Planner) silentPeer(now time.Duration, name string) bool {
	_, isAlive := p.reportOf(now, name)
	return !isAlive && (p.silentSince[name] != 0 || !p.Peers.Unknown(now, name))
}

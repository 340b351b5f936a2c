package plan

import (
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store/room"
)

const (
	// blipLasts is how long a silent zone keeps its rooms if no client says that it has lost them. It leaves a warm resume its time within 3 s.
	blipLasts = 2500 * time.Millisecond
	// One in searchingOneIn of an owner's rooms speak for all. Fewer may have troubles of their own.
	searchingOneIn = 4

	// lossyFrom is a share of round trips, or about a tenth of the packets each way. TCP then stalls for seconds.
	lossyFrom = 0.2
	// doubtfulFrom keeps a relay from taking a lossy one's lessons when the same loss has yet to show in full in its own count.
	doubtfulFrom = lossyFrom / 2
	// lossyFor bridges the lulls of a bad link.
	lossyFor = 10 * time.Second
	// lossLull is the longest break in a loss that counts as lasting.
	lossLull = time.Second
	// drainLossyAfter is when a relay's running lessons go too. Their changes and failovers stall, and their media often shares the link.
	drainLossyAfter = time.Second
)

// zoneWatch is what heartbeats show of the links between zones.
type zoneWatch struct {
	// silentAt holds when all of a zone's relays had last fallen silent together.
	silentAt map[string]time.Duration
	// silentSince holds when each one's latest such silence began, and lostAt is the last of those.
	silentSince map[string]time.Duration
	lostAt      time.Duration
	// This relay has lost many heartbeats to every other zone from the one to the other.
	lossySince, lossyAt time.Duration
	doubtful            bool
}

func newZoneWatch() zoneWatch {
	return zoneWatch{silentAt: map[string]time.Duration{}, silentSince: map[string]time.Duration{}}
}

// noteSilentZones finds the other zones of which no relay is heard, and of which at least two fell silent at the same moment.
// One relay's death is never that, even if it was the last of its zone.
func (p *Planner) noteSilentZones(now time.Duration) {
	if !p.Peers.DoubtsSeveral(now) {
		return
	}
	silences := map[string][]time.Duration{}
	for _, name := range p.Peers.Watched() {
		if relay, _ := p.ring.relay(name); relay.Site() != "" && relay.Site() != p.self.Site() && p.Peers.HeardSince(0, name) {
			silences[relay.Site()] = append(silences[relay.Site()], p.Peers.Silence(now, name))
		}
	}
	for zone, s := range silences {
		if slices.Sort(s); len(s) > 1 && s[0] >= detect.DoubtAfter && s[1]-s[0] < detect.DeadAfter {
			if now-p.zones.silentAt[zone] >= detect.DeadAfter {
				p.zones.silentSince[zone], p.zones.lostAt = now, now
			}
			p.zones.silentAt[zone] = now
		}
	}
}

// sinceZoneSilent is the time since a peer's whole zone was silent.
func (p *Planner) sinceZoneSilent(now time.Duration, peer string) time.Duration {
	return now - p.zones.silentAt[p.siteOf(peer)]
}

func (p *Planner) siteOf(name string) string {
	relay, _ := p.ring.relay(name)
	return relay.Site()
}

// mayBeBlip reports whether a silent peer's zone is silent too, and not for long. When a cut heals, the first pong may be another's.
func (p *Planner) mayBeBlip(now time.Duration, peer string) bool {
	return p.sinceZoneSilent(now, peer) < detect.DeadAfter && p.Peers.Silence(now, peer) < blipLasts
}

// AwaitedAsBlip reports whether no other zone has answered for a moment, so that the standbys there may be waiting for this relay's clients to search.
func (p *Planner) AwaitedAsBlip(now time.Duration) bool {
	if !p.Peers.DoubtsSeveral(now) {
		return false
	}
	shortest := blipLasts
	for _, name := range p.Peers.Watched() {
		if relay, _ := p.ring.relay(name); relay.Site() != p.self.Site() && p.Peers.HeardSince(0, name) {
			shortest = min(shortest, p.Peers.Silence(now, name))
		}
	}
	return shortest >= detect.DeadAfter && shortest < blipLasts
}

// blips returns the dead owners of these rooms that may only be cut from this zone, or overloaded. Heartbeats cannot tell that
// from their loss, but clients can: they search for a room after a second without its media.
func (p *Planner) blips(now time.Duration, rooms []*held, presence map[string]room.Presence) map[string]bool {
	lead := map[string]int{} // of the rooms that search, over the share that it takes
	for _, h := range rooms {
		if !p.mayBeBlip(now, h.Owner) && !p.mayBeOverloaded(now, h.Owner) {
			continue
		}
		n, present := lead[h.Owner], presence[h.ID]
		if isSearched(present) {
			n += searchingOneIn - 1
		} else if (p.isNext(now, h) || !p.mayBeBlip(now, h.Owner)) && len(present.Ready) > 0 {
			n--
		}
		lead[h.Owner] = n
	}
	blips := map[string]bool{}
	for owner, n := range lead {
		blips[owner] = n < 0 || n == 0 && p.mayBeBlip(now, owner)
	}
	return blips
}

// sitsOutBlip reports whether a room's clients would say so if they had lost it, and have not. Those of a room that
// has just begun have no connection to say it by, and so lose no time. But a room that has only now come to name this relay may show that the cut has healed.
func (p *Planner) sitsOutBlip(now time.Duration, h *held, present room.Presence) bool {
	if !p.mayBeBlip(now, h.Owner) {
		return !isSearched(present) // in a rush most rooms have just begun, and the others speak for them
	}
	return !isSearched(present) && (len(present.Ready) > 0 || !p.isNext(now, h) || now-h.namedAt < 2*detect.PingEvery)
}

// isNext reports whether no live standby is ahead of this one.
func (p *Planner) isNext(now time.Duration, h *held) bool {
	return h.Standby == p.self.Name || p.Peers.Verdict(now, h.Standby) == detect.Dead
}

func isSearched(present room.Presence) bool {
	return len(present.Searching)+len(present.Complaining) > 0
}

// noteLoss finds whether the bad links are this relay's own, or its zone's: most of its peers are lossy, in every other zone.
// A relay that is short of CPU drops heartbeats too, and that is met in place.
func (p *Planner) noteLoss(now time.Duration) {
	if p.shortage.saturated(now) || p.shortage.starved(now) {
		return
	}
	if p.zones.doubtful = p.losesToAll(now, doubtfulFrom); !p.losesToAll(now, lossyFrom) {
		return
	}
	if now-p.zones.lossyAt > lossLull {
		p.zones.lossySince = now
	}
	p.zones.lossyAt = now
}

// losesToAll reports whether such a share of heartbeats is lost to most peers of every other zone.
func (p *Planner) losesToAll(now time.Duration, share float64) bool {
	lead := map[string]int{} // of the lossy peers, over the others
	for _, name := range p.Peers.Watched() {
		relay, _ := p.ring.relay(name)
		if loss, known := p.Peers.Loss(now, name); known && loss >= share && !p.Peers.LastReport(name).Saturated {
			lead[relay.Site()]++
		} else if known {
			lead[relay.Site()]--
		}
	}
	if len(lead) > 1 {
		delete(lead, p.self.Site())
	}
	for _, n := range lead {
		if n <= 0 {
			return false
		}
	}
	return len(lead) > 0
}

// Lossy reports whether this relay has lately lost many of its heartbeats. It is then the last choice for every duty.
func (p *Planner) Lossy(now time.Duration) bool { return now-p.zones.lossyAt < lossyFor }

func (p *Planner) staysLossy(now time.Duration) bool {
	return now-p.zones.lossyAt <= lossLull && p.zones.lossyAt-p.zones.lossySince >= drainLossyAfter
}

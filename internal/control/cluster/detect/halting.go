package detect

import "time"

// A stall makes a node listen afresh. One that is starved of CPU stalls several times a second, and would never find a death.
// So a silence also adds up across stalls, and counts once it is longer than any of them explains.
// StrainedDeadAfter spans eight ticks at least, however far apart.

// After pausedAfter without a tick, the peer may have come back unseen.
const pausedAfter = time.Second

// listened adds the time since the last tick to every peer's silence. Stall is as for Tick.
func (d *Detector) listened(gap, stall time.Duration) {
	for _, p := range d.byName {
		if p.unheardFor += min(gap, stalledAfter); max(gap, stall) > pausedAfter {
			p.unheardFor = 0
		}
	}
}

// outlastsStalls reports whether a peer has stayed silent for long, through stalls of this node.
func (d *Detector) outlastsStalls(now time.Duration, p *peer) bool {
	return p.unheardFor >= StrainedDeadAfter && now-d.lastTick <= pausedAfter && (now-d.lastStall < StrainedDeadAfter || now-d.lastTick > stalledAfter)
}

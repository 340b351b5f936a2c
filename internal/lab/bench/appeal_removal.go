package bench

import (
	"net/netip"
	"slices"
	"time"

	"github.com/brightbay/brightrelay/internal/lab/witness"
)

// clockPackets from before a removal relate the witness's clock to ours. One of them will have had a quick passage.
const clockPackets = 32

// sentPacket is one of a relay's, to someone who may be removed.
type sentPacket struct {
	relay netip.Addr
	mark  witness.Mark
	// leftBy is its arrival, until a witness gives an earlier bound.
	arrived, leftBy time.Duration
}

func (r *removal) sent(relay netip.Addr, at time.Duration, datagram []byte) {
	if !r.asked && len(r.packets) == 2*clockPackets {
		r.packets = slices.Delete(r.packets, 0, clockPackets)
	}
	r.packets = append(r.packets, sentPacket{relay, witness.MarkOf(datagram), at, at})
}

// lastLeft is a time by which the last packet had surely left its relay's machine.
func (r *removal) lastLeft() (at time.Duration) {
	for _, p := range r.packets {
		at = max(at, p.leftBy)
	}
	return at
}

// pleas has one for each relay whose media arrived after the acknowledgement.
func (r *removal) pleas() (pleas []plea) {
	for _, p := range r.packets {
		if a := (removalAppeal{r, p.relay}); r.acknowledged != 0 && p.arrived > r.acknowledged && !slices.Contains(pleas, plea(a)) {
			pleas = append(pleas, a)
		}
	}
	return pleas
}

type removalAppeal struct {
	*removal
	relay netip.Addr
}

func (a removalAppeal) question() (_ netip.Addr, marks []witness.Mark) {
	for _, p := range a.packets {
		if p.relay == a.relay {
			marks = append(marks, p.mark)
		}
	}
	return a.relay, marks
}

// hear needs no common clock. No packet arrives before it has left, so taking the
// quickest passage as instant can only make a departure look later than it was.
func (a removalAppeal) hear(seen map[witness.Mark]witness.Sighting) {
	var offsets []time.Duration
	for _, p := range a.packets {
		if sighting, ok := seen[p.mark]; ok {
			offsets = append(offsets, p.arrived-sighting.First)
		}
	}
	for i, p := range a.packets {
		if sighting, ok := seen[p.mark]; ok {
			a.packets[i].leftBy = min(p.arrived, sighting.Last+slices.Min(offsets))
		}
	}
}

package media

import "math"

const (
	// policedBackoff is the step by which the pace feels for a policer's rate.
	policedBackoff = 0.85
	// The counts fade by half at these many packets.
	stressedMemory = 100
	calmMemory     = 400
	// policedExcess is the least share of stressed packets that must be lost beyond chance.
	policedExcess = 0.04
	// policedSigmas makes a false alarm rare at sixteen reports a second.
	policedSigmas = 4
)

// policing spots a policer, a shallow buffer or a full queue: all drop packets
// with no growing delay to warn of it. They drop those that were sent in a rush,
// or into a queue, while a bad radio link drops any. Only the first loss of a
// run counts, so a burst is one piece of evidence.
type policing struct {
	stressed, calm lossTally
}

type lossTally struct{ lost, all float64 }

func (t *lossTally) add(lost bool, memory float64) {
	if t.all++; lost {
		t.lost++
	}
	if t.all > 2*memory {
		t.lost, t.all = t.lost/2, t.all/2
	}
}

// add takes the fate of a packet whose predecessor arrived.
func (p *policing) add(stressed, lost bool) {
	if stressed {
		p.stressed.add(lost, stressedMemory)
	} else {
		p.calm.add(lost, calmMemory)
	}
}

// found reports whether stressed packets are being lost beyond chance, and then starts afresh.
func (p *policing) found() bool {
	s, c := p.stressed, p.calm
	if s.lost == 0 || c.all == 0 {
		return false
	}
	pooled := (s.lost + c.lost) / (s.all + c.all)
	sigma := math.Sqrt(pooled * (1 - pooled) * (1/s.all + 1/c.all))
	if s.lost < 3 || s.lost/s.all-c.lost/c.all < max(policedExcess, policedSigmas*sigma) {
		return false
	}
	p.stressed = lossTally{}
	return true
}

package sim

import (
	"testing"
	"time"
)

// holdUp keeps a queue on the way to all clients for a time. Heartbeats go round it.
func (w *world) holdUp(queue, lasts time.Duration) {
	for end := w.now + lasts; w.now < end; w.run(10 * ms) {
		for _, n := range w.nodes {
			n.queue = queue
		}
	}
	for _, n := range w.nodes {
		n.queue = 0
	}
}

func TestARationingRelaysDeathIsFoundAsSoonAsAnothers(t *testing.T) {
	simulate(t, []size{{8, 2}}, func(w *world) {
		w.fillWithPairs(20)
		for i, f := range []fault{crash, pause} {
			w.holdUp(150*ms, 2*time.Second)
			victim := w.nodes[3+i]
			if !victim.process.planner.RationsPackets(victim.process.now()) {
				w.violate("unrationed", "%s does not ration", victim.name)
			}
			heal, began := w.inflict(f, victim), w.now
			w.runUntil(resumeWithin, func() bool { return w.load[victim.name] == 0 })
			if took := w.now - began; took > 600*ms {
				w.violate("resume", "the last room left %s after %v of a %s", victim.name, took, f.name)
			}
			w.run(2 * time.Second)
			heal()
			w.run(8 * time.Second)
		}
	})
}

func TestHitchesDoNotPassForAFullNetwork(t *testing.T) {
	simulate(t, []size{{6, 1}}, func(w *world) {
		w.fillWithPairs(20)
		w.holdUp(150*ms, time.Second)
		w.run(12 * time.Second)
		var turns, rationed, closed int
		for range 5 {
			w.holdUp(150*ms, 300*ms)
			for end := w.now + 3*time.Second; w.now < end; w.run(100 * ms) {
				for _, n := range w.nodes {
					p := n.process
					if turns++; p.planner.RationsPackets(p.now()) {
						rationed++
					}
					if p.planner.Report(p.now()).Limit == 0 {
						closed++
					}
				}
			}
		}
		if closed > 0 || rationed > 0 {
			w.violate("hitch", "of %d turns, relays rationed in %d and were closed in %d", turns, rationed, closed)
		}
	})
}

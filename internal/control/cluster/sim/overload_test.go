package sim

import (
	"testing"
	"time"
)

// fillWithPairs gives each relay so many, and lets them settle.
func (w *world) fillWithPairs(each int) {
	for range each * len(w.nodes) {
		w.after(w.between(0, 2*time.Second), func() { w.newLesson(2, time.Second) })
	}
	w.run(6 * time.Second)
}

func (w *world) movesIn(d time.Duration) (moves int) {
	clear(w.moves)
	w.run(d)
	for _, count := range w.moves {
		moves += count
	}
	return moves
}

func TestFullNetworksRecoverFromADeath(t *testing.T) {
	simulate(t, []size{{12, 1}}, func(w *world) {
		const pairs = 30
		w.fillWithPairs(pairs)
		w.promised = false
		for _, n := range w.nodes {
			n.packetLimit = 2 * pairs * personPackets * 1.3
		}
		w.inflict(crash, pick(w, w.nodes))
		early, late := w.movesIn(20*time.Second), w.movesIn(10*time.Second)
		var queue time.Duration
		for _, n := range w.nodes {
			queue += n.queue / time.Duration(len(w.nodes))
		}
		if early > len(w.lessons)/2 || late > len(w.lessons)/20 || queue > 250*ms {
			w.violate("collapse", "%d rooms moved %d times, and then %d, and the mean queue is %v", len(w.lessons), early, late, queue)
		}
		w.expectAllPlaying()
	})
}

func TestLessonsResumeFromACutWhileRelaysRationPackets(t *testing.T) {
	simulate(t, []size{{8, 2}}, func(w *world) {
		w.fillWithPairs(20)
		w.promised = false
		for _, n := range w.nodes {
			n.packetLimit = float64(n.process.people * personPackets)
		}
		victim := pick(w, w.nodes)
		if !w.runUntil(5*time.Second, func() bool { return victim.process.planner.RationsPackets(0) }) {
			w.violate("unrationed", "%s has a queue of %v", victim.name, victim.queue)
		}
		w.inflict(cutFromClients, victim)
		if !w.runUntil(2*time.Second, func() bool { return w.load[victim.name] == 0 }) {
			w.violate("resume", "%s still has %d streams", victim.name, w.load[victim.name])
		}
	})
}

// Each relay mostly stands still for a second now and then, as on busy hosts.
func TestDrainsEndWhenManyRelaysAreStarvedInTurn(t *testing.T) {
	simulate(t, []size{{12, 1}}, func(w *world) {
		w.fillWithPairs(30)
		w.promised = false
		for _, n := range w.nodes {
			var falter func()
			falter = func() {
				n.faltering = true
				for i := range 8 {
					w.after(time.Duration(i)*125*ms, func() { w.after(110*ms, w.inflict(pause, n)) })
				}
				w.after(time.Second, func() { n.faltering = false })
				w.after(w.between(3*time.Second, 8*time.Second), falter)
			}
			w.after(w.between(0, 5*time.Second), falter)
		}
		early, late := w.movesIn(20*time.Second), w.movesIn(10*time.Second)
		if early > len(w.lessons)/2 || late > len(w.lessons)/20 {
			w.violate("restless", "%d rooms moved %d times, and then %d", len(w.lessons), early, late)
		}
		w.expectAllPlaying()
	})
}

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

// haltAll has every relay stand still for most of the time, as in a rush on busy hosts, until stop is called. That is no cause to lose a room.
func (w *world) haltAll() (stop func()) {
	hitch, stopped := pause, false
	hitch.harmless = true
	for _, n := range w.nodes {
		var halt func()
		halt = func() {
			if n.faltering, n.hitching = !stopped, true; n.faltering && n.process != nil {
				lasts := w.between(210*ms, 260*ms)
				w.after(lasts, w.inflict(hitch, n))
				w.after(lasts+w.between(100*ms, 200*ms), halt)
			}
		}
		w.after(w.between(0, 300*ms), halt)
	}
	return func() { stopped = true }
}

func TestStarvedRelaysFindTheLeadersDeathInARushAndNoOther(t *testing.T) {
	simulate(t, []size{{6, 3}}, func(w *world) {
		w.fillWithPairs(10)
		w.promised = false
		first := len(w.lessons)
		var change func()
		change = func() { w.change(pick(w, w.lessons[:first]), func() {}); w.after(200*ms, change) }
		change()
		stop := w.haltAll()
		w.run(2 * time.Second)
		w.mistaken = 0 // the first hitch comes with no warning
		for range first {
			w.after(w.between(0, 3*time.Second), func() { w.newLesson(2, time.Second) })
		}
		w.run(4 * time.Second)

		// Its shards go first, so they still forward while nothing else of it runs.
		busiest := w.nodes[len(w.nodes)-1]
		busiest.mute, busiest.deaf = true, true
		w.run(1800 * ms)
		busiest.mute, busiest.deaf = false, false
		w.run(3 * time.Second)

		leader := w.store.leader
		restart := w.inflict(crash, leader)
		if !w.runUntil(5*time.Second, func() bool { return w.load[leader.name] == 0 }) {
			w.violate("resume", "%s still has %d streams", leader.name, w.load[leader.name])
		}
		stop()
		restart()
		w.run(10 * time.Second)
		before := w.acknowledgements
		if w.run(2 * time.Second); w.acknowledgements-before < 9 {
			w.violate("store", "it acknowledged %d changes of 10 after the rush", w.acknowledgements-before)
		}
		if w.expectAllPlaying(); w.mistaken > 0 {
			w.violate("mistaken", "%d rooms were taken from sound relays as dead", w.mistaken)
		}
	})
}

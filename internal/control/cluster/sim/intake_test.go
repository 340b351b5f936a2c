package sim

import (
	"testing"
	"time"
)

// answeredWithin is the longest that a dial may wait for space, with its calls.
const answeredWithin = 12 * time.Second

// rushInto limits the relays' cards to so many people each, in turn, and sends pairs for 15 s. Heartbeats go round the queues.
// It returns how many got in, and the longest queue.
func (w *world) rushInto(people []int, pairs int) (admitted int, longest time.Duration) {
	w.fillWithPairs(15)
	w.promised = false
	for i, n := range w.nodes {
		n.packetLimit = float64(people[i%len(people)] * personPackets)
	}
	first := len(w.lessons)
	for i := range pairs {
		w.after(time.Duration(i)*15*time.Second/time.Duration(pairs), func() { w.newLesson(2, 300*ms) })
	}
	for end := w.now + 15*time.Second + answeredWithin; w.now < end; w.run(100 * ms) {
		longest = max(longest, w.longestQueue())
	}
	for _, l := range w.lessons[first:] {
		if a, b := l.clients[0], l.clients[1]; a.playing != b.playing || a.refused != b.refused {
			w.violate("part", "only one member of %s got in", l.id)
		} else if a.playing {
			admitted++
		} else if !a.refused {
			w.violate("waiting", "%s still has no answer", l.id)
		}
	}
	w.log("%d pairs of %d got in, behind %v at most", admitted, pairs, longest)
	return admitted, longest
}

func TestARushGoesPastWeakRelaysToThoseWithRoom(t *testing.T) {
	simulate(t, []size{{6, 3}}, func(w *world) {
		if admitted, longest := w.rushInto([]int{140, 140, 140, 140, 50, 50}, 150); admitted < 150 || longest > time.Second {
			w.violate("intake", "%d pairs of 150 got in, behind %v", admitted, longest)
		}
	})
}

func TestARushThatDoesNotFitIsRefusedBeforeQueuesGrowLong(t *testing.T) {
	simulate(t, []size{{6, 3}}, func(w *world) {
		if admitted, longest := w.rushInto([]int{70}, 180); admitted < 60 || admitted > 120 || longest > time.Second {
			w.violate("intake", "%d pairs got in where 120 fit, behind %v", admitted, longest)
		}
	})
}

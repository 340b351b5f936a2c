package sim

import (
	"testing"
	"time"
)

func TestNoLessonIsRefusedBesideAnEmptyRelay(t *testing.T) {
	skipUnderRace(t)
	t.Parallel()
	w := newWorld(1, 37, 1, 12)
	w.promised = false
	added := w.nodes[36]
	start := w.inflict(crash, added)
	w.run(5 * time.Second)
	w.fillWithPairs(10)
	w.run(20 * time.Second)
	added.capacity = 600
	start()
	w.run(5 * time.Second)
	var lessons []*class
	for range 20 {
		lessons = append(lessons, w.newLesson(2, time.Second))
	}
	w.run(10 * time.Second)
	for _, l := range lessons {
		if !l.clients[0].playing {
			t.Fatalf("%s has not begun, and the new relay has %d streams of 600", l.id, w.load[added.name])
		}
	}
}

package webhook

import (
	"math"
	"slices"
	"time"
)

const (
	// firstWindow is small, since every node's burst comes at the same moment.
	firstWindow = 4
	// mostGain is how many places one answer may add.
	mostGain = 7
	// hangsAfter is far more than the workers of one queue differ by.
	hangsAfter = time.Second
)

// window bounds the requests in flight, since one that times out in a receiver's queue still takes its time.
// All nodes see that one queue, and scale their windows by it. So they need not know of each other. See journal/webhook-window.md.
type window struct {
	size float64
	// sent has the requests that may be in that queue, in order. One that a later one has overtaken only hangs.
	sent []*delivery
	// quickest has each type's time with no queue.
	quickest map[string]time.Duration
	// queues says that the last answer was late.
	queues bool
	// hungAt is when a quick answer last overtook a request by hangsAfter.
	hungAt time.Time
}

func newWindow() window { return window{size: firstWindow, quickest: map[string]time.Duration{}} }

func (w *window) hasRoom() bool { return float64(len(w.sent)) < w.size }

// someHang reports whether a full window is likelier to hold requests that hang than to show a queue.
func (w *window) someHang(now time.Time) bool { return now.Sub(w.hungAt) < newsFor }

// rest is for a sender with nothing to do. What its window has learnt is of a receiver that had other work.
func (w *window) rest() { w.size = min(w.size, firstWindow) }

func (w *window) failed(d *delivery, took time.Duration) {
	i := slices.Index(w.sent, d)
	if i < 0 {
		return
	}
	if w.sent = slices.Delete(w.sent, i, i+1); took >= answerWithin {
		w.size = max(1, w.size/2)
		for kind := range w.quickest { // it may have taken a queue for the receiver's own time
			w.quickest[kind] /= 2
		}
	}
}

// answered scales the window, over a round of answers, towards the size at which they would take the time that it aims for.
func (w *window) answered(d *delivery, took time.Duration, othersWait bool) {
	place := slices.Index(w.sent, d)
	if place > 0 && took < hangsAfter && d.sent.Sub(w.sent[0].sent) >= hangsAfter {
		w.hungAt = d.sent
	}
	w.sent = slices.Delete(w.sent, 0, place+1)
	best, known := w.quickest[d.event.Type]
	if !known || took < best {
		best = took
	} else if w.size < 2*firstWindow { // the receiver itself may have become slower
		best += (took - best) / 4
	}
	w.quickest[d.event.Type] = best
	left := answerWithin - best
	aim := best + left*3/5 // a lower one would starve a receiver that is slow with no queue
	// The root is for the other nodes, whose new requests this answer does not yet show.
	gain := math.Sqrt(aim.Seconds()/max(took, time.Millisecond).Seconds()) - 1
	if took-best <= left/20 && w.size >= firstWindow { // there is no queue, however slow the receiver is
		gain = max(gain, 1)
	}
	if w.queues = took > aim; w.queues || othersWait {
		w.size = min(max(1, w.size+min(gain, mostGain)), sharedInFlight)
	}
}

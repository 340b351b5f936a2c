package webhook

import (
	"slices"
	"time"
)

// provenWindow requests that are answered as quickly as one show that the receiver has no queue, however slow it is.
const provenWindow = 4

// window bounds the requests in flight, since one that times out in a receiver's queue still takes its time. See journal/bugs/slow-receiver-drowns.md.
type window struct {
	size float64
	// sent has the requests that may be in that queue, in order. One that a later one has overtaken only hangs.
	sent []*delivery
	// quickest has each type's best answer since the window shut.
	quickest map[string]time.Duration
}

// shut is for a receiver that answers nothing in time.
func (w *window) shut() { w.size, w.quickest = 1, map[string]time.Duration{} }

func (w *window) hasRoom() bool { return float64(len(w.sent)) < w.size }

func (w *window) ended(d *delivery, isAnswered bool) {
	if i := slices.Index(w.sent, d); isAnswered {
		w.sent = slices.Delete(w.sent, 0, i+1)
	} else if i >= 0 {
		w.sent = slices.Delete(w.sent, i, i+1)
	}
}

// answered opens the window further for events that wait, unless the request has been in a queue.
// A queue grows with all senders' windows, so each round takes only a part of the time that is left before a timeout.
func (w *window) answered(kind string, took time.Duration, othersWait bool) {
	if w.size >= sharedInFlight {
		return
	}
	if best, known := w.quickest[kind]; !known || took < best {
		w.quickest[kind] = took
	}
	best := w.quickest[kind]
	switch queued, allowed := took-best, answerWithin-best; {
	case queued > allowed/2:
		w.size = max(1, w.size-0.5)
	case queued > allowed/4 || !othersWait:
	case queued <= allowed/20 && w.size >= provenWindow:
		w.size++
	default:
		w.size += min(1, (answerWithin-took).Seconds()/took.Seconds()/4)
	}
}

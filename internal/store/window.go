package store

import (
	"sync"
	"time"
)

const (
	minWindow, firstWindow = 2, 8
	// A change that takes resendAfter is sent twice. These keep below that, also when the window has just doubled.
	quickChange, slowChange = resendAfter / 4, resendAfter * 2 / 3
	// regrowth is what a change adds where a refusal takes one place, so in a lasting overload there is one refusal for 16 changes.
	regrowth = 1.0 / 16
)

// window bounds a node's changes in progress. The rest wait at the node, where giving up costs the store nothing.
// It narrows when a member refuses a call. An external etcd refuses nothing, so there it is timed: it follows how long answers take.
type window struct {
	places chan struct{} // holds one for each change in progress, and one for each place that is shut
	timed  bool

	mu   sync.Mutex
	size float64
	shut int
}

func newWindow(timed bool) *window {
	w := &window{places: make(chan struct{}, maxChanges), timed: timed, size: maxChanges}
	if timed {
		w.size = firstWindow
		w.fit()
	}
	return w
}

// leave gives back a place. A full, timed window doubles with each round trip while answers are quick, and halves while they are slow.
func (w *window) leave(took time.Duration, timedOut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.timed:
		w.size += regrowth
	case timedOut && took > quickChange:
		w.size = minWindow
	case took > slowChange && w.size > firstWindow:
		w.size -= 0.5
	case len(w.places) < maxChanges:
	case took < quickChange:
		w.size++
	case w.size < firstWindow, took < resendAfter/2: // the disks or the network may be slow whatever the load
		w.size += 1 / w.size
	}
	w.size = min(w.size, maxChanges)
	w.shut++
	w.fit()
}

// refused takes a member's refusal.
func (w *window) refused() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size = max(minWindow, min(w.size, float64(len(w.places)-w.shut))-1)
	w.fit()
}

// fit opens and shuts places to match the size. Those in use are shut as they come back.
func (w *window) fit() {
	toShut := maxChanges - int(w.size)
	for ; w.shut > toShut; w.shut-- {
		<-w.places
	}
	for ; w.shut < toShut; w.shut++ {
		select {
		case w.places <- struct{}{}:
		default:
			return
		}
	}
}

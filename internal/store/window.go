package store

import (
	"sync"
	"time"
)

const (
	minWindow, firstWindow = 2, 8
	// A change that takes resendAfter is sent twice. These keep below that, also when the window has just doubled.
	quickChange, slowChange = resendAfter / 4, resendAfter * 2 / 3
)

// window bounds a node's changes in progress. An external etcd refuses nothing, and does the work of calls that were
// given up. So it gets only as many as it has answered quickly, and the rest wait at the node, where giving up costs it nothing.
type window struct {
	places chan struct{} // holds one for each change in progress, and one for each place that is shut
	adapts bool

	mu   sync.Mutex
	size float64
	shut int
}

func newWindow(adapts bool) *window {
	w := &window{places: make(chan struct{}, maxChanges), adapts: adapts, size: maxChanges}
	if adapts {
		w.size = firstWindow
		w.fit()
	}
	return w
}

// leave gives back a place. A full window doubles with each round trip while answers are quick, and halves while they are slow.
func (w *window) leave(took time.Duration, timedOut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.adapts:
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

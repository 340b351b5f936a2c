package store

import (
	"container/list"
	"sync"
	"time"
)

const (
	minWindow, firstWindow = 2, 8
	// A change that takes resendAfter is sent twice. These keep below that, also when the window has just doubled.
	quickChange, slowChange = resendAfter / 4, resendAfter * 2 / 3
	// A change that takes promptChange, just after others that did not, is the first sign of a rush.
	promptChange = quickChange / 2
	// regrowth is what a change adds where a refusal takes one place, so in a lasting overload there is one refusal for 16 changes.
	regrowth = 1.0 / 16
	// After recoveredAfter with no refusal, it doubles with each round trip. A crowd would otherwise outgrow it.
	recoveredAfter = time.Second
	// For slowRecursWithin after slow changes, only quick ones do that.
	slowRecursWithin = 10 * time.Second
)

// window bounds a node's changes in progress. The rest wait at the node, where giving up costs the store nothing.
// It narrows when a member refuses a call, or when changes are slow, since a member that is short of CPU is too late to refuse.
// An external etcd refuses nothing, so there it is timed: it starts narrow, and grows only while answers are quick.
type window struct {
	timed bool

	mu               sync.Mutex
	size             float64
	refusedAt        time.Time
	slowAt, promptAt time.Time
	mean             time.Duration // of the latest changes
	inUse            int
	waiting          list.List // of channels that admission closes, the oldest first
}

func newWindow(timed bool) *window {
	if timed {
		return &window{timed: true, size: firstWindow}
	}
	return &window{size: maxChanges}
}

// enter reports whether a change got a place before giveUp was closed.
func (w *window) enter(giveUp <-chan struct{}) bool {
	admitted := make(chan struct{})
	w.mu.Lock()
	place := w.waiting.PushBack(admitted)
	w.admit()
	w.mu.Unlock()
	select {
	case <-admitted:
		return true
	case <-giveUp:
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-admitted:
		return true
	default:
		w.waiting.Remove(place)
		return false
	}
}

// admit fills the free places.
func (w *window) admit() {
	for ; w.waiting.Len() > 0 && w.inUse < int(w.size); w.inUse++ {
		close(w.waiting.Remove(w.waiting.Front()).(chan struct{}))
	}
}

// leave gives back a place. A full, timed window doubles with each round trip while answers are quick, and halves while they are slow.
func (w *window) leave(took time.Duration, timedOut bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !w.timed:
		w.followMembers(took)
	case timedOut && took > quickChange:
		w.size = minWindow
	case took > slowChange && w.size > firstWindow:
		w.size -= 0.5
	case w.inUse < int(w.size):
	case took < quickChange:
		w.size++
	case w.size < firstWindow, took < resendAfter/2: // the disks or the network may be slow whatever the load
		w.size += 1 / w.size
	}
	w.size = min(w.size, maxChanges)
	w.inUse--
	w.admit()
}

// followMembers takes the time of a change. Slow disks make that long whatever the load, so
// the window goes below firstWindow only once changes are being sent twice.
func (w *window) followMembers(took time.Duration) {
	const weight = 4
	w.mean += (took - w.mean) / weight
	// Places that were never in use prove nothing. A rush would fill them with more than can be done before it is given up.
	if took < promptChange {
		w.promptAt = time.Now()
	} else if time.Since(w.promptAt) < recoveredAfter {
		w.size, w.promptAt = min(w.size, max(firstWindow, float64(w.inUse))), time.Time{}
	}
	narrowTo := func(least, by float64) {
		w.size, w.slowAt = min(w.size, max(least, min(w.size, float64(w.inUse))-by)), time.Now()
	}
	switch lasting := min(took, w.mean); {
	case lasting > resendAfter:
		narrowTo(minWindow, 1)
	case lasting > slowChange:
		narrowTo(firstWindow, 0.5)
	case time.Since(w.refusedAt) > recoveredAfter && (took < quickChange || time.Since(w.slowAt) > slowRecursWithin):
		w.size++
	default:
		w.size += regrowth
	}
}

// refused takes a member's refusal.
func (w *window) refused() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size, w.refusedAt = max(minWindow, min(w.size, float64(w.inUse))-1), time.Now()
}

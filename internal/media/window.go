package media

const (
	// A window starts large enough for a second of audio, and stops growing at
	// what the largest age limit needs at the highest bitrate.
	minWindow = 64
	maxWindow = 4096
)

// window holds an item for each number from first up to, but not including, end.
type window[T any] struct {
	items      []T // a power of two long
	first, end int64
}

func (w *window[T]) has(n int64) bool { return n >= w.first && n < w.end }

// at is valid for a number that the window has, until the next push.
func (w *window[T]) at(n int64) *T { return &w.items[n&int64(len(w.items)-1)] }

// push adds the item for number end. A window at maxWindow forgets its first.
func (w *window[T]) push(item T) {
	if int(w.end-w.first) == len(w.items) {
		w.makeRoom()
	}
	*w.at(w.end) = item
	w.end++
}

func (w *window[T]) makeRoom() {
	if len(w.items) == maxWindow {
		w.first++
		return
	}
	old := *w
	w.items = make([]T, max(minWindow, 2*len(old.items)))
	for n := w.first; n < w.end; n++ {
		*w.at(n) = *old.at(n)
	}
}

// restart empties the window, and makes n its next number.
func (w *window[T]) restart(n int64) { w.first, w.end = n, n }

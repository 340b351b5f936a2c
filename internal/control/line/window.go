package line

import "time"

const (
	// A store whose calls are prompt gets promptCalls at once, so that no dial waits for another. Any other gets one at a time.
	promptCall, promptCalls = 50 * time.Millisecond, 4
	// The rooms in a call. After a rush it goes back to firstSize, since places that are not in use prove nothing.
	minSize, firstSize, maxSize = 1, 4, 64
	// slowCall is for a read and a write together. It leaves a takeover behind them its time, and is more than slow disks take with no load.
	slowCall = 900 * time.Millisecond
)

// window is what a line may have at the store. It falls as the store slows.
type window struct {
	size, calls int
	slowed      bool // the last call was not prompt
}

func (w *window) open() bool { return w.calls == 0 || w.calls < promptCalls && !w.slowed }

// enter notes a call for so many rooms, until leave.
func (w *window) enter(rooms int) (leave func(answered bool)) {
	began := time.Now()
	w.calls++
	return func(answered bool) {
		took := time.Since(began)
		switch step := (rooms + 3) / 4; {
		case !answered || took > 2*slowCall:
			w.size = rooms / 2
		case took > slowCall:
			w.size = rooms - step
		case rooms < w.size:
			w.size = min(w.size, max(firstSize, 2*rooms))
		case took < slowCall/4:
			w.size += rooms
		default:
			w.size += step
		}
		w.size, w.calls, w.slowed = min(max(w.size, minSize), maxSize), w.calls-1, took > promptCall
	}
}

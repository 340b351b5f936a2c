package line

import "time"

const (
	// A store whose calls are prompt gets promptCalls at once, so that no dial waits for another. Any other gets one at a time.
	promptCall, promptCalls = 25 * time.Millisecond, 4
	// The rooms in a write. After a rush it goes back to firstSize, since places that are not in use prove nothing.
	minSize, firstSize, maxSize = 1, 4, 256
	// slowWrite leaves a takeover behind it its time.
	slowWrite = 500 * time.Millisecond
	// Where the quickest write takes long too, a write is slow only at mostSyncs times that, or at slowestWrite. It waits for one sync, or for several.
	mostSyncs, slowestWrite = 6, 1500 * time.Millisecond
	// quickestHolds outlasts a rush, whose queue must not pass for slow disks.
	quickestHolds = time.Minute
)

// Outcome is how a call went.
type Outcome int

const (
	// Failed says that the store was too slow for most of its rooms, or refused them.
	Failed Outcome = iota
	// Read says that it answered, and nothing was written.
	Read
	// Wrote is any other.
	Wrote
)

// window is what a line may have at the store. It falls as the store slows, for as long as smaller writes are quicker.
type window struct {
	size, calls int
	slowed      bool // the last call was not prompt
	// The quickest write of late is the part of each that fewer rooms do not save, as when the store's disks are slow.
	// It is kept for two spans, each of quickestHolds from its first write, so it outlasts any time without writes.
	quickest  [2]time.Duration
	spanBegan time.Time
}

func (w *window) noteWrite(took time.Duration) {
	switch {
	case w.spanBegan.IsZero():
		w.quickest, w.spanBegan = [2]time.Duration{took, took}, time.Now()
	case time.Since(w.spanBegan) > quickestHolds:
		w.quickest, w.spanBegan = [2]time.Duration{took, w.quickest[0]}, time.Now()
	default:
		w.quickest[0] = min(w.quickest[0], took)
	}
}

func (w *window) open() bool { return w.calls == 0 || w.calls < promptCalls && !w.slowed }

// enterRead notes a read, until leave.
func (w *window) enterRead() (leave func(Outcome)) {
	began := time.Now()
	w.calls++
	return func(Outcome) { w.calls, w.slowed = w.calls-1, time.Since(began) > promptCall }
}

// enter notes a write for so many rooms, until leave.
func (w *window) enter(rooms int) (leave func(Outcome)) {
	began, end := time.Now(), w.enterRead()
	return func(outcome Outcome) {
		end(outcome)
		took := time.Since(began)
		if outcome == Wrote {
			w.noteWrite(took)
		}
		quickest := min(w.quickest[0], w.quickest[1])
		slow := min(max(slowWrite, mostSyncs*quickest), slowestWrite)
		switch step := (rooms + 3) / 4; {
		case outcome == Failed || took > 2*slow:
			w.size = rooms / 2
		case took > slow:
			w.size = rooms - step
		case rooms < w.size:
			w.size = min(w.size, max(firstSize, 2*rooms))
		case took < 3*quickest && slow > slowWrite:
			w.size += 3 * rooms
		case took < slow/4 || took < 5*quickest:
			w.size += rooms
		default:
			w.size += step
		}
		w.size = min(max(w.size, minSize), maxSize)
	}
}

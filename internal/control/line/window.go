package line

import "time"

const (
	// Reads or writes that are prompt go promptCalls at once, so that no dial waits for another. If neither are, one call goes at a time.
	promptCall, promptCalls = 25 * time.Millisecond, 4
	// The rooms in a write. After a rush it goes back to firstSize, since places that are not in use prove nothing.
	minSize, firstSize, maxSize = 1, 4, 256
	// firstOnSlowDisks takes its place where each doubling would take a second.
	firstOnSlowDisks = 32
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
	size          int
	reads, writes lane
	// The quickest write of late is the part of each that fewer rooms do not save, as when the store's disks are slow.
	// It is kept for two spans, each of quickestHolds from its first write, so it outlasts any time without writes.
	quickest  [2]time.Duration
	spanBegan time.Time
}

// lane is the calls of one kind.
type lane struct {
	calls int
	took  time.Duration // the last
}

func (l *lane) leave(took time.Duration) { l.calls, l.took = l.calls-1, took }

func (w *window) open(reads bool) bool {
	own, other := w.writes, w.reads
	if reads {
		own, other = other, own
	}
	if own.took > promptCall {
		return own.calls == 0 && (other.calls == 0 || other.took <= promptCall)
	}
	return own.calls < promptCalls
}

// limits are those that the quickest write sets.
func (w *window) limits() (quickest, slow time.Duration, first int) {
	quickest = min(w.quickest[0], w.quickest[1])
	if mostSyncs*quickest <= slowWrite {
		return quickest, slowWrite, firstSize
	}
	return quickest, min(mostSyncs*quickest, slowestWrite), firstOnSlowDisks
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

// enterRead notes a read, until leave.
func (w *window) enterRead() (leave func(Outcome, time.Duration)) {
	w.reads.calls++
	return func(_ Outcome, took time.Duration) { w.reads.leave(took) }
}

// enter notes a write for so many rooms, until leave.
func (w *window) enter(rooms int) (leave func(Outcome, time.Duration)) {
	w.writes.calls++
	return func(outcome Outcome, took time.Duration) {
		if outcome == Read { // it shows nothing of writes
			w.writes.calls--
			return
		}
		if w.writes.leave(took); outcome == Wrote {
			w.noteWrite(took)
		}
		quickest, slow, first := w.limits()
		switch step := (rooms + 3) / 4; {
		case outcome == Failed || took > 2*slow:
			w.size = rooms / 2
		case took > slow:
			w.size = rooms - step
		case rooms < w.size:
			w.size = min(w.size, max(first, 2*rooms))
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

package record

import (
	"fmt"
	"sync"
	"time"
)

// Recorder lets many goroutines add to a Record.
type Recorder struct {
	mu     sync.Mutex
	record Record
}

// NewRecorder starts the run's clock.
func NewRecorder(transit time.Duration) *Recorder {
	// Kernel timestamps are wall-clock times, so the monotonic reading is dropped.
	return &Recorder{record: Record{Began: time.Now().Round(0), Transit: transit}}
}

// At converts a wall-clock time.
func (r *Recorder) At(t time.Time) Time { return t.Sub(r.record.Began) }

// Now is the present time of the run.
func (r *Recorder) Now() Time { return r.At(time.Now()) }

// Edit gives change sole use of the record.
func (r *Recorder) Edit(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// Mishap records a broken promise.
func (r *Recorder) Mishap(format string, args ...any) {
	r.Timeout(0, format, args...)
}

// Timeout records the mishap that a wait has just ended in vain.
func (r *Recorder) Timeout(waited time.Duration, format string, args ...any) {
	r.Edit(func(rec *Record) {
		rec.Mishaps = append(rec.Mishaps, Mishap{r.Now(), fmt.Sprintf(format, args...), waited})
	})
}

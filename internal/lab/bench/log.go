package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/client"
)

// runLog collects what goroutines other than the workers find.
type runLog struct {
	mu       sync.Mutex
	notes    []string
	troubles []string        // each of which keeps the run from being judged
	acks     []time.Duration // how long each change to a running room took
	joined   []Joined
}

func (l *runLog) note(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.notes = append(l.notes, fmt.Sprintf(format, args...))
}

// trouble records that the scenario was not played as written.
func (l *runLog) trouble(err error) {
	if err == nil || errors.Is(err, context.Canceled) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.troubles, err.Error()) {
		l.troubles = append(l.troubles, err.Error())
	}
}

func (l *runLog) acknowledged(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acks = append(l.acks, took)
}

func (l *runLog) noteJoined(at time.Duration, people int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.joined) - 1; people > 0 && (last < 0 || people > l.joined[last].People) {
		l.joined = append(l.joined, Joined{at, people})
	}
}

// say writes a line of progress, with the time into the measured time once that is known.
func (r *run) say(format string, args ...any) {
	clock := ""
	if start := time.Duration(r.measuredFrom.Load()); start != 0 {
		clock = fmt.Sprintf("%.1fs", (client.Now() - start).Seconds())
	}
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	_, _ = fmt.Fprintf(r.options.Progress, "%7s  %s\n", clock, fmt.Sprintf(format, args...))
}

func (r *run) showProgress(ctx context.Context) {
	const every, look = 5 * time.Second, 250 * time.Millisecond
	for before, looks := int64(0), time.Duration(1); sleepUntil(ctx, client.Now()+look); looks++ {
		if r.log.noteJoined(client.Now(), int(r.joined.Load())); looks%(every/look) > 0 {
			continue
		}
		packets := r.packets.Load()
		r.say("%d of %d people have joined, %.0f packets/s from the relays",
			r.joined.Load(), len(r.people), float64(packets-before)/every.Seconds())
		before = packets
	}
}

package archive

import (
	"context"
	"sync"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// A clone of a volume has every byte that its original then had. Only what the original did afterwards tells them apart,
// so a disk that is in use keeps counting, and the store follows. See journal/disks-and-jobs.md.

// advanceEvery is the most by which a clone can be behind, and still pass for its original.
const advanceEvery = 20 * time.Second

// Generation is a disk's count under one ID. It is safe for concurrent use.
type Generation struct {
	mu       sync.Mutex
	count    room.Millis
	storedAt time.Time
}

// NewGeneration takes the count that a disk has noted, or zero.
func NewGeneration(count room.Millis) *Generation { return &Generation{count: max(1, count)} }

// Count is zero for nil.
func (g *Generation) Count() room.Millis {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.count
}

// IsDue reports whether a disk that has files, or is about to, should advance.
func (g *Generation) IsDue() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Since(g.storedAt) >= advanceEvery
}

// Advance is Register that also raises the generation: first on the disk, so that a crash makes none pass for a clone.
// It goes by the time, so that two disks with one ID do not count in step. Calls must not overlap.
func (h Holding) Advance(ctx context.Context, note func(room.Millis) error) (room.Work, error) {
	work, err := h.Register(ctx)
	if err != nil {
		return work, err
	}
	g := h.Generation
	if next := max(g.Count()+1, room.MillisOf(time.Now())); note(next) == nil { // a full disk must still apply jobs
		g.set(next, time.Time{})
		work, err = h.Register(ctx)
	}
	if err == nil {
		g.set(g.Count(), time.Now())
	}
	return work, err
}

func (g *Generation) set(count room.Millis, storedAt time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.count, g.storedAt = count, storedAt
}

package store

import (
	"context"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// restoredWithin is how long a new store may yet be given a backup.
const restoredWithin = 6 * time.Hour

// TakeAwaitsRestore reports whether a take is older than this store, which has yet to get its lesson.
// Its event would name no lesson and no metadata, and a receiver would drop a better one as a repeat.
func (s *Store) TakeAwaitsRestore(ctx context.Context, id string, started room.Millis) (bool, error) {
	known, err := s.knownSource(ctx)
	made := disk.ParseLabel([]byte(known.label)).Given
	if err != nil || started == 0 || !started.Time().Before(made) || s.now().Sub(made) > restoredWithin || s.Version() < room.Lessons.Since {
		return false, err
	}
	take, err := s.recallTake(ctx, id, started)
	return take.Lesson == 0, err
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/platform/wait"
)

const (
	// directWithin is how long a file may be only in memory.
	directWithin = time.Second
	// The backlog goes drainers at a time, and is tried again each drainEvery.
	drainers, drainEvery, drainWithin = 16, time.Second, time.Minute
)

// ErrSpoolFull means that a file was not kept.
var ErrSpoolFull = errors.New("the spool is full")

// ErrOwnSpool refuses a spool that would remove each file that it uploads.
var ErrOwnSpool = errors.New("the spool and the archive must be different directories")

// Spool writes to an archive, and keeps files on a local disk while that is down, slow or full.
// One process at a time may use its directory. Any goroutine may call it.
type Spool struct {
	archive Archive
	disk    *directory
	limit   int64
	log     *slog.Logger
	warn    rate.Sometimes
	direct  *Guard
	bytes   atomic.Int64
	folders sync.RWMutex // keeps an empty one from being removed under a write
}

// NewSpool takes over whatever an earlier process left in dir. It holds up to limit bytes.
func NewSpool(archive Archive, dir string, limit int64, log *slog.Logger) (*Spool, error) {
	s := &Spool{
		archive: archive, disk: &directory{root: dir}, limit: limit, log: cmp.Or(log, slog.New(slog.DiscardHandler)),
		warn: rate.Sometimes{Interval: time.Minute}, direct: NewGuard(archive),
	}
	if IsDirectory(archive, dir) {
		return nil, ErrOwnSpool
	}
	if err := errors.Join(durable.MkdirPrivate(dir), s.disk.removePartial()); err != nil {
		return nil, err
	}
	return s, s.count()
}

func (s *Spool) count() error {
	s.folders.Lock()
	defer s.folders.Unlock()
	files, err := s.disk.Files(context.Background(), Rooms)
	var bytes int64
	for _, file := range files {
		bytes += file.Size
	}
	s.bytes.Store(bytes)
	return err
}

// Bytes is the size of what waits on the disk.
func (s *Spool) Bytes() int64 { return s.bytes.Load() }

// Folders lists those on the disk that are right inside a folder.
func (s *Spool) Folders(ctx context.Context, folder string) ([]string, error) {
	return s.disk.Folders(ctx, folder)
}

// takeFrom moves a file here from another spool on the same disk.
func (s *Spool) takeFrom(other *directory, file File) error {
	s.folders.RLock()
	defer s.folders.RUnlock()
	from, to := filepath.Join(other.root, file.Name), filepath.Join(s.disk.root, file.Name)
	if err := cmp.Or(s.disk.mkdir(filepath.Dir(to)), os.Rename(from, to)); err != nil {
		return err
	}
	s.bytes.Add(file.Size)
	other.prune(from)
	return nil
}

// Put returns once a file under Rooms is in the archive, or on the disk. No other data may ever have its name.
// The data must not change afterwards.
func (s *Spool) Put(name string, data []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), directWithin)
	defer cancel()
	cause := Ensure(ctx, s.direct, name, data)
	if cause == nil {
		return nil
	}
	s.warn.Do(func() {
		s.log.Warn("the archive takes no files, so they wait in the spool", "error", cause, "bytes", s.Bytes())
	})
	s.folders.RLock()
	defer s.folders.RUnlock()
	err := ErrSpoolFull
	if s.bytes.Add(int64(len(data))) <= s.limit {
		err = cmp.Or(durable.MkdirPrivate(s.disk.root), s.disk.Create(context.Background(), name, data)) // a cache may be cleared at any time
	}
	if err != nil {
		s.bytes.Add(-int64(len(data)))
		return fmt.Errorf("%w, and the archive failed: %w", err, cause)
	}
	return nil
}

// Run moves what waits on the disk to the archive, until ctx ends.
func (s *Spool) Run(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, drainEvery) {
		rooms, err := s.disk.Folders(ctx, Rooms)
		for _, folder := range rooms {
			err = cmp.Or(err, s.drain(ctx, folder)) // one room's failure holds back no other
		}
		if err != nil && ctx.Err() == nil {
			s.warn.Do(func() { s.log.Warn("the spool cannot be emptied yet", "error", err, "bytes", s.Bytes()) })
		}
	}
}

func (s *Spool) drain(ctx context.Context, folder string) error {
	ctx, cancel := context.WithTimeout(ctx, drainWithin)
	defer cancel()
	files, err := s.disk.Files(ctx, folder)
	if err != nil || len(files) == 0 {
		return cmp.Or(err, s.removeEmpty(ctx, folder))
	}
	for batch := range slices.Chunk(files, 16*drainers) {
		if err == nil {
			err = s.move(ctx, batch)
		}
	}
	return err
}

// Edit changes the disk's files while nothing else does.
func (s *Spool) Edit(change func(disk Archive) error) error {
	s.folders.Lock()
	err := change(s.disk)
	s.folders.Unlock()
	return cmp.Or(err, s.count())
}

// removeEmpty removes the folders that a failed write has left, which would pass for files that wait.
func (s *Spool) removeEmpty(ctx context.Context, folder string) error {
	s.folders.Lock()
	defer s.folders.Unlock()
	files, err := s.disk.Files(ctx, folder)
	if err == nil && len(files) == 0 {
		_, err = s.disk.Remove(ctx, folder)
	}
	return err
}

// move uploads some of one room's files. The archive that it is given must heed erasures.
func (s *Spool) move(ctx context.Context, files []File) error {
	var uploads errgroup.Group
	uploads.SetLimit(drainers)
	failed := make([]error, len(files))
	for i, file := range files {
		uploads.Go(func() error {
			var data []byte
			if data, failed[i] = s.disk.Read(ctx, file.Name); failed[i] == nil {
				failed[i] = Ensure(ctx, s.archive, file.Name, data)
			}
			return failed[i]
		})
	}
	err := uploads.Wait()
	s.folders.Lock()
	defer s.folders.Unlock()
	for i, file := range files {
		if _, erased := os.Stat(filepath.Join(s.disk.root, file.Name)); failed[i] == nil && erased == nil {
			if failed[i] = s.disk.removeFile(file.Name); failed[i] == nil {
				s.bytes.Add(-file.Size)
			}
		}
	}
	return cmp.Or(err, cmp.Or(failed...))
}

// Package fresh keeps what a long-lived process has loaded or looked up from going stale: files, names and the system's authorities.
package fresh

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/wait"
)

// pollEvery makes a change take effect within a second, since that takes two looks.
const pollEvery = 400 * time.Millisecond

// Files is a value that is loaded from some files. Any goroutine may call Get, which never waits for a disk.
type Files[T any] struct {
	paths   []string
	load    func(old *T) (T, error)
	loaded  digest
	current atomic.Pointer[T]
}

type digest [sha256.Size]byte

// Load calls load with nil. Follow calls it again, with the value in force.
func Load[T any](load func(old *T) (T, error), paths ...string) (*Files[T], error) {
	f := &Files[T]{paths: paths, load: load}
	return f, f.take(f.look())
}

// Get returns the last value that could be loaded.
func (f *Files[T]) Get() T { return *f.current.Load() }

// Follow loads each change until ctx ends. Files that differ between two looks are still being written, and are left alone.
func (f *Files[T]) Follow(ctx context.Context, log *slog.Logger) {
	warn := rate.Sometimes{Interval: time.Minute}
	for seen := f.loaded; wait.Sleep(ctx, pollEvery); {
		before := seen
		if seen = f.look(); seen != before || seen == f.loaded {
			continue
		}
		if err := f.take(seen); err != nil {
			warn.Do(func() {
				log.Warn("changed files cannot be used, so the old ones stay in force", "files", f.paths, "error", err)
			})
		} else {
			log.Info("reloaded", "files", f.paths)
		}
	}
}

func (f *Files[T]) take(seen digest) error {
	value, err := f.load(f.current.Load())
	if err == nil {
		f.loaded = seen
		f.current.Store(&value)
	}
	return err
}

// look goes by content, since a copy may keep a file's date and size.
func (f *Files[T]) look() digest {
	hash := sha256.New()
	for _, path := range f.paths {
		data, err := os.ReadFile(path)
		fmt.Fprintln(hash, err, len(data), string(data))
	}
	return digest(hash.Sum(nil))
}

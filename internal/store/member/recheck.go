package member

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

const (
	// recheckEvery is the least time between a running member's checks of its own disk.
	recheckEvery = time.Minute
	// recheckRest is how many times as long as a check took the member rests after it.
	recheckRest = 100
	// A check waits for a lull with fewer than lullWrites, which is a few percent of what a store can take, but for longestRush at most.
	lull, lullWrites = 5 * time.Second, 500
	longestRush      = 10 * time.Minute
	// spareSpace is left for the log and the database to grow in during a check.
	spareSpace = 256 << 20
)

// keepChecking finds damage that no call reads, before a second disk can fail. It also checks when another member has doubts.
func (m *server) keepChecking(ctx context.Context, etcd *running) {
	for rest := recheckEvery/2 + rand.N(recheckEvery/2); !etcd.damaged.Load(); { // members that start together do not check together
		if !awaitLull(ctx, rest, etcd.AppliedIndex, etcd.recheck) {
			return
		}
		began := time.Now()
		if err := m.checkRunning(etcd); errors.Is(err, disk.ErrNotChecked) {
			m.log.Warn("store member could not check its disk", "error", err)
		} else if err != nil {
			m.log.Error("the store's disk is damaged", "dir", m.config.Dir, "error", err)
			etcd.damaged.Store(true)
		}
		rest = max(recheckEvery, recheckRest*time.Since(began))
	}
}

// awaitLull rests, and then waits for a rush to end, which a check's reads and writes would stall. A doubt ends both waits.
func awaitLull(ctx context.Context, rest time.Duration, applied func() uint64, doubt <-chan struct{}) bool {
	latest := time.Now().Add(rest + longestRush)
	for pause, sampled := rest-lull, false; ; pause, sampled = lull, true {
		before := applied()
		select {
		case <-ctx.Done():
			return false
		case <-doubt:
			return true
		case <-time.After(pause):
		}
		if sampled && applied()-before < lullWrites || time.Now().After(latest) {
			return true
		}
	}
}

// checkRunning makes the checks of a start. The checker needs a copy, since the file changes under it.
func (m *server) checkRunning(etcd *running) error {
	if _, err := m.readRunningLog(etcd, disk.AnyIndex); err != nil {
		return err
	}
	var volume unix.Statfs_t
	if err := unix.Statfs(m.config.Dir, &volume); err != nil || int64(volume.Bavail)*int64(volume.Bsize) < etcd.Backend().Size()+spareSpace { //nolint:unconvert // the types differ by system
		return fmt.Errorf("%w: there is no space for a copy", disk.ErrNotChecked)
	}
	file, err := m.scratchFile()
	if err != nil {
		return fmt.Errorf("%w: %w", disk.ErrNotChecked, err)
	}
	defer os.Remove(file.Name())
	snapshot := etcd.Backend().Snapshot()
	_, err = snapshot.WriteTo(file)
	if err = errors.Join(err, snapshot.Close(), file.Close()); errors.Is(err, unix.EIO) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", disk.ErrNotChecked, err)
	}
	return m.checkCopy(file.Name())
}

// checkCopy is for the database of a running member of this store.
func (m *server) checkCopy(path string) error {
	db, err := disk.ReadDatabase(path)
	if err == nil && db.Applied > uint64(len(m.config.Members)) && len(m.config.Members) > 1 && !m.areConfigured(db.Members) {
		err = errors.New("it lists other members")
	}
	if err != nil && !errors.Is(err, disk.ErrNotChecked) {
		return fmt.Errorf("%w: %w", errBadCopy, err)
	}
	return err
}

// errUnsaved says that the log cannot be judged, since etcd may still be writing to it.
var errUnsaved = fmt.Errorf("%w: a write to the log has not returned", disk.ErrNotChecked)

// readRunningLog fails only for a log that is bad twice, since etcd may add to it or drop a file during a read.
// It also applies entries while it saves them, so the second read comes after raft's loop has gone round.
func (m *server) readRunningLog(etcd *running, upTo uint64) (*disk.Log, error) {
	applied, at := etcd.AppliedIndex(), time.Now()
	read := func() (*disk.Log, error) {
		log, err := disk.ReadLog(dataDir(m.config.Dir), upTo)
		if err == nil && log.State().Last.Index < applied {
			return nil, fmt.Errorf("the log ends at entry %d, but %d has been applied", log.State().Last.Index, applied)
		}
		return log, err
	}
	if log, err := read(); err == nil {
		return log, nil
	}
	for giveUp := time.Now().Add(electionTimeout); !etcd.lastTick().After(at); time.Sleep(heartbeat / 5) {
		if time.Now().After(giveUp) {
			return nil, errUnsaved
		}
	}
	return read()
}

// scratchFile lies where the member's next start removes it.
func (m *server) scratchFile() (*os.File, error) {
	if err := os.MkdirAll(m.stagingDir(), 0o700); err != nil {
		return nil, err
	}
	return os.CreateTemp(m.stagingDir(), "copy")
}

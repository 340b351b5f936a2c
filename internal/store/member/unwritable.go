package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/time/rate"

	"github.com/brightbay/brightrelay/internal/platform/wait"
	"github.com/brightbay/brightrelay/internal/store/disk"
)

// At a cold start the others must see this member's disk, which may be the best one. That takes only reads.
// So a member whose disk is full, read-only or frozen answers surveys and gives copies while it waits.

// diskPause is between tries on a disk that takes no writes.
const diskPause = time.Second

var errDiskHangs = errors.New("a write hangs")

// isDiskFault takes any error of the system for one that may pass, unless it says that the path is wrong.
// A directory that is in use gives no such error.
func isDiskFault(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return errors.Is(err, errDiskHangs) || ok && !slices.Contains(wrongPath, errno)
}

var wrongPath = []syscall.Errno{
	syscall.EACCES, syscall.ENOENT, syscall.EEXIST, syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL,
}

// lockAtStart gives up on a disk that hangs only where other members may be waiting.
func lockAtStart(c Config) (*fileutil.LockedFile, error) {
	if len(c.Members) == 1 {
		return lockDir(c.Dir)
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), 2*releasedWithin, errDiskHangs)
	defer cancel()
	return lockWithin(ctx, c.Dir)
}

// lockWithin returns when ctx ends, though a call on a frozen disk cannot be interrupted.
func lockWithin(ctx context.Context, dir string) (*fileutil.LockedFile, error) {
	locked, failed := make(chan *fileutil.LockedFile), make(chan error, 1)
	go func() {
		lock, err := lockDir(dir)
		if err != nil {
			failed <- refuseIfUnmounted(dir, err)
			return
		}
		select {
		case locked <- lock:
		case <-ctx.Done():
			_ = lock.Close()
		}
	}()
	select {
	case lock := <-locked:
		return lock, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		return nil, fmt.Errorf("locking %s: %w", dir, context.Cause(ctx))
	}
}

// refuseIfUnmounted takes a place that forbids writes and holds no store for the mount point of a missing volume.
// Shown as an empty disk, it would let the others start without what that volume holds, and then overwrite it.
func refuseIfUnmounted(dir string, fault error) error {
	if (errors.Is(fault, syscall.EPERM) || errors.Is(fault, syscall.EROFS)) && holdsNoStore(dir) {
		return refusalError(fault.Error() + ", and no store is there: mount its volume, or make it writable")
	}
	return fault
}

func holdsNoStore(dir string) bool {
	_, err := os.Stat(currentDir(dir))
	return errors.Is(err, os.ErrNotExist)
}

// showDiskUntilLocked runs a child that only reads, and ends it once the directory is this node's.
func (m *Member) showDiskUntilLocked(ctx context.Context, c Config, fault error) error {
	ctx, stop := context.WithCancel(ctx)
	reader, ended := orders{Config: c, Unwritable: fault.Error()}, make(chan error)
	go func() {
		err := m.keepRunning(ctx, reader)
		stop()
		ended <- err
	}()
	var lock *fileutil.LockedFile
	for isDiskFault(fault) && wait.Sleep(ctx, diskPause) {
		lock, fault = lockWithin(ctx, c.Dir)
	}
	stop()
	refusal := <-ended
	m.lock = lock
	return errors.Join(refusal, fault)
}

// showDiskOfKilled runs a child that only reads until ctx ends, beside one that hangs in a write and so outlasts its kill.
// That one never runs again. So the disk holds all that it has acknowledged, and a write that lands later is as one that a crash cut short.
func (m *Member) showDiskOfKilled(ctx context.Context, killed orders) {
	if len(killed.Members) > 1 && killed.Unwritable == "" && wait.Sleep(ctx, diskPause) {
		_ = m.keepRunning(ctx, orders{Config: killed.Config, Unwritable: errDiskHangs.Error()}) // the next child meets any refusal too
	}
}

// isStalled reports whether raft's loop has stopped, as it does in a write that hangs. The member
// would go on saying that it has a leader, and the others would wait for its copy in vain.
func (m *server) isStalled() bool {
	etcd := m.etcd.Load()
	return etcd != nil && len(m.config.Members) > 1 && time.Since(etcd.lastTick()) > electionTimeout
}

// lastTick is when raft's loop, which also writes the log, was last between writes.
func (r *running) lastTick() time.Time {
	ticks := *private[*sync.RWMutex](r.EtcdServer, "r", "tickMu")
	ticks.RLock()
	defer ticks.RUnlock()
	return *private[time.Time](r.EtcdServer, "r", "latestTickTs")
}

// awaitWritable returns once the disk has taken some writes. The others hear of it if that fails or hangs.
func (m *server) awaitWritable(ctx context.Context) error {
	m.waiting.Store(new("trying a write to its disk"))
	defer m.waiting.Store(new("starting"))
	warning := rate.Sometimes{Interval: waitLogInterval}
	for began := time.Now(); ; {
		prepared := make(chan error, 1)
		go func() { prepared <- m.prepareDisk() }()
		var err error
		select {
		case err = <-prepared:
		case <-time.After(diskPause):
			m.writable.Store(false)
			err = <-prepared
		}
		if m.writable.Store(err == nil); err == nil {
			if time.Since(began) >= diskPause {
				m.inspection.forget() // a failing disk loses data without changing a file's date
			}
			return nil
		}
		m.waiting.Store(new("its disk: " + err.Error()))
		warning.Do(func() { m.log.Error("store member cannot write", "dir", m.config.Dir, "error", err) })
		if !wait.Sleep(ctx, diskPause) {
			return ctx.Err()
		}
	}
}

// prepareDisk clears up after a start that was cut short, and then looks for space.
func (m *server) prepareDisk() error {
	if m.config.Unwritable != "" {
		return errors.New(m.config.Unwritable)
	}
	if err := m.checkOwnAccess(); err != nil {
		return err
	}
	// On a frozen disk this hangs, and so it comes before the lock, which would keep surveys waiting.
	if err := os.RemoveAll(m.stagingDir()); err != nil {
		return err
	}
	if currentDir(m.config.Dir) == stagedDir(m.config.Dir) {
		m.disk.Lock()
		err := m.finishReplacing()
		m.disk.Unlock()
		if err != nil {
			return err
		}
	}
	return checkSpace(m.config.Dir)
}

// checkSpace keeps a member off a full disk. Its log is allocated ahead, so etcd
// would take part in the quorum for a moment after each start, and then fail again.
func checkSpace(dir string) error {
	const growthStep = 16 << 20 // of the database
	needed := int64(growthStep)
	if holdsNoStore(dir) {
		needed += wal.SegmentSizeBytes
	}
	file, err := os.Create(filepath.Join(dir, "probe"))
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(file.Name()), fileutil.Preallocate(file, needed, true), file.Close())
}

// checkOwnAccess passes a disk that can be read without the file that it may not open.
func (m *server) checkOwnAccess() error {
	denied := disk.CheckAccess(currentDir(m.config.Dir))
	if denied != nil {
		if found, err := m.stopped(); err == nil && !found.NoAccess {
			return nil
		}
	}
	return denied
}

package member

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
)

// releasedWithin is how long the child of a killed node may take to let go of its port and directory.
const releasedWithin = 2 * time.Second

// Listen opens a member's port.
func Listen(address string) (net.Listener, error) {
	return onceReleased(syscall.EADDRINUSE, func() (net.Listener, error) { return net.Listen("tcp", address) })
}

func lockDir(dir string) (*fileutil.LockedFile, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := onceReleased(fileutil.ErrLocked, func() (*fileutil.LockedFile, error) {
		return fileutil.TryLockFile(filepath.Join(dir, "lock"), os.O_CREATE|os.O_WRONLY, 0o600)
	})
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("%s is in use by a running node", dir)
	}
	return lock, err
}

// onceReleased counts from the first refusal. A claim may hang on a frozen disk, and at the thaw
// meet one that this node has given up on, which holds the lock for a moment.
func onceReleased[T any](inUse error, claim func() (T, error)) (T, error) {
	claimed, err := claim()
	for deadline := time.Now().Add(releasedWithin); errors.Is(err, inUse) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
		claimed, err = claim()
	}
	return claimed, err
}

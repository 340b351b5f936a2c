package store_test

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestSalvageReadsAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	c := storetest.NewCluster(t, 1)
	put(t, c.Stores[0], "room", "", "")
	c.Stop(0)
	var rooms int
	var denied, err error
	done := make(chan struct{})
	go func() { // the mounts are this thread's, and end with it
		defer close(done)
		runtime.LockOSThread()
		if denied = unix.Unshare(unix.CLONE_NEWNS); denied != nil {
			return
		}
		for _, flags := range []uintptr{unix.MS_PRIVATE | unix.MS_REC, unix.MS_BIND, unix.MS_BIND | unix.MS_REMOUNT | unix.MS_RDONLY} {
			target := c.Dir(0)
			if flags&unix.MS_PRIVATE != 0 {
				target = "/"
			}
			if denied = unix.Mount(target, target, "", flags, ""); denied != nil {
				return
			}
		}
		found, _, failure := salvage(t, c.Dir(0))
		rooms, err = len(found), failure
	}()
	if <-done; denied != nil {
		t.Skip("needs to mount: ", denied)
	}
	if rooms != 1 || err != nil {
		t.Errorf("got %d rooms, %v", rooms, err)
	}
}

package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/storetest"
)

// withOwnMounts runs the test again in a process whose mounts end with it, and reports whether this is that process.
func withOwnMounts(t *testing.T) bool {
	const mark = "BRIGHTRELAY_TEST_OWN_MOUNTS"
	if os.Getenv(mark) != "" {
		return true
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), mark+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if output, err := again.CombinedOutput(); errors.Is(err, os.ErrPermission) {
		t.Skip("needs to mount: ", err)
	} else if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return false
}

// mount returns the call that undoes it.
func mount(t *testing.T, dir, kind, options string, steps ...uintptr) (unmount func()) {
	for _, flags := range steps {
		must(t, unix.Mount(dir, dir, kind, flags, options))
	}
	t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	return func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) }
}

// startColdBeside starts a store after a fault of the first disk. If that one is readable, it is the only one with a change.
func startColdBeside(t *testing.T, readable bool, fault func(dir string) (mend func())) {
	const faulty, witness, lagging = 0, 1, 2
	c := storetest.NewCluster(t, 3)
	earlier := copyDisk(t, c, witness)
	c.Stop(lagging)
	saved := put(t, c.Stores[faulty], "saved", "", "")
	stop(c, faulty, witness)
	if readable {
		must(t, badDisks["old"](c.Dir(witness), earlier))
	}
	mend := fault(c.Dir(faulty))

	c.Start(faulty)
	c.Start(lagging)
	awaitWaiting(t, c.Stores[lagging], "waiting for [n1], to compare disks")
	c.Start(witness)
	storetest.AwaitReady(t, c.Stores[witness])
	holdsOnly(t, c.Stores[witness], saved)
	awaitWaiting(t, c.Stores[faulty], "its disk: ")

	mend()
	c.AwaitReady()
	c.Stop(witness)
	holdsOnly(t, c.Stores[faulty], saved)
}

func TestAColdStartBesideAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		startColdBeside(t, true, func(dir string) func() {
			return mount(t, dir, "", "", unix.MS_BIND, unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY)
		})
	}
}

func TestAColdStartBesideAFullDiskWithNoStore(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		startColdBeside(t, false, func(dir string) func() { return mount(t, dir, "tmpfs", "nr_inodes=1", 0) })
	}
}

// Opening a pipe to write hangs until it has a reader, as opening a file does until its disk is thawed.
func TestAColdStartBesideADiskWhoseWritesHang(t *testing.T) {
	t.Parallel()
	startColdBeside(t, true, func(dir string) func() {
		lock := filepath.Join(dir, "store", "lock")
		must(t, errors.Join(os.Remove(lock), unix.Mkfifo(lock, 0o600)))
		return func() {
			reader, err := os.OpenFile(lock, os.O_RDONLY|unix.O_NONBLOCK, 0)
			must(t, err)
			t.Cleanup(func() { _ = reader.Close() })
		}
	})
}

package store_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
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

// The volume is the only disk with a change. Its mount point forbids writes, and is the data directory or the store's own.
func TestAVolumeThatIsNotMountedIsNoEmptyDisk(t *testing.T) {
	t.Parallel()
	if !withOwnMounts(t) {
		return
	}
	const unmounted, witness, lagging = 0, 1, 2
	c := storetest.NewCluster(t, 3)
	earlier := copyDisk(t, c, witness)
	c.Stop(lagging)
	saved := put(t, c.Stores[unmounted], "saved", "", "")
	stop(c, unmounted, witness)
	must(t, badDisks["old"](c.Dir(witness), earlier))
	c.Start(witness)
	c.Start(lagging)

	for _, point := range []string{c.Dir(unmounted), filepath.Join(c.Dir(unmounted), "store")} {
		mend := mount(t, point, "tmpfs", "", unix.MS_RDONLY)
		if err := c.TryStart(unmounted); err == nil || !strings.Contains(err.Error(), "mount its volume") {
			t.Fatalf("on %s: got %v", point, err)
		}
		awaitWaiting(t, c.Stores[witness], "waiting for [n0], to compare disks")
		mend()
	}
	c.Start(unmounted)
	c.AwaitReady()
	holdsOnly(t, c.Stores[witness], saved)
}

func TestAColdStartBesideADiskWhoseWritesHang(t *testing.T) {
	t.Parallel()
	startColdBeside(t, true, func(dir string) func() { return hangWrites(t, dir) })
}

// Opening a pipe to write hangs until it has a reader, as opening a file does until its disk is thawed.
func hangWrites(t *testing.T, dir string) (mend func()) {
	lock := filepath.Join(dir, "store", "lock")
	must(t, errors.Join(os.Remove(lock), unix.Mkfifo(lock, 0o600)))
	return func() {
		reader, err := os.OpenFile(lock, os.O_RDONLY|unix.O_NONBLOCK, 0)
		must(t, err)
		t.Cleanup(func() { _ = reader.Close() })
	}
}

func TestAStoreIsFoundedThoughTheFirstDiskTakesNoWrites(t *testing.T) {
	t.Parallel()
	foundBeside(t, func(c *storetest.Cluster) func() {
		defer c.Start(0)
		return hangWrites(t, c.Dir(0))
	})
}

func TestAStoreIsFoundedThoughTheFirstDiskHasNoSpaceForALog(t *testing.T) {
	t.Parallel()
	if withOwnMounts(t) {
		foundBeside(t, func(c *storetest.Cluster) func() {
			mount(t, c.Dir(0), "tmpfs", "size=40m", 0)
			c.Start(0)
			awaitWaiting(t, c.Stores[0], "its disk: ")
			return func() { must(t, unix.Mount("", c.Dir(0), "", unix.MS_REMOUNT, "size=512m")) }
		})
	}
}

func TestAStoreIsFoundedThoughAnEmptyDiskIsReadOnly(t *testing.T) {
	t.Parallel()
	if !withOwnMounts(t) {
		return
	}
	c := unfounded(t)
	mount(t, c.Dir(0), "tmpfs", "", unix.MS_RDONLY)
	c.Start(1)
	c.Start(2)
	knownbug.Expect(t, "first-disk-read-only", func(t testing.TB) {
		if err := c.TryStart(0); err != nil {
			t.Fatal("the others wait for a member that has refused to start: ", err)
		}
		storetest.AwaitReady(t, c.Stores[1])
	})
}

// unfounded returns three stopped members with empty disks.
func unfounded(t *testing.T) *storetest.Cluster {
	c := storetest.NewCluster(t, 3)
	stopAll(c)
	for i := range c.Stores {
		must(t, os.RemoveAll(filepath.Join(c.Dir(i), "store", "etcd")))
	}
	return c
}

// foundBeside founds a store while the first disk has a fault. That starts the first member.
func foundBeside(t *testing.T, fault func(*storetest.Cluster) (mend func())) {
	c := unfounded(t)
	mend := fault(c)
	c.Start(1)
	c.Start(2)
	storetest.AwaitReady(t, c.Stores[1])
	saved := put(t, c.Stores[1], "saved", "", "")

	mend()
	c.AwaitReady()
	c.Stop(1)
	holdsOnly(t, c.Stores[0], saved)
}

// The frozen disk is the only one with a change, so the others must read it. Its database has nothing
// to commit, so only raft's log hangs, and the member goes on reporting.
func TestTheOthersRestartBesideADiskThatFrozeUnderItsMember(t *testing.T) {
	t.Parallel()
	if !withOwnMounts(t) {
		return
	}
	const frozen, witness, lagging = 0, 1, 2
	c, f := storetest.NewCluster(t, 3), &front{}
	c.Stop(frozen)
	freeze := storetest.FreezableDisk(t, c.Dir(frozen))
	c.Start(frozen)
	c.AwaitReady()
	earlier := copyDisk(t, c, witness)
	c.Stop(lagging)
	saved := put(t, c.Stores[frozen], "saved", "", "")
	f.serve(t, c)
	f.flush(t)
	thaw := freeze()
	if _, err := c.Stores[witness].Upsert(t.Context(), "refused", func(*room.Room) error { return nil }); err == nil {
		t.Fatal("the frozen disk has taken a write")
	}
	c.Stop(witness)
	must(t, badDisks["old"](c.Dir(witness), earlier))

	c.Start(witness)
	c.Start(lagging)
	storetest.AwaitReady(t, c.Stores[witness])
	later := put(t, c.Stores[witness], "later", "", "")
	awaitWaiting(t, c.Stores[frozen], "its disk: a write hangs")

	thaw()
	c.AwaitReady()
	c.Stop(witness)
	for _, want := range []room.Room{saved, later} {
		if got := get(t, c.Stores[frozen], want.ID); got.Revision != want.Revision {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

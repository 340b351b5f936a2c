package storetest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// FreezableDisk mounts an empty ext4 on dir, or skips the test. While it is frozen,
// each write hangs, and its process outlasts a kill. The test's end thaws it.
func FreezableDisk(t testing.TB, dir string) (freeze func() (thaw func())) {
	const setUp = `mkdir -p "$2" && mkfs.ext4 -q "$1" 512M && mount -o loop "$1" "$2" && command -v fsfreeze`
	if output, err := exec.Command("sh", "-c", setUp, "sh", filepath.Join(t.TempDir(), "disk"), dir).CombinedOutput(); err != nil {
		_ = syscall.Unmount(dir, syscall.MNT_DETACH)
		t.Skipf("needs root, a loop device, mkfs.ext4 and fsfreeze: %v: %s", err, output)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return func() func() {
		// A process of its own thaws the disk once its input ends, and so also if the test crashes or is interrupted.
		thawer := exec.Command("sh", "-c", `timeout 300 cat; fsfreeze --unfreeze "$1"`, "sh", dir)
		thawer.Stderr, thawer.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
		input, err := thawer.StdinPipe()
		if err := errors.Join(err, thawer.Start()); err != nil {
			t.Fatal(err)
		}
		thaw := sync.OnceFunc(func() {
			if err := errors.Join(input.Close(), thawer.Wait()); err != nil {
				t.Error("thawing: ", err)
			}
		})
		t.Cleanup(thaw)
		if output, err := exec.Command("fsfreeze", "--freeze", dir).CombinedOutput(); err != nil {
			t.Fatalf("freezing: %v: %s", err, output)
		}
		return thaw
	}
}

package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// A user that fails to identify its archive does not list it, and erasures would pass it by.
func TestADirectoryWhoseMarkerMayNotBeReadIsIdentifiedWithoutAnID(t *testing.T) {
	marked, unwritable := t.TempDir(), t.TempDir()
	check(t, errors.Join(os.WriteFile(filepath.Join(marked, marker), []byte("new"), 0), os.Chmod(unwritable, 0o555), os.Chmod(marked, 0o755), os.Chmod(filepath.Dir(marked), 0o755)))
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		check(t, unix.Setfsuid(65534))
		defer func() { check(t, unix.Setfsuid(0)) }()
	}
	if _, err := os.Stat(filepath.Join(marked, marker)); errors.Is(err, fs.ErrPermission) {
		t.Skip("the temporary directory is closed to other users")
	}
	if id, err := Identify(t.Context(), must(Open(marked)), neverUsed); id != "" || err != nil {
		t.Errorf("got %q and %v", id, err)
	}
	if _, err := Identify(t.Context(), must(Open(unwritable)), neverUsed); !errors.Is(err, fs.ErrPermission) {
		t.Error("where no marker can be written it got", err)
	}
}

func neverUsed() (bool, error) { return false, nil }

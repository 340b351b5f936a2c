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

func TestADirectoryWhoseMarkerMayNotBeReadGetsAnother(t *testing.T) {
	marked, unwritable := t.TempDir(), t.TempDir()
	check(t, errors.Join(os.WriteFile(filepath.Join(marked, marker), []byte("new"), 0), os.Chmod(unwritable, 0o555), os.Chmod(marked, 0o777), os.Chmod(filepath.Dir(marked), 0o755)))
	if os.Geteuid() == 0 {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		check(t, unix.Setfsuid(65534))
		defer func() { check(t, unix.Setfsuid(0)) }()
	}
	if _, err := os.Stat(filepath.Join(marked, marker)); errors.Is(err, fs.ErrPermission) {
		t.Skip("the temporary directory is closed to other users")
	}
	n := &namer{t: t}
	check(t, errors.Join(n.bind(marked).Create(t.Context(), "rooms/a/1", nil), n.bind(marked).Create(t.Context(), "rooms/a/2", nil)))
	if err := (&namer{t: t}).bind(unwritable).Check(t.Context()); !errors.Is(err, fs.ErrPermission) {
		t.Error("where no marker can be written it got", err)
	}
}

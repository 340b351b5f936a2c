package durable

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFileIsWrittenThroughItsLink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	must(t, os.Symlink(target, link))
	if err := WritePrivate(link, []byte("lost")); err == nil {
		t.Error("a link to a volume that is not there was written")
	}
	must(t, os.WriteFile(target, []byte("old"), 0o644))
	must(t, WritePrivate(link, []byte("new")))
	if got, err := os.ReadFile(target); string(got) != "new" {
		t.Errorf("the target has %q, %v", got, err)
	}
	if _, err := os.Readlink(link); err != nil {
		t.Error(err)
	}
}

func TestOnlyAFileThatWasSharedWithItsGroupAloneStaysShared(t *testing.T) {
	for before, want := range map[os.FileMode]os.FileMode{0o600: 0o600, 0o640: 0o640, 0o440: 0o640, 0o644: 0o600} {
		path := filepath.Join(t.TempDir(), "token.key")
		must(t, WritePrivate(path, nil))
		must(t, os.Chmod(path, before))
		must(t, WritePrivate(path, nil))
		file, err := os.Stat(path)
		if must(t, err); file.Mode() != want {
			t.Errorf("%v became %v", before, file.Mode())
		}
	}
}

func TestAFileThatRootReplacesKeepsItsOwner(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	path := filepath.Join(t.TempDir(), "token.key")
	must(t, WritePrivate(path, nil))
	must(t, os.Chown(path, 1234, 5678))
	must(t, WritePrivate(path, nil))
	file, err := os.Stat(path)
	must(t, err)
	if owner := file.Sys().(*syscall.Stat_t); owner.Uid != 1234 || owner.Gid != 5678 {
		t.Errorf("it belongs to %d:%d", owner.Uid, owner.Gid)
	}
}

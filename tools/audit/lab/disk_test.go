package lab

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/brightbay/brightrelay/tools/audit/record"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACopyHasEveryByteAndSkipsWhatWasOnlyAllocated(t *testing.T) {
	const size = 64_000_000
	from, to := t.TempDir(), t.TempDir()
	must(t, os.WriteFile(filepath.Join(to, "stale"), nil, 0o600))
	must(t, os.WriteFile(filepath.Join(from, "empty"), nil, 0o600))
	must(t, os.Mkdir(filepath.Join(from, "wal"), 0o700))
	log, err := os.Create(filepath.Join(from, "wal", "log"))
	must(t, err)
	defer log.Close()
	must(t, syscall.Fallocate(int(log.Fd()), 0, 0, size))
	for _, at := range []int64{0, size / 2} {
		_, err := log.WriteAt([]byte("not yet synced"), at)
		must(t, err)
	}
	parts, err := writtenParts(log)
	must(t, err)

	must(t, copyDir(from, to))

	for _, name := range []string{"empty", "wal/log"} {
		want, wantErr := os.ReadFile(filepath.Join(from, name))
		got, gotErr := os.ReadFile(filepath.Join(to, name))
		must(t, errors.Join(wantErr, gotErr))
		if !bytes.Equal(got, want) {
			t.Errorf("the copy of %s differs", name)
		}
	}
	if _, err := os.Stat(filepath.Join(to, "stale")); err == nil {
		t.Error("a file of an earlier copy is left")
	}
	if parts[0].to == size {
		t.Skip("this file system does not tell what was written")
	}
	var copied syscall.Stat_t
	must(t, syscall.Stat(filepath.Join(to, "wal", "log"), &copied))
	if written := copied.Blocks * 512; written > size/4 {
		t.Errorf("%d bytes were copied", written)
	}
}

func TestFlippingChangesOneBitOfEachName(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	must(t, os.WriteFile(path, []byte("7 "+record.NamePrefix+"80, "+record.NamePrefix+"1"), 0o600))

	must(t, flipNames(path))

	got, err := os.ReadFile(path)
	must(t, err)
	if want := "7 " + record.NamePrefix + "90, " + record.NamePrefix + "0"; string(got) != want {
		t.Errorf("got %q, want %q", got, want)
	}
	must(t, os.WriteFile(path, []byte("no names"), 0o600))
	if flipNames(path) == nil {
		t.Error("a fault that changed nothing was no error")
	}
}

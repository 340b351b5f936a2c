package member

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/disk"
	"github.com/brightbay/brightrelay/internal/store/disk/disktest"
)

// heedPermissions binds the test's thread by the modes of files, even as root. The thread ends with the test.
func heedPermissions(t *testing.T) {
	runtime.LockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var capabilities [2]unix.CapUserData
	must(0, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	if err := unix.Capset(&header, &capabilities[0]); err != nil {
		t.Fatal(err)
	}
}

func TestADiskThatMayNotBeReadIsNamedAndNeverReplaced(t *testing.T) {
	t.Parallel()
	members := startThree(t)
	for _, m := range members {
		halt(m)
	}
	config := members[0].config
	dir := dataDir(config.Dir)
	heedPermissions(t)
	for _, path := range []string{dir, datadir.ToWALDir(dir), disktest.FirstLog(dir)} {
		m := &server{log: slog.New(slog.DiscardHandler), config: config}
		must(0, os.MkdirAll(m.stagingDir(), 0o700))
		must(0, os.Chmod(path, 0))
		own := must(m.status())
		_, othersErr := decide("c", []string{"a", "b", "c"}, map[string]status{"a": own, "b": own, "c": {}})
		_, salvageErr := disk.Salvage(t.TempDir(), dir, t.TempDir())
		for name, err := range map[string]error{
			"its start": m.prepareDisk(), "the others": othersErr, "a salvage": salvageErr, "a store of one": m.startAlone(),
			"a copy from a quorum": m.startFrom(decision{donor: "other", live: true}, nil),
		} {
			if !errors.Is(err, disk.ErrNoAccess) {
				t.Errorf("%s, without access to %s: %v", name, filepath.Base(path), err)
			}
		}
		must(0, os.Chmod(path, 0o700))
		if found, err := m.stopped(); err != nil || found.IsBlank() {
			t.Fatalf("with access to %s again: %+v, %v", filepath.Base(path), found, err)
		}
	}
}

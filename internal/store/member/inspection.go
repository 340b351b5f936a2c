package member

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

// inspection remembers what a stopped member found on its disk, since a check takes seconds and surveys come many times in one.
// A member may wait for hours, and meanwhile its volume may be mounted, emptied or put back from a copy.
type inspection struct {
	mu    sync.Mutex
	files map[string]fs.FileInfo // as they were before the check, or nil
	found disk.State
}

// stopped returns the state of the disk as it is now. It is for the time until etcd starts.
func (m *server) stopped() (disk.State, error) {
	last := &m.inspection
	last.mu.Lock()
	defer last.mu.Unlock()
	if files := filesUnder(currentDir(m.config.Dir)); last.files == nil || !maps.EqualFunc(files, last.files, isUntouched) {
		found, err := m.inspectDisk()
		if err != nil || found.NoAccess { // a chown leaves the files' dates as they were
			return found, err
		}
		last.files, last.found = files, found
	}
	return last.found, nil
}

// checkAgainst takes a later reading of the disk, which shows damage that has left the files' dates as they were.
func (i *inspection) checkAgainst(found disk.Stopped, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if err != nil || found.Log.State().Last != i.found.Last {
		i.files = nil
	}
}

// forget has the next answer rest on a whole check.
func (i *inspection) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.files = nil
}

// filesUnder leaves out what cannot be listed, which the check cannot read either.
func filesUnder(dir string) map[string]fs.FileInfo {
	files := map[string]fs.FileInfo{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(filepath.Join(dir, path)); err == nil && !info.IsDir() {
			files[path] = info
		}
		return nil
	})
	return files
}

func isUntouched(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// inspectDisk counts a disk that cannot be read as one with nothing on it.
func (m *server) inspectDisk() (disk.State, error) {
	dir := currentDir(m.config.Dir)
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return disk.State{}, nil
	}
	denied := disk.CheckAccess(dir) != nil // first, since a chown may be under way
	if _, err := os.Stat(datadir.ToWALDir(dir)); errors.Is(err, fs.ErrNotExist) {
		db, err := disk.ReadDatabase(datadir.ToBackendFileName(dir)) // a first start makes that before the log, and may be cut short
		if errors.Is(err, disk.ErrNotChecked) {
			return disk.State{}, err
		}
		return disk.State{Damaged: db.Applied > 0 || denied, NoAccess: denied}, nil
	}
	found, err := disk.ReadStopped(dir)
	switch {
	case errors.Is(err, disk.ErrNotChecked):
		return disk.State{}, err
	case err != nil && denied:
		return disk.State{Damaged: true, NoAccess: true}, nil
	case err != nil:
		m.log.Error("the store's disk is damaged", "dir", dir, "error", err)
		return disk.State{Damaged: true}, nil
	}
	state := found.Log.State()
	members := found.Log.Members(found.DB)
	state.Store, state.Members, state.Misfit = found.Log.StoreOf(found.DB.Store), len(members), !m.areConfigured(members)
	state.Unused = found.Log.Start.GetIndex() == 0 && state.Store.FirstCall == 0 && state.Store.Label.ID == ""
	return state, nil
}

package member

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
)

// inspection remembers what a stopped member found on its disk, since a check takes seconds and surveys come many times in one.
// A member may wait for hours, and meanwhile its volume may be mounted, emptied or put back from a copy.
type inspection struct {
	mu    sync.Mutex
	files map[string]fs.FileInfo // as they were before the check, or nil
	found diskState
}

// stopped returns the state of the disk as it is now. It is for the time until etcd starts.
func (m *server) stopped() (diskState, error) {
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
func (i *inspection) checkAgainst(disk stoppedDisk, err error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if err != nil || disk.log.diskState().Last != i.found.Last {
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

package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// errNoAccess is of a disk that may be sound, as after a start by root. Such a disk is never replaced.
var errNoAccess = errors.New("the node's user may not read the store's files, so give it the data directory with chown -R")

// checkAccess names the first thing under dir that the process may not open.
func checkAccess(dir string) error {
	dir += string(filepath.Separator) // so that a link is followed
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				_ = file.Close()
			}
		}
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("%w: %w", errNoAccess, err)
		}
		return nil
	})
}

// checkOwnAccess passes a disk that can be read without the file that it may not open.
func (m *server) checkOwnAccess() error {
	denied := checkAccess(currentDir(m.config.Dir))
	if denied != nil {
		if disk, err := m.stopped(); err == nil && !disk.NoAccess {
			return nil
		}
	}
	return denied
}

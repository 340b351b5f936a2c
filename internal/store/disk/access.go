package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrNoAccess is of a disk that may be healthy, as after a start by root. Such a disk is never replaced.
var ErrNoAccess = errors.New("the node's user may not read the store's files, so give it the data directory with chown -R")

// CheckAccess names the first thing under dir that the process may not open.
func CheckAccess(dir string) error {
	dir += string(filepath.Separator) // so that a link is followed
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file *os.File
			if file, err = os.Open(path); err == nil {
				_ = file.Close()
			}
		}
		if errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("%w: %w", ErrNoAccess, err)
		}
		return nil
	})
}

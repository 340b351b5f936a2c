// Package durable writes the files that must outlast a power loss: backups and keys.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

// WritePrivate replaces a file whole or not at all, with one that only its owner can read.
// It writes through a symbolic link, and keeps the owner of a file that root replaces. A file that was shared with its group alone stays so.
func WritePrivate(path string, data ...[]byte) error {
	old, err := os.Stat(path)
	switch _, noLink := os.Lstat(path); {
	case err == nil && !old.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	case err == nil:
		path, err = filepath.EvalSymlinks(path)
	case noLink == nil:
		err = fmt.Errorf("%s is a link that leads to no file; mount or create that first: %w", path, err)
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	}
	if err != nil {
		return err
	}
	return write(path, old, data...)
}

// WritePrivateLike makes a file that those who can read another one can read too.
func WritePrivateLike(path, other string, data []byte) error {
	like, err := os.Stat(other)
	if err != nil {
		return err
	}
	return write(path, like, data)
}

func write(path string, old fs.FileInfo, data ...[]byte) error {
	dir := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // it only removes an incomplete file
	if old != nil {
		if err := keepReaders(file.File, old); err != nil {
			return err
		}
	}
	for _, piece := range data {
		if _, err := file.Write(piece); err != nil {
			return err
		}
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirs(dir)
}

// Leftovers returns the paths of what writes of a file have yet to rename, or never will after a crash.
func Leftovers(path string) (found []string, _ error) {
	dir, name := filepath.Dir(path), filepath.Base(path)
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.TrimRight(entry.Name(), "0123456789") == "."+name {
			found = append(found, filepath.Join(dir, entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return found, err
}

// keepReaders lets a service go on reading a file that someone else replaces.
func keepReaders(file *os.File, old fs.FileInfo) error {
	owner := old.Sys().(*syscall.Stat_t)
	if os.Geteuid() == 0 {
		if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	if old.Mode()&0o044 != 0o040 {
		return nil
	}
	return errors.Join(file.Chown(-1, int(owner.Gid)), file.Chmod(0o640))
}

// MkdirPrivate is os.MkdirAll for directories that only their owner can enter.
func MkdirPrivate(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MkdirPrivate(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) { // another may have just made it
		return err
	}
	return SyncDirs(parent)
}

// SyncDirs puts the names in directories on disk. Syncing a file does not do that for its own.
func SyncDirs(dirs ...string) error {
	for _, path := range dirs {
		dir, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return err
		}
	}
	return nil
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/brightbay/brightrelay/internal/platform/durable"
)

// partial begins the name of a file that is being written. No escaped name begins so.
const partial = ".partial-"

type directory struct {
	root        string
	id          string // that it must have, unless empty
	needsMarker atomic.Bool
}

func openDirectory(path string) (*directory, error) {
	d := &directory{root: path}
	return d, d.check()
}

// check keeps a volume that has gone from passing for an empty archive, or being made afresh on the disk beneath.
func (d *directory) check() error {
	if d.id != "" {
		return d.checkID()
	}
	_, unmarked := os.Stat(filepath.Join(d.root, marker))
	if unmarked == nil {
		d.needsMarker.Store(true)
		return nil
	}
	switch info, err := os.Stat(d.root); {
	case err != nil || !info.IsDir():
		return fmt.Errorf("the archive %q is not a directory: make or mount it, or give s3://BUCKET", d.root)
	case !d.needsMarker.Load():
		return nil
	case errors.Is(unmarked, fs.ErrNotExist):
		return d.notMounted()
	}
	return unmarked
}

func (d *directory) path(name string) (string, error) {
	local, err := filepath.Localize(strings.TrimSuffix(name, "/"))
	if err != nil || local == "." {
		return "", fmt.Errorf("%q is not a name in an archive", name)
	}
	return filepath.Join(d.root, local), d.check()
}

func (d *directory) Create(_ context.Context, name string, data []byte) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := d.mkdir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, partial)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	mode := fs.FileMode(0o400)
	if name == marker {
		mode = 0o444 // nodes and recorders may be different users
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), d.handOver(file.Name()), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil { // unlike a rename, it replaces nothing
		return err
	}
	return errors.Join(durable.SyncDirs(dir), d.check()) // the volume may have gone just before the write
}

func (d *directory) mkdir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Clean(d.root) {
		return err
	}
	if err := d.mkdir(filepath.Dir(dir)); err != nil {
		return err
	}
	return cmp.Or(durable.MkdirPrivate(dir), d.handOver(dir))
}

// handOver gives what root has made to the archive's user, who could not read it otherwise. Root may own the top of a volume, so there its contents tell.
func (d *directory) handOver(path string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	like := []string{filepath.Dir(path)}
	if like[0] == filepath.Clean(d.root) {
		like = append(like, filepath.Join(d.root, Rooms), filepath.Join(d.root, marker))
	}
	for _, other := range like {
		var owner syscall.Stat_t
		if syscall.Stat(other, &owner) == nil && owner.Uid != 0 {
			if err := os.Lchown(path, int(owner.Uid), int(owner.Gid)); !errors.Is(err, fs.ErrPermission) { // a file server may map all users to one
				return err
			}
		}
	}
	return nil
}

func (d *directory) Read(_ context.Context, name string) ([]byte, error) {
	path, err := d.path(name)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (d *directory) Files(ctx context.Context, folder string) (files []File, err error) {
	if _, err := d.path(folder); err != nil {
		return nil, err
	}
	first := firstListed(ctx)
	err = fs.WalkDir(os.DirFS(d.root), strings.TrimSuffix(folder, "/"), func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() && strings.TrimPrefix(name, folder) < first {
			return nil
		} else if err == nil {
			info, err = entry.Info()
		}
		if err == nil && !entry.IsDir() && (listsHidden(ctx) || !strings.HasPrefix(entry.Name(), partial)) {
			files = append(files, File{Name: name, Size: info.Size(), Made: info.ModTime()})
		}
		return unlessMissing(err)
	})
	return files, err
}

func (d *directory) Folders(ctx context.Context, folder string) (folders []string, err error) {
	path, err := d.path(folder)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	first := firstListed(ctx)
	for _, entry := range entries {
		if (entry.IsDir() || entry.Type() == fs.ModeSymlink) && entry.Name() >= first {
			folders = append(folders, folder+entry.Name()+"/")
		}
	}
	return folders, unlessMissing(err)
}

// Remove refuses a link, since taking that away would leave the files, and hide them.
func (d *directory) Remove(_ context.Context, name string) (files int, err error) {
	path, err := d.path(name)
	if err != nil {
		return 0, err
	}
	err = filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type() == fs.ModeSymlink {
			return fmt.Errorf("%s is a link: remove it, and what it leads to, by hand", path)
		} else if err == nil && !entry.IsDir() {
			files++
		}
		return unlessMissing(err)
	})
	if err == nil {
		err = os.RemoveAll(path)
	}
	if err != nil {
		return 0, err
	}
	return files, unlessMissing(durable.SyncDirs(d.prune(path)))
}

func (d *directory) Withdraw(_ context.Context, name string) error { return d.removeFile(name) }

// prune removes the empty folders above a path, as a bucket has none either. It returns the first that stays.
func (d *directory) prune(path string) string {
	for path = filepath.Dir(path); path != filepath.Clean(d.root) && unlessMissing(syscall.Rmdir(path)) == nil; { // os.Remove would take a link
		path = filepath.Dir(path)
	}
	return path
}

// removeFile is Remove for a file that may come back after a power loss.
func (d *directory) removeFile(name string) error {
	path, err := d.path(name)
	if err != nil {
		return err
	}
	defer d.prune(path)
	return unlessMissing(os.Remove(path))
}

// removePartial removes what a dead process was writing.
func (d *directory) removePartial() error {
	return filepath.WalkDir(filepath.Join(d.root, Rooms), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(entry.Name(), partial) {
			return os.Remove(path)
		}
		return unlessMissing(err)
	})
}

// IsDirectory reports whether an archive is the directory at a path.
func IsDirectory(a Archive, path string) bool {
	d, ok := a.(*directory)
	if !ok {
		return false
	}
	one, _ := os.Stat(d.root)
	two, _ := os.Stat(path)
	return os.SameFile(one, two)
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

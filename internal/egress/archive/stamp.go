package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sys/unix"

	"github.com/brightbay/brightrelay/internal/store/room"
)

// UseOf describes a use of an archive, for the store. One whose marker cannot be seen has no stamp.
func UseOf(ctx context.Context, a Archive, location, id string) room.Archive {
	stamp, _ := StampOf(ctx, a)
	return room.Archive{Location: location, Server: ServerOf(location), ID: id, Stamp: stamp}
}

// StampOf tells an archive from a copy of it, which has the same ID, by what no copy of its files keeps. It outlasts a rename or another mount.
func StampOf(ctx context.Context, a Archive) (string, error) {
	switch a := a.(type) {
	case *directory:
		var file unix.Stat_t
		text, err := a.Read(ctx, marker)
		if err = errors.Join(err, unix.Stat(filepath.Join(a.root, marker), &file)); err != nil {
			return "", err
		}
		return idOf(fmt.Appendln(text, file.Ino, file.Ctim.Nano())), nil
	case *bucket:
		found, err := a.list(ctx, marker, minio.ListObjectsOptions{}) // a recorder's key need not read
		if err != nil {
			return "", err
		} else if len(found) > 0 {
			return idOf(fmt.Appendln(nil, found[0].ETag, found[0].LastModified.Unix())), nil
		}
	}
	return "", fs.ErrNotExist
}

// Identify returns an archive's ID, and gives it one at its first use. From now on, a directory counts as down while it lacks its marker.
// Only someone else can know whether a directory without one is new, so used is asked whether this location has had one.
// The ID is empty if this user may not read the marker.
func Identify(ctx context.Context, a Archive, used func() (bool, error)) (string, error) {
	d, isDirectory := a.(*directory)
	if isDirectory {
		d.needsMarker.Store(true)
		a = &directory{root: d.root}
	}
	text, err := a.Read(ctx, marker)
	if errors.Is(err, fs.ErrNotExist) && isDirectory {
		if was, err := used(); err != nil {
			return "", fmt.Errorf("the cluster cannot say whether the archive is new: %w", err)
		} else if was {
			return "", d.notMounted()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = Ensure(ctx, a, marker, []byte(rand.Text())); err == nil {
			text, err = a.Read(ctx, marker)
		}
	}
	if errors.Is(err, fs.ErrPermission) && (!isDirectory || d.check() == nil) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return idOf(text), nil
}

// IDAt returns the ID of the directory at a location. It is empty for a bucket, and if no marker can be read.
func IDAt(location string) string {
	text, err := os.ReadFile(filepath.Join(location, marker))
	if err != nil || isBucket(location) {
		return ""
	}
	return idOf(text)
}

// RequireMarker has a directory count as down while it lacks its marker. It is for one that is known to have been used.
func RequireMarker(a Archive) {
	if d, ok := a.(*directory); ok {
		d.needsMarker.Store(true)
	}
}

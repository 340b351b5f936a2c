package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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

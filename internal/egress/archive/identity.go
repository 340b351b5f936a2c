package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// marker is a file of random text at the top of an archive. It tells one archive from another, and a volume from its empty mount point.
const marker = ".brightrelay-archive"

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

func idOf(marker []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(marker)) }

// ownMarker is what Identify writes. Any other text is the operator's word that the archive is the right one.
var ownMarker = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// Reconsider takes back a marker that was written on a mount point, because a store that awaited its restore knew of no archive there.
// Earlier returns the IDs that restored backups name at the location. Call it before Identify, and again until it is settled.
func Reconsider(a Archive, earlier func() []string) (settled bool, err error) {
	d, isDirectory := a.(*directory)
	if !isDirectory {
		return true, nil
	}
	root, err := os.OpenRoot(d.root) // so that a volume which is mounted meanwhile keeps its marker
	if err != nil {
		return false, err
	}
	defer root.Close()
	text, err := root.ReadFile(marker)
	if err != nil {
		return false, unlessMissing(err)
	}
	if _, err := root.Stat(filepath.Clean(Rooms)); !errors.Is(err, fs.ErrNotExist) || !ownMarker.Match(text) {
		return true, nil
	}
	if ids := earlier(); len(ids) == 0 || slices.Contains(ids, idOf(text)) {
		return len(ids) > 0, nil
	}
	return false, unlessMissing(root.Remove(marker))
}

// RequireMarker has a directory count as down while it lacks its marker. It is for one that is known to have been used.
func RequireMarker(a Archive) {
	if d, ok := a.(*directory); ok {
		d.needsMarker.Store(true)
	}
}

func (d *directory) notMounted() error {
	return fmt.Errorf("the archive %q has been used, and now lacks its file %s: mount it, or make that file to start a new archive there", d.root, marker)
}

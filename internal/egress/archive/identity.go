package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/brightbay/brightrelay/internal/platform/durable"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// An archive has an ID for each of its markers. None is ever removed, and a copy has them all.
const (
	// marker is at the top of each directory, and of each bucket that version 0.6 recorded to. Its random text gives the first ID.
	marker = ".brightrelay-archive"
	// The others are empty, and named by their ID. Nodes and recorders may be different users of a directory, and a relay's key reaches only a bucket's reports.
	directoryMarkers, bucketMarkers = marker + "-", "reports/archive/"
)

func idOf(text []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(text)) }

func newID() string { return idOf([]byte(rand.Text())) }

// idsOf returns those that this user can see.
func idsOf(ctx context.Context, a Archive) (ids []string, err error) {
	var names []string
	if d, ok := a.(*directory); ok {
		a = &directory{root: d.root}
		entries, _ := os.ReadDir(d.root) // the read below tells
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	} else if files, err := a.Files(ctx, bucketMarkers); err == nil {
		for _, file := range files {
			names = append(names, file.Name)
		}
	} else {
		return nil, err
	}
	for _, name := range names {
		if id, ok := strings.CutPrefix(name, markersOf(a)); ok && room.IsArchiveID(id) {
			ids = append(ids, id)
		}
	}
	text, err := a.Read(ctx, marker)
	if err == nil && !slices.Contains(ids, idOf(text)) {
		ids = append(ids, idOf(text))
	} else if errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	return ids, unlessMissing(err)
}

func markersOf(a Archive) string {
	if _, ok := a.(*directory); ok {
		return directoryMarkers
	}
	return bucketMarkers
}

// mark gives an archive some IDs, or with none one of its own if it lacks that. It returns all that it then has.
func mark(ctx context.Context, a Archive, more ...string) ([]string, error) {
	if d, ok := a.(*directory); ok {
		if a = (&directory{root: d.root}); !d.isMarked() {
			if err := Ensure(ctx, a, marker, []byte(rand.Text())); err != nil {
				return nil, err
			}
		}
	}
	ids, err := idsOf(ctx, a)
	if len(ids)+len(more) == 0 {
		more = []string{newID()}
	}
	for _, id := range more {
		if err == nil && !slices.Contains(ids, id) {
			ids, err = append(ids, id), Ensure(ctx, a, markersOf(a)+id, nil)
		}
	}
	return ids, err
}

// FirstMarked is when an archive got the first of its markers, or zero. What happened before that was copied there, with the times of the copy.
func FirstMarked(ctx context.Context, a Archive) (first time.Time, err error) {
	for _, name := range []string{marker, bucketMarkers} {
		files, failed := a.Files(ctx, name)
		if !errors.Is(failed, fs.ErrPermission) {
			err = cmp.Or(err, failed)
		}
		for _, file := range files {
			if first.IsZero() || file.Made.Before(first) {
				first = file.Made
			}
		}
	}
	return first, err
}

// RequireMarker has a directory count as down while it lacks its marker. It is for one that is known to have been used.
func RequireMarker(a Archive) {
	if d, ok := a.(*directory); ok {
		d.needsMarker.Store(true)
	}
}

func (d *directory) isMarked() bool {
	_, err := os.Stat(filepath.Join(d.root, marker))
	return err == nil
}

// checkID runs at each call, since a volume can go or be swapped at any time.
func (d *directory) checkID() error {
	if _, err := os.Stat(filepath.Join(d.root, directoryMarkers+d.id)); err == nil {
		return nil
	}
	if text, err := os.ReadFile(filepath.Join(d.root, marker)); err != nil || idOf(text) != d.id {
		return notOurs(d.root, d.id)
	}
	return nil
}

// ErrNotOurs refuses every call to an archive that the cluster does not name.
var ErrNotOurs = errors.New("is not the cluster's archive")

func notOurs(location, id string) error {
	return fmt.Errorf("%s %w, whose ID is %s: mount it and let this user read its file %s, or see `brightrelay archive --help`", location, ErrNotOurs, id, marker)
}

func (d *directory) notMounted() error {
	return fmt.Errorf("the archive %q has been used, and now lacks its file %s: mount it, or see `brightrelay archive --help`", d.root, marker)
}

// Place is one copy of an archive.
type Place struct {
	Archive
	// ID outlasts a rename or another mount, and no copy of the files has it.
	ID       string
	Location string
}

// Locate returns the place that an archive's calls now reach.
func Locate(ctx context.Context, a Archive) (Place, error) {
	switch a := a.(type) {
	case *Bound:
		current, err := a.current(ctx)
		if err != nil {
			return Place{}, err
		}
		place, err := Locate(ctx, current.Archive)
		place.Location = current.location
		return place, err
	case *directory:
		if err := a.check(); err != nil {
			return Place{}, err
		}
		inode, born, err := birthOf(filepath.Join(a.root, marker))
		if errors.Is(err, fs.ErrNotExist) {
			err = a.notMounted()
		}
		top, _, failed := birthOf(a.root) // a copy by hard links has the very same marker
		return Place{a, idOf(fmt.Appendln(nil, inode, born, top)), FullLocation(a.root)}, cmp.Or(err, failed)
	case *bucket:
		return Place{a, idOf(fmt.Appendln(nil, a.client.EndpointURL().Host, a.name, a.prefix)), a.location}, nil
	}
	return Place{Archive: a, ID: idOf(nil)}, nil
}

var errSamePlace = errors.New("those are one and the same place")

// partFrom makes a block-level clone a place of its own, by writing its marker anew. Only a write tells it from a second mount of its original.
func (d *directory) partFrom(ctx context.Context, original Archive) error {
	probe := partial + rand.Text()
	if err := d.Create(ctx, probe, nil); err != nil {
		return err
	}
	_, unseen := original.Read(ctx, probe)
	text, err := d.Read(ctx, marker)
	if err := errors.Join(err, d.removeFile(probe)); err != nil || !errors.Is(unseen, fs.ErrNotExist) {
		return cmp.Or(err, unseen, errSamePlace)
	}
	path := filepath.Join(d.root, marker)
	if err := renameio.WriteFile(path, text, 0o444, renameio.WithTempDir(d.root), renameio.IgnoreUmask()); err != nil {
		return err
	}
	return errors.Join(d.handOver(path), durable.SyncDirs(d.root))
}

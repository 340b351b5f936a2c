package recording

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// Releases up to 0.6 dated their erasures. Those still bind the folders of such releases, file by file.

// datedAt returns the time of a dated erasure if that binds the folder, or else zero.
func (f folder) datedAt(erased time.Time) int64 {
	if f.lesson != 0 || f.erasure != 0 {
		return 0
	}
	return max(0, erased.UnixMilli())
}

// capturedAt is the earliest time that one of the folder's files tells of. Only notes have to be read for that.
func (f folder) capturedAt(name string, read func() ([]byte, error)) (int64, error) {
	if _, segment, ok := parseSegment(f.name, name); ok {
		return segment.From, nil
	}
	var n notes
	if data, err := read(); err != nil || json.Unmarshal(data, &n) != nil {
		return f.began, err
	}
	at := int64(math.MaxInt64)
	for _, s := range n.States {
		at = min(at, s.At)
	}
	for _, c := range append(n.Corrections, n.Provisional...) {
		at = min(at, c.Until)
	}
	for _, l := range n.LostScreens {
		at = min(at, l.At)
	}
	return at, nil
}

// purgeDated removes the files from before a time, or else all, since notes alone would still name who was there.
func (f folder) purgeDated(ctx context.Context, a archive.Archive, files []archive.File, erased int64, all bool) error {
	for _, file := range files {
		captured, err := f.capturedAt(file.Name, func() ([]byte, error) { return a.Read(ctx, file.Name) })
		if errors.Is(err, fs.ErrPermission) { // such a session repeated its roster for longer than this after an erasure
			captured, err = file.Made.Add(-staleAfter).UnixMilli(), nil
		}
		if err == nil && (captured < erased || all) {
			err = archive.Void(ctx, a, file.Name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

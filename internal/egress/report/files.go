package report

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
)

// A part's name is reports/DAY/SHARD/ROOM/FROM-UNTIL-SAMPLES-RELAY.json.gz. So expiry lists only the
// days that it removes, a 256th at a time, and a room's lessons are known from the names alone.
const (
	root     = "reports/"
	erasures = root + "erased/"
	// atOnce calls are made to an archive.
	atOnce = 8
)

func folderIn(day, room string) string {
	return fmt.Sprintf("%s%02x/%s/", day, byte(crc32.ChecksumIEEE([]byte(room))), archive.Escape(room))
}

func (p *part) name() string {
	samples := p.packedCount
	for _, m := range p.Members {
		samples += len(m.Samples)
	}
	return fmt.Sprintf("%s%d-%d-%d-%s.json.gz", folderIn(root+p.Until.UTC().Format(time.DateOnly)+"/", p.Room),
		p.From.UnixMilli(), p.Until.UnixMilli(), samples, archive.Escape(p.Relay))
}

func parseName(name string) (period quality.Period, samples int, ok bool) {
	var from, until int64
	_, err := fmt.Sscanf(path.Base(name), "%d-%d-%d-", &from, &until, &samples)
	return quality.Period{From: time.UnixMilli(from).UTC(), Until: time.UnixMilli(until).UTC()}, samples, err == nil
}

func roomOf(name string) string { return archive.Unescape(path.Base(path.Dir(name))) }

func dayOf(folder string) (time.Time, error) { return time.Parse(time.DateOnly, path.Base(folder)) }

// days lists their folders, the oldest first.
func days(ctx context.Context, a archive.Archive) ([]string, error) {
	folders, err := a.Folders(ctx, root)
	slices.Sort(folders)
	return slices.DeleteFunc(folders, func(folder string) bool { _, err := dayOf(folder); return err != nil }), err
}

func erasedAt(ctx context.Context, a archive.Archive, room string) (time.Time, error) {
	return archive.LastNote(ctx, a, erasures+archive.Escape(room)+"/")
}

func erasedBy(name string, erased time.Time) bool {
	period, _, _ := parseName(name)
	return !period.From.After(erased)
}

// list names a room's parts, and says when it was last erased.
func list(ctx context.Context, a archive.Archive, room string) (names []string, erased time.Time, err error) {
	folders, err := days(ctx, a)
	if err != nil {
		return nil, erased, err
	}
	files := make([][]archive.File, len(folders))
	var lists errgroup.Group
	lists.SetLimit(atOnce)
	lists.Go(func() (err error) { erased, err = erasedAt(ctx, a, room); return err })
	for i, day := range folders {
		lists.Go(func() (err error) { files[i], err = a.Files(ctx, folderIn(day, room)); return err })
	}
	err = lists.Wait()
	for _, file := range slices.Concat(files...) {
		names = append(names, file.Name)
	}
	return names, erased, err
}

// write looks for an erasure afterwards, so that none is undone whichever comes first.
func write(ctx context.Context, a archive.Archive, name string, data []byte) error {
	if err := a.Create(ctx, name, data); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	erased, err := erasedAt(ctx, a, roomOf(name))
	if err == nil && erasedBy(name, erased) {
		_, err = a.Remove(ctx, name)
	}
	return err
}

// Erase removes a room's reports from an archive, and counts the files. Its note voids the parts that relays had begun by that time.
func Erase(ctx context.Context, a archive.Archive, room string, at time.Time) (int, error) {
	return archive.WithNote(ctx, a, erasures+archive.Escape(room)+"/", at, func() (files int, err error) {
		folders, err := days(ctx, a)
		for _, day := range folders {
			count, failed := a.Remove(ctx, folderIn(day, room))
			files, err = files+count, errors.Join(err, failed)
		}
		return files, err
	})
}

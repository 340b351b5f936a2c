package report

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/control/quality"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// Folder holds the reports, in an archive or a data directory.
const Folder = root

// A part's name is reports/DAY/SHARD/ROOM/FROM-UNTIL-SAMPLES-RELAY~LESSON~ERASURE.json.gz. So expiry lists only the
// days that it removes, a 256th at a time, and a room's lessons are known from the names alone.
// No name of a lesson's report sorts before that lesson. For that it may begin with the lesson's start or with UNTIL, and then ends in ~FROM.
// ERASURE never changes, so erasures may come in any order. What one leaves of a part has .EDITION after that.
const (
	root = "reports/"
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
	key, from := p.From, ""
	if since := cmp.Or(p.Lesson, room.MillisOf(p.Until)).Time(); !isUnstamped(p.stamp()) && key.Before(since) {
		key, from = since, fmt.Sprint("~", p.From.UnixMilli())
	}
	return fmt.Sprintf("%s%d-%d-%d-%s%s.json.gz", folderIn(root+p.Until.UTC().Format(time.DateOnly)+"/", p.Room),
		key.UnixMilli(), p.Until.UnixMilli(), samples, p.author(), from)
}

// author ends a name. Escape leaves no tilde, and an earlier release takes all of it for the relay's name.
func (p *part) author() string {
	author := fmt.Sprint(archive.Escape(p.Relay), "~", int64(p.Lesson), "~", int64(p.Erasure))
	if p.Edition != "" {
		return author + "." + p.Edition
	} else if isUnstamped(p.stamp()) {
		return archive.Escape(p.Relay)
	}
	return author
}

func stampOf(name string) room.Stamp {
	covers, _, _ := parseName(name)
	stamp := room.Stamp{Room: roomOf(name), Began: room.MillisOf(covers.From)}
	_, numbers, _ := strings.Cut(path.Base(name), "~")
	_, _ = fmt.Sscanf(numbers, "%d~%d", &stamp.Lesson, &stamp.Erasure) // or else it has none
	return stamp
}

// file is a part as it is stored.
type file struct {
	name string
	data []byte
}

func (p *part) file() file { return file{p.name(), p.encode()} }

func isPartName(name string) bool {
	is, _ := path.Match(root+"*/*/*/*-*-*-*", name)
	return is && path.Clean(name) == name
}

func relayOf(name string) string {
	fields := strings.SplitN(strings.TrimSuffix(path.Base(name), ".json.gz"), "-", 4)
	relay, _, _ := strings.Cut(fields[len(fields)-1], "~")
	return archive.Unescape(relay)
}

// parseName says whether a name is a part's. It has the time of a begun note too.
func parseName(name string) (period quality.Period, samples int, ok bool) {
	var from, until int64
	base, isNote := strings.CutPrefix(path.Base(name), begunPrefix)
	_, err := fmt.Sscanf(base, "%d-%d-%d-", &from, &until, &samples)
	if fields := strings.Split(base, "~"); len(fields) == 4 && err == nil {
		_, err = fmt.Sscanf(fields[3], "%d", &from)
	}
	return quality.Period{From: time.UnixMilli(from).UTC(), Until: time.UnixMilli(until).UTC()}, samples, err == nil && !isNote
}

func roomOf(name string) string { return archive.Unescape(path.Base(path.Dir(name))) }

func dayOf(folder string) (time.Time, error) { return time.Parse(time.DateOnly, path.Base(folder)) }

// days lists their folders, the oldest first.
func days(ctx context.Context, a archive.Archive) ([]string, error) {
	folders, err := a.Folders(ctx, root)
	slices.Sort(folders)
	return slices.DeleteFunc(folders, func(folder string) bool { _, err := dayOf(folder); return err != nil }), err
}

// list names a room's parts, and reads the notes of its erasures. It may leave out those that no report of a lesson from a time on has.
func list(ctx context.Context, a archive.Archive, room string, from time.Time) (names []string, erased Erased, err error) {
	folders, err := days(ctx, a)
	if err != nil {
		return nil, erased, err
	}
	files := make([][]archive.File, len(folders))
	var lists errgroup.Group
	lists.SetLimit(atOnce)
	lists.Go(func() (err error) { erased, err = notedIn(ctx, a, room); return err })
	later := ctx
	if !from.IsZero() {
		later = archive.ListingFrom(ctx, fmt.Sprint(from.UnixMilli()))
	}
	for i, day := range folders {
		lists.Go(func() (err error) { files[i], err = a.Files(later, folderIn(day, room)); return err })
	}
	err = lists.Wait()
	return namesOf(slices.Concat(files...)), erased, err
}

func namesOf(files []archive.File) (names []string) {
	for _, f := range files {
		names = append(names, f.Name)
	}
	return names
}

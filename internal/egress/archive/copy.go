package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// copiers hide a bucket's round trips and a disk's syncs.
const copiers = 32

// lister is an archive that can list one folder without those below it, so that a copy's memory does not grow with the archive.
type lister interface {
	Archive
	level(ctx context.Context, folder string) (files []File, folders []string, err error)
}

func (d *directory) level(_ context.Context, folder string) (files []File, folders []string, err error) {
	dir, err := d.path(folder)
	if err != nil {
		return nil, nil, err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		info, failed := os.Stat(path.Join(dir, entry.Name())) // through a link
		switch {
		case failed != nil && entry.Type() == fs.ModeSymlink:
			err = errors.Join(err, fmt.Errorf("%s is a link that leads nowhere", path.Join(dir, entry.Name())))
		case failed != nil:
			err = errors.Join(err, unlessMissing(failed))
		case info.IsDir():
			folders = append(folders, folder+entry.Name()+"/")
		default:
			files = append(files, File{Name: folder + entry.Name(), Size: info.Size()})
		}
	}
	return files, folders, unlessMissing(err)
}

func (b *bucket) level(ctx context.Context, folder string) (files []File, folders []string, err error) {
	objects, err := b.list(ctx, folder, minio.ListObjectsOptions{})
	for _, object := range objects {
		if name := strings.TrimPrefix(object.Key, b.prefix); !strings.HasSuffix(name, "/") {
			files = append(files, File{Name: name, Size: object.Size})
		} else if name != folder {
			folders = append(folders, name)
		}
	}
	return files, folders, err
}

// Copied counts a move's files.
type Copied struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Found counts those of the last pass, whether or not they had to be copied.
	Found int `json:"found"`
}

// copier adds to one archive what it lacks of another. It goes on past a file that fails.
type copier struct {
	from, to lister
	progress func(Copied)
	filterOf FilterOf
	// withJobs is false for a former archive. Its jobs may be another cluster's, whose numbers would void this one's recordings.
	withJobs bool
	// withClearings is false for a backup too. An erasure with no keys is of one archive, and the cluster's keeps its own files.
	withClearings bool
	workers       *errgroup.Group

	mu       sync.Mutex
	copied   Copied
	failures []error
}

// pass finishes each folder before the next. It stops after so many failures that they are not single files'.
func (c *copier) pass(ctx context.Context, folders ...string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c.copied.Found = 0
	for _, folder := range folders {
		c.workers = new(errgroup.Group)
		c.workers.SetLimit(copiers)
		c.do(stop, func() error { return c.copyFolder(ctx, stop, folder) })
		_ = c.workers.Wait() // each has noted its failure
	}
	if c.failures != nil {
		return errors.Join(c.failures...)
	}
	return ctx.Err()
}

// do runs a task beside the others, or itself if all workers are busy.
func (c *copier) do(stop context.CancelFunc, task func() error) {
	const mostFailures = 10
	noted := func() error {
		if err := task(); err != nil && !errors.Is(err, context.Canceled) {
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.failures = append(c.failures, err); len(c.failures) >= mostFailures {
				stop()
			}
		}
		return nil
	}
	if !c.workers.TryGo(noted) {
		_ = noted()
	}
}

// isLocal is true of what belongs to one place: its markers, its cursors, and files that are half written. No escaped name begins with a dot.
func isLocal(name string) bool { return name == bucketMarkers || path.Base(name)[0] == '.' }

func (c *copier) staysBehind(f File) bool {
	return isLocal(f.Name) || !c.withJobs && isNote(f.Name, jobNote) || !c.withClearings && isNote(f.Name, sessionNote)
}

// filter obeys the target's notes, and the source's if those stay behind.
func (c *copier) filter(ctx context.Context, folder string) (Filter, error) {
	target, err := c.filterOf(ctx, c.to, folder)
	if err != nil || c.withClearings {
		return target, err
	}
	source, err := c.filterOf(ctx, c.from, folder)
	return target.then(source), err
}

func (c *copier) copyFolder(ctx context.Context, stop context.CancelFunc, folder string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	files, folders, unlisted := c.from.level(ctx, folder)
	sizes := map[string]int64{}
	if files = slices.DeleteFunc(files, c.staysBehind); len(files) > 0 {
		there, _, err := c.to.level(ctx, folder)
		if err != nil {
			return err
		}
		for _, file := range there {
			sizes[file.Name] = file.Size
		}
	}
	filter := sync.OnceValues(func() (Filter, error) { return c.filter(ctx, folder) })
	for _, file := range files {
		if size, has := sizes[file.Name]; has && size == file.Size {
			c.count(0, 0)
		} else {
			c.do(stop, func() error { return c.copyFile(ctx, file.Name, filter, sizes) })
		}
	}
	for _, inner := range slices.DeleteFunc(folders, isLocal) {
		c.do(stop, func() error { return c.copyFolder(ctx, stop, inner) })
	}
	return unlisted
}

// copyFile writes what erasures leave of a file. There has the sizes of those that its folder had.
func (c *copier) copyFile(ctx context.Context, original string, filterOf func() (Filter, error), there map[string]int64) error {
	filter, err := filterOf()
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	read := func() ([]byte, error) { return c.from.Read(ctx, original) }
	var data []byte
	name := original
	if filter == nil {
		data, err = read()
	} else {
		name, data, err = filter(original, read)
	}
	if err != nil {
		return unlessMissing(err) // it has just expired, or been erased
	}
	if _, has := there[name]; name == "" || name != original && has {
		c.count(0, 0)
		return nil
	}
	if err := Ensure(ctx, c.to, name, data); err != nil {
		return err
	}
	switch again, err := c.to.Read(ctx, name); {
	case err != nil:
		return fmt.Errorf("the copy cannot be read back: %w", err)
	case name == original && !bytes.Equal(again, data): // or else an erasure has just written its own edition
		return fmt.Errorf("%s differs in the two archives: move the wrong one out of its archive", name)
	}
	c.count(1, len(data))
	return nil
}

func (c *copier) count(files, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.copied = Copied{c.copied.Files + files, c.copied.Bytes + int64(size), c.copied.Found + 1}
	c.progress(c.copied)
}

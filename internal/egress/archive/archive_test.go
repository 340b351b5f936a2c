package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func names(a Archive, folder string) (all []string) {
	for _, file := range must(a.Files(context.Background(), folder)) {
		all = append(all, file.Name)
	}
	slices.Sort(all)
	return all
}

var awkward = []string{"a", "ab", "a.b:c@d", "..", ".", "", "a/b", "-rf", "Zoë $(x) +%41\n"}

func behaves(t *testing.T, a Archive) {
	ctx := t.Context()
	for _, room := range awkward {
		check(t, a.Create(ctx, RoomFolder(room)+"x/1", []byte("of "+room)))
		check(t, a.Create(ctx, RoomFolder(room)+"x/12", nil))
	}
	var rooms []string
	for _, folder := range must(a.Folders(ctx, Rooms)) {
		rooms = append(rooms, RoomOf(folder))
	}
	if slices.Sort(rooms); !slices.Equal(rooms, slices.Sorted(slices.Values(awkward))) {
		t.Errorf("the rooms are %q", rooms)
	}

	var winners atomic.Int32
	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() {
			if err := a.Create(ctx, "rooms/a/new/folder/raced", []byte{byte(i)}); err == nil {
				winners.Add(1)
			} else if !errors.Is(err, fs.ErrExist) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if err := a.Create(ctx, "rooms/a/x/1", []byte("forged")); !errors.Is(err, fs.ErrExist) || winners.Load() != 1 {
		t.Errorf("a file was replaced: %v, and %d of 8 made one file", err, winners.Load())
	}
	if _, err := a.Read(ctx, "rooms/a/none"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
	if count := must(a.Remove(ctx, "rooms/ab/x/1")); count != 1 || !slices.Equal(names(a, "rooms/ab/"), []string{"rooms/ab/x/12"}) {
		t.Errorf("removing one file removed %d, and left %q", count, names(a, "rooms/ab/"))
	}
	check(t, a.Create(ctx, "rooms/ab/x/1", []byte("of ab")))

	for _, room := range awkward {
		if data := must(a.Read(ctx, RoomFolder(room)+"x/1")); string(data) != "of "+room {
			t.Errorf("room %q has %q", room, data)
		}
		if count := must(erase(ctx, a, room)); count < 2 || names(a, RoomFolder(room)) != nil {
			t.Errorf("erasing %q removed %d files, and left %q", room, count, names(a, RoomFolder(room)))
		}
	}
	if left := names(a, Rooms); left != nil || must(erase(ctx, a, "a")) != 0 {
		t.Errorf("%q are left", left)
	}
}

func TestADirectory(t *testing.T) { behaves(t, must(Open(t.TempDir()))) }

func TestALinkInADirectoryCostsNoOtherRoomAndPassesForNoErasure(t *testing.T) {
	dir, disk, elsewhere, ctx := t.TempDir(), t.TempDir(), t.TempDir(), t.Context()
	check(t, errors.Join(os.Symlink(disk, filepath.Join(dir, "rooms")), os.Symlink(elsewhere, filepath.Join(disk, "moved"))))
	a := must(Open(dir))
	for _, room := range []string{"erased", "kept", "moved"} {
		check(t, a.Create(ctx, RoomFolder(room)+"x/1", nil))
	}
	must(erase(ctx, a, "erased"))
	if _, err := erase(ctx, a, "moved"); err == nil || !strings.Contains(err.Error(), "is a link") {
		t.Errorf("erasing a link got %v", err)
	}
	if left := must(a.Folders(ctx, Rooms)); !slices.Equal(left, []string{"rooms/kept/", "rooms/moved/"}) {
		t.Errorf("%q are left", left)
	}
}

func TestABucket(t *testing.T) {
	server, ctx := archivetest.Start(t, "plain", "versioned"), t.Context()
	t.Run("with a prefix", func(t *testing.T) { behaves(t, must(Open("s3://plain/school one/"))) })
	t.Run("that keeps versions keeps none of an erased room", func(t *testing.T) {
		check(t, server.EnableVersioning(ctx, "versioned"))
		a := must(Open("s3://versioned"))
		check(t, a.Create(ctx, "rooms/a/1", []byte("a child")))
		versions := func() []minio.ObjectInfo {
			return slices.Collect(server.ListObjectsIter(ctx, "versioned", minio.ListObjectsOptions{Prefix: "rooms/a/1", Recursive: true, WithVersions: true}))
		}
		if before, count := versions(), must(erase(ctx, a, "a")); len(before) != 1 || count != 1 || len(versions()) != 0 {
			t.Errorf("of %v, %d were erased and %v are left", before, count, versions())
		}
	})
	t.Run("lists and erases more than a page", func(t *testing.T) {
		a := must(Open("s3://plain"))
		var writers sync.WaitGroup
		for i := range 11 {
			writers.Go(func() {
				for j := range 100 {
					if err := a.Create(ctx, fmt.Sprint("rooms/long/", i, "/", j), nil); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
		if listed, erased := len(names(a, "rooms/long/")), must(erase(ctx, a, "long")); listed != 1100 || erased != 1100 || names(a, "rooms/long/") != nil {
			t.Errorf("%d listed and %d erased", listed, erased)
		}
	})
	t.Run("erases the files that its pages of versions leave out", func(t *testing.T) {
		a := must(Open("s3://plain"))
		var writers errgroup.Group
		writers.SetLimit(11)
		for i := range 1100 {
			writers.Go(func() error {
				return a.Create(ctx, fmt.Sprint("rooms/paged/", []string{"sam/", "sam.lee/"}[i/1050], i), nil)
			})
		}
		check(t, writers.Wait())
		if erased, left := must(erase(ctx, a, "paged")), names(a, "rooms/paged/"); erased != 1100 || left != nil {
			t.Errorf("%d were erased, and %d are left", erased, len(left))
		}
	})
	t.Run("that is missing or refuses the key is no empty archive", func(t *testing.T) {
		if _, err := must(Open("s3://missing")).Files(ctx, Rooms); err == nil || !strings.Contains(err.Error(), "s3://missing") {
			t.Error(err)
		}
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		if _, err := erase(ctx, must(Open("s3://plain")), "a"); err == nil {
			t.Error("a wrong key erased a room")
		}
	})
	t.Run("that hangs gets its files later", func(t *testing.T) {
		a := must(Open("s3://plain/hung"))
		spool := must(NewSpool(a, t.TempDir(), 1000, nil))
		running(t, spool)
		check(t, server.Process.Signal(syscall.SIGSTOP))
		check(t, spool.Put("rooms/a/1", []byte("kept")))
		waiting := spool.Bytes()
		check(t, server.Process.Signal(syscall.SIGCONT))
		for began := time.Now(); spool.Bytes() > 0 && time.Since(began) < time.Minute; {
			time.Sleep(20 * time.Millisecond)
		}
		if data, err := a.Read(ctx, "rooms/a/1"); waiting != 4 || string(data) != "kept" {
			t.Errorf("%d bytes waited, and then the archive had %q, %v", waiting, data, err)
		}
	})
}

func TestWrongLocationsAreNamed(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, want := range map[string]string{
		filepath.Join(t.TempDir(), "unmounted"): "not a directory", "": "not a directory",
		"https://s3.example/bucket": "AWS_ENDPOINT_URL", "s3://key:hidden@bucket": "s3://BUCKET", "s3://bucket": "AWS_ACCESS_KEY_ID",
	} {
		if _, err := Open(location); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q: %v", location, err)
		}
	}
	dir := t.TempDir()
	if _, err := NewSpool(must(Open(dir)), dir+"/.", 1, nil); err == nil {
		t.Error("an archive that is its own spool would lose each file that it drains")
	}
}

func FuzzEscape(f *testing.F) {
	for _, text := range awkward {
		f.Add(text)
	}
	harmless := regexp.MustCompile(`^[\w%][\w%.-]*$`)
	f.Fuzz(func(t *testing.T, text string) {
		if part := Escape(text); Unescape(part) != text || !harmless.MatchString(part) {
			t.Errorf("%q became %q", text, part)
		}
	})
}

// flaky is an archive whose writes a test may fail or watch.
type flaky struct {
	Archive
	create atomic.Pointer[func(name string, write func() error) error]
}

func (f *flaky) Create(ctx context.Context, name string, data []byte) error {
	return (*f.create.Load())(name, func() error { return f.Archive.Create(ctx, name, data) })
}

func (f *flaky) set(create func(string, func() error) error) { f.create.Store(&create) }

func full(string, func() error) error          { return syscall.ENOSPC }
func works(_ string, write func() error) error { return write() }

func running(t *testing.T, s *Spool) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var done sync.WaitGroup
	done.Go(func() { s.Run(ctx) })
	stop = func() { cancel(); done.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestASpoolOutlastsAnOutageAndItsOwnProcessAndRefusesPastItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, dir := &flaky{Archive: must(Open(t.TempDir()))}, t.TempDir()
		a.set(func(_ string, write func() error) error { _ = write(); return errors.New("the answer was lost") })
		spool := must(NewSpool(a, dir, 10, nil))
		check(t, spool.Put("rooms/a/1", []byte("one")))
		a.set(full)
		stop := running(t, spool)
		check(t, spool.Put("rooms/b/x/2", []byte("two")))
		time.Sleep(time.Minute)
		stop()
		check(t, os.WriteFile(filepath.Join(dir, "rooms/a", partial+"1"), []byte("tor"), 0o600))

		spool = must(NewSpool(a, dir, 10, nil))
		if err := spool.Put("rooms/a/3", []byte("three")); !errors.Is(err, ErrSpoolFull) || !errors.Is(err, syscall.ENOSPC) || spool.Bytes() != 6 {
			t.Errorf("%v, with %d bytes", err, spool.Bytes())
		}
		running(t, spool)
		a.set(works)
		time.Sleep(2 * drainEvery)
		synctest.Wait()
		if got := names(a, Rooms); !slices.Equal(got, []string{"rooms/a/1", "rooms/b/x/2"}) || spool.Bytes() != 0 || len(must(os.ReadDir(dir))) != 0 {
			t.Errorf("the archive has %q, and the spool %d bytes in %v", got, spool.Bytes(), must(os.ReadDir(dir)))
		}
	})
}

// Or else a replica would confirm an erasure for its original.
func TestABucketOfTheSameNameOnAnotherServerIsAnotherPlace(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	var ids []string
	for _, server := range []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:1"} {
		t.Setenv("AWS_ENDPOINT_URL", server)
		a, err := Open("s3://lessons/all")
		if err != nil {
			t.Fatal(err)
		}
		place, err := Locate(t.Context(), a)
		if ids = append(ids, place.ID); err != nil {
			t.Fatal(err)
		}
	}
	if ids[0] == ids[1] || ids[0] != ids[2] {
		t.Errorf("the places are %q", ids)
	}
}

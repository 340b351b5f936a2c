package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/minio/minio-go/v7"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// namer stands in for the store's name of the recordings' archive.
type namer struct {
	t      *testing.T
	mu     sync.Mutex
	name   room.ArchiveName
	bounds []*Bound
	// onRename, unless nil, may refuse one.
	onRename func(room.ArchiveName) error
}

// bind starts a process.
func (n *namer) bind(location string) *Bound {
	b := Bind(Binding{
		Kind: room.RecordingsArchive, Archive: must(Open(location)), Location: location, Log: slog.New(slog.DiscardHandler),
		Offer: func(_ context.Context, offer room.ArchiveName) (room.ArchiveAnswer, error) {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.name.ID == "" && offer.ID != "" {
				n.name = offer
			}
			return room.ArchiveAnswer{Name: n.name}, nil
		},
	})
	_ = b.Check(n.t.Context()) // its calls tell
	n.bounds = append(n.bounds, b)
	return b
}

func (n *namer) checkAll() {
	for _, b := range n.bounds {
		b.Hint(n.name.ID)
		_ = b.Check(n.t.Context())
	}
}

func (n *namer) move() Move {
	return Move{Names: []room.ArchiveName{n.name}, Switched: func(room.HolderKind) {}, Progress: func(Copied) {}, Hold: func(room.Holder) error { return nil }, Forget: func(string) error { return nil }, Rename: func(replaces string, next room.ArchiveName) error {
		if n.onRename != nil {
			if err := n.onRename(next); err != nil {
				return err
			}
		}
		if replaces != n.name.ID {
			return errors.New("it is stale")
		}
		n.name = next
		n.checkAll()
		return nil
	}}
}

func wantRefused(t *testing.T, what string, a Archive) {
	t.Helper()
	_, unlisted := a.Files(t.Context(), Rooms)
	if err := a.Create(t.Context(), "rooms/refused/1", nil); !errors.Is(err, ErrNotOurs) || !errors.Is(unlisted, ErrNotOurs) {
		t.Errorf("%s: a write got %v, and a listing %v", what, err, unlisted)
	}
}

// moves takes an archive that is in use through a move that fails in each of its steps.
func moves(t *testing.T, from, to string) {
	ctx, n := t.Context(), &namer{t: t}
	running, early := n.bind(from), n.bind(to)
	files := []string{"erased/a/1", "reports/2030-01-01/0/a/1", "reports/erased/a/2", Unannounced + "a/1"}
	for _, id := range awkward {
		files = append(files, RoomFolder(id)+"takes/1.json", RoomFolder(id)+"recordings/s/ann/camera/1")
	}
	for _, name := range append(files, "erased/.applied/7") {
		check(t, running.Create(ctx, name, []byte(name)))
	}
	wantRefused(t, "the target, before the move", early)
	first := n.name.ID

	n.onRename = func(next room.ArchiveName) error {
		return map[bool]error{true: errors.New("the store is down")}[next.ID != first]
	}
	if _, err := n.move().Copy(ctx, from, to); err == nil || n.name.ID != first {
		t.Fatalf("with no store it gave %v and %+v", err, n.name)
	}
	n.checkAll()
	wantRefused(t, "the target, before the switch", early)

	stopped, stop := context.WithCancel(ctx)
	files = append(files, "rooms/late/1")
	n.onRename = func(next room.ArchiveName) error {
		if !next.Moving {
			return nil
		}
		defer stop()
		n.onRename = nil
		return running.Create(ctx, "rooms/late/1", []byte("rooms/late/1"))
	}
	if _, err := n.move().Copy(stopped, from, to); err == nil || !n.name.Moving || len(n.name.Copied) > 0 {
		t.Fatalf("stopped after the switch, it gave %v and %+v", err, n.name)
	}
	wantRefused(t, "the former archive", running)
	check(t, early.Create(ctx, "rooms/new/1", nil))

	switched := n.name.ID
	if copied := must(n.move().Copy(ctx, from, to)); copied.Files != 2 || copied.Found != len(files) {
		t.Errorf("the repeat copied %+v", copied)
	}
	if want := []string{must(Locate(ctx, must(Open(from)))).ID}; n.name.ID != switched || n.name.Moving || !slices.Equal(n.name.Copied, want) {
		t.Errorf("the name is %+v", n.name)
	}
	running.Follow([]string{from, to})
	check(t, running.Check(ctx))
	for _, name := range files {
		for _, a := range []Archive{must(Open(from)), running} {
			if got := must(a.Read(ctx, name)); string(got) != name {
				t.Errorf("%s has %q", name, got)
			}
		}
	}
	if _, all := running.Identity(); running.Where() != to || !slices.Contains(all, first) || names(running, "erased/.applied/") != nil {
		t.Errorf("it uses %s, with the IDs %q and the cursors %q", running.Where(), all, names(running, "erased/.applied/"))
	}
}

func TestADirectoryIsMovedWholeThroughFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { moves(t, t.TempDir(), t.TempDir()) })
}

func TestABucketIsMovedWholeAndOutlastsItsMarkers(t *testing.T) {
	server, ctx := archivetest.Start(t, "one", "two"), t.Context()
	t.Run("to a bucket", func(t *testing.T) { moves(t, t.TempDir(), "s3://one/a school") })
	t.Run("between buckets", func(t *testing.T) { moves(t, "s3://one/b", "s3://two") })

	n := &namer{t: t}
	n.bind("s3://one/c")
	check(t, server.RemoveObject(ctx, "one", "c/"+bucketMarkers+n.name.ID, minio.RemoveObjectOptions{}))
	wantRefused(t, "another empty bucket", n.bind("s3://one/d"))
	check(t, n.bind("s3://one/c").Create(ctx, "rooms/a/1", nil))
	if _, err := n.move().Copy(ctx, "s3://one/c", "s3://one/c/"); !strings.Contains(fmt.Sprint(err), "same place") {
		t.Error("a move to itself gave", err)
	}
}

func TestAWriteThatAMoveOvertakesFails(t *testing.T) {
	n := &namer{t: t}
	running := n.bind(t.TempDir())
	_, err := through(t.Context(), running, func(Archive) (any, error) { return nil, n.move().New(t.Context(), t.TempDir()) })
	if !errors.Is(err, ErrNotOurs) {
		t.Error("it gave", err)
	}
}

func TestAVolumeThatGoesOrIsSwappedTakesNoFile(t *testing.T) {
	point, volume, ctx, n := t.TempDir(), filepath.Join(t.TempDir(), "volume"), t.Context(), &namer{t: t}
	running, reader := n.bind(point), must(Open(point))
	place := must(Locate(ctx, running)).ID
	check(t, errors.Join(os.Rename(point, volume), os.Mkdir(point, 0o700)))
	newMachine := n.bind(point)
	wantRefused(t, "a running process", running)
	wantRefused(t, "a new one", newMachine)
	if _, err := reader.Files(ctx, Rooms); !strings.Contains(fmt.Sprint(err), "mount it") || len(must(os.ReadDir(point))) > 0 {
		t.Errorf("a command got %v, and the mount point has %v", err, must(os.ReadDir(point)))
	}
	check(t, os.WriteFile(filepath.Join(point, marker), []byte("another"), 0o600))
	wantRefused(t, "on another volume", running)

	check(t, errors.Join(os.RemoveAll(point), os.Rename(volume, point), os.Chmod(filepath.Join(point, marker), 0o644), newMachine.Check(ctx)))
	check(t, errors.Join(running.Create(ctx, "rooms/a/1", nil), newMachine.Create(ctx, "rooms/a/2", nil)))
	if now := must(Locate(ctx, running)).ID; now != place {
		t.Errorf("its place was %s, and is %s", place, now)
	}
}

func TestACopyByHandIsAnotherPlaceAndAMoveLeavesItsOriginalBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, copied, ctx, n := t.TempDir(), t.TempDir(), t.Context(), &namer{t: t}
		running := n.bind(original)
		check(t, errors.Join(running.Create(ctx, "rooms/a/1", []byte("whole")), os.CopyFS(copied, os.DirFS(original)), running.Create(ctx, "rooms/a/2", nil)))
		if one, two := must(Locate(ctx, running)).ID, must(Locate(ctx, n.bind(copied))).ID; one == two {
			t.Error("both have the place", one)
		}
		cut := filepath.Join(copied, "rooms/a/1")
		check(t, os.WriteFile(cut, []byte("who"), 0o600))
		if _, err := n.move().Copy(ctx, original, copied); !strings.Contains(fmt.Sprint(err), "rooms/a/1 differs") || string(must(os.ReadFile(cut))) != "who" {
			t.Error("with a file that was cut short, it gave", err)
		}
		check(t, errors.Join(running.Create(ctx, "rooms/a/3", nil), os.Remove(cut)))
		must(n.move().Copy(ctx, original, copied))
		if wantRefused(t, "the original", running); len(names(n.bind(copied), Rooms)) != 3 {
			t.Error("the copy has", names(n.bind(copied), Rooms))
		}
	})
}

func TestAMoveTakesOnlyTheClustersArchiveUnlessItIsNew(t *testing.T) {
	ctx, n := t.Context(), &namer{t: t}
	own, former, empty, trial := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	running, first := n.bind(own), n.name.ID
	check(t, must(Open(former)).Create(ctx, "rooms/old/1", nil))
	for _, c := range []struct{ from, to, refusal string }{{former, empty, "neither"}, {own, own + "/.", "same place"}, {empty, own, "mount it"}, {own, empty + "/x", "not a directory"}} {
		if _, err := n.move().Copy(ctx, c.from, c.to); !strings.Contains(fmt.Sprint(err), c.refusal) || n.name.ID != first || len(must(os.ReadDir(empty))) > 0 {
			t.Errorf("%+v gave %v", c, err)
		}
	}
	if must(n.move().Copy(ctx, former, own)); n.name.ID != first || len(names(running, Rooms)) != 1 {
		t.Errorf("a former archive left the name %+v, and the files %q", n.name, names(running, Rooms))
	}
	check(t, n.move().New(ctx, trial))
	named := n.name.ID
	check(t, n.move().New(ctx, trial))
	wantRefused(t, "the former archive", running)
	next := n.bind(trial)
	if _, all := next.Identity(); n.name.ID != named || slices.Contains(all, first) || names(next, Rooms) != nil {
		t.Errorf("the new one has the IDs %q and the files %q", all, names(next, Rooms))
	}
}

package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestARecorderTakesOverTheSpoolsThatOthersLeftForItsArchiveAlone(t *testing.T) {
	a, dir := &flaky{Archive: must(Open(t.TempDir()))}, t.TempDir()
	a.set(full)
	others := map[string]*Spools{}
	for _, label := range []Label{
		{"another-place", "/b", "", ""}, {"another-archive", "/a", "2", ""}, {"unidentified", "/a", "", ""}, {"by-another-name", "/b", "1", ""}, {"running", "/a", "1", ""},
	} {
		others[label.Recorder] = must(OpenSpools(a, dir, label, 100, nil))
		check(t, others[label.Recorder].Put(RoomFolder(label.Recorder)+"1", []byte("x")))
	}
	defer others["running"].Close()
	check(t, others["another-place"].Close())
	s := must(OpenSpools(a, dir, Label{"next", "/a", "1", ""}, 100, nil))
	defer s.Close()
	for _, name := range []string{"another-archive", "unidentified", "by-another-name"} {
		check(t, others[name].Close())
	}
	err := s.Adopt()
	if got := names(s.disk, Rooms); !slices.Equal(got, []string{"rooms/by-another-name/1", "rooms/unidentified/1"}) || s.Bytes() != 2 ||
		!slices.EqualFunc(s.Replaced, []string{".unidentified", ".by-another-name"}, strings.HasSuffix) || strings.Count(fmt.Sprint(err), "for another archive") != 2 {
		t.Errorf("it took %q in place of %q, and said %v", got, s.Replaced, err)
	}
}

func TestWhatRootWritesBelongsToTheArchivesUser(t *testing.T) {
	const user = 61002
	dir := t.TempDir()
	if err := os.Chown(dir, user, user); err != nil {
		t.Skip("it needs root:", err)
	}
	must(erase(t.Context(), must(Open(dir)), "a"))
	var owners []uint32
	check(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		owners = append(owners, info.Sys().(*syscall.Stat_t).Uid)
		return err
	}))
	if !slices.Equal(owners, []uint32{user, user, user, user}) {
		t.Error(owners)
	}
}

func TestASpoolOutlastsTheClearingOfItsDirectory(t *testing.T) {
	a, dir := &flaky{Archive: must(Open(t.TempDir()))}, t.TempDir()
	a.set(full)
	s := must(OpenSpools(a, dir, Label{"one", "/a", "1", ""}, 100, nil))
	defer s.Close()
	check(t, errors.Join(s.Put("rooms/a/1", []byte("lost")), os.RemoveAll(dir), s.Put("rooms/a/2", []byte("x")), s.Adopt()))
	other := must(OpenSpools(a, dir, Label{"two", "/a", "1", ""}, 100, nil))
	defer other.Close()
	if s.Bytes() != 1 || other.Dir() == s.Dir() {
		t.Errorf("it counts %d bytes, and another recorder got %s", s.Bytes(), other.Dir())
	}
}

func TestANumberedFolderThatNoRecorderMadeIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dir, "2030"), 0o700))
	lastYear := must(Open(filepath.Join(dir, "2030")))
	check(t, lastYear.Create(t.Context(), "rooms/a/1", []byte("x")))
	s := must(OpenSpools(must(Open(t.TempDir())), dir, Label{"one", "/a", "1", ""}, 100, nil))
	defer s.Close()
	check(t, s.Adopt())
	if kept, top := names(lastYear, Rooms), must(os.ReadDir(filepath.Join(dir, "2030"))); len(kept) != 1 || len(top) != 1 {
		t.Errorf("it has %q, and %v at its top", kept, top)
	}
}

func TestABucketWithANewMarkerStillGetsItsSpool(t *testing.T) {
	a, dir := &flaky{Archive: must(Open(t.TempDir()))}, t.TempDir()
	a.set(full)
	first := must(OpenSpools(a, dir, Label{"one", "s3://a", "1", ""}, 100, nil))
	check(t, errors.Join(first.Put("rooms/a/1", []byte("x")), first.Close()))
	other := must(OpenSpools(a, dir, Label{"two", "s3://b", "2", ""}, 100, nil))
	defer other.Close()
	same := must(OpenSpools(a, dir, Label{"three", "s3://a", "3", ""}, 100, nil))
	defer same.Close()
	if other.Bytes() != 0 || same.Bytes() != 1 {
		t.Errorf("another bucket gets %d bytes, and the same one %d", other.Bytes(), same.Bytes())
	}
}

func TestABucketThatRefusesReadsIsKnownByAListing(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("prefix") != bucketMarkers {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>reports/archive/1a</Key></Contents></ListBucketResult>")
	}))
	defer server.Close()
	for name, value := range map[string]string{endpointVariable: server.URL, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "c"} {
		t.Setenv(name, value)
	}
	a := (&namer{t: t}).bind("s3://lessons")
	_, refusal := a.Read(t.Context(), "rooms/a/1")
	if id, _ := a.Identity(); id != "1a" || !errors.Is(refusal, fs.ErrPermission) {
		t.Errorf("a read got %v, and the ID is %q", refusal, id)
	}
}

func TestAMovedArchiveGetsTheSpoolOfItsFormerLocation(t *testing.T) {
	a := &flaky{Archive: must(Open(t.TempDir()))}
	a.set(full)
	var dirs []string
	for _, label := range []Label{{"moved", "/small", "0", ""}, {"another", "/b", "2", ""}, {"unlabelled", "", "", ""}, {"copied", "/production", "1", "https://production"}} {
		dirs = append(dirs, t.TempDir())
		earlier := must(OpenSpools(a, dirs[len(dirs)-1], label, 100, nil))
		check(t, errors.Join(earlier.Put(RoomFolder(label.Recorder)+"1", []byte("x")), earlier.Close()))
	}
	s := must(OpenSpools(a, t.TempDir(), Label{"next", "/large", "1", ""}, 100, nil))
	defer s.Close()
	check(t, s.Identified("1", "0", "1"))
	err := s.Adopt(dirs...)
	if got := names(s.disk, Rooms); !slices.Equal(got, []string{"rooms/moved/1"}) || strings.Count(fmt.Sprint(err), "for another archive") != 3 {
		t.Errorf("it took %q, and said %v", got, err)
	}
}

// An autoscaler's image may be made from a machine on which a recorder ran.
func TestOnlyTheVeryFolderOnTheSameMachineKeepsItsID(t *testing.T) {
	a, label := &flaky{Archive: must(Open(t.TempDir()))}, Label{"one", "/a", "1", ""}
	a.set(full)
	for _, c := range []struct {
		hasFiles, isCopied, isElsewhere bool
		want                            room.Copy
	}{
		{false, false, false, room.OwnFolder}, {true, false, false, room.OwnFolder}, {true, false, true, room.MovedFolder},
		{false, false, true, room.EmptyFolder}, {hasFiles: false, isCopied: true}, {hasFiles: true, isCopied: true, isElsewhere: true},
	} {
		dir := t.TempDir()
		original := must(OpenSpools(a, dir, label, 100, nil))
		if c.hasFiles {
			check(t, original.Put("rooms/a/1", []byte("x")))
		}
		if check(t, original.Close()); c.isElsewhere {
			check(t, os.WriteFile(filepath.Join(original.Dir(), holderFile), []byte(original.Holder+" another-machine"), 0o600))
		}
		if from := dir; c.isCopied {
			dir = t.TempDir()
			check(t, os.CopyFS(dir, os.DirFS(from)))
		}
		next := must(OpenSpools(a, dir, label, 100, nil))
		check(t, next.Close())
		again := must(OpenSpools(a, dir, label, 100, nil))
		check(t, again.Close())
		formers, keeps := []Former{{original.Holder, c.want, original.Label().Recorder, 0}}, !c.isCopied && !c.isElsewhere
		if keeps || c.isCopied {
			formers = nil
		}
		if keeps != (next.Holder == original.Holder) || keeps != (len(next.Replaced) > 0) || again.Holder != next.Holder || !slices.Equal(again.Formers, formers) {
			t.Errorf("%+v: the holders are %s, %s and %s, which follows %+v", c, original.Holder, next.Holder, again.Holder, again.Formers)
		}
	}
}

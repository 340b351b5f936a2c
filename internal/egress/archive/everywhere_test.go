package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/egress/archive/archivetest"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func neverUsed() (bool, error) { return false, nil }

// used returns a new archive at a location, and its use by a cluster that has gone on to another.
func used(t *testing.T, location, heir string) (Archive, room.Archive) {
	a := must(Open(location))
	use := UseOf(t.Context(), a, location, must(Identify(t.Context(), a, neverUsed)))
	use.Heir = heir
	return a, use
}

func eraseBeside(t *testing.T, own string, uses ...room.Archive) (erased []string, err error) {
	err = Reach{Own: must(Open(own)), Location: own}.EraseElsewhere(t.Context(), uses, func(location string, _ Archive) error {
		erased = append(erased, location)
		return nil
	})
	return erased, err
}

func TestAnErasureFailsWhileACopiedArchivesOriginalIsNotMounted(t *testing.T) {
	original, copied, moved := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "moved")
	_, use := used(t, original, copied)
	check(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, moved), os.Mkdir(original, 0o700)))
	if _, err := eraseBeside(t, copied, use); err == nil {
		t.Error("it passed in the copy")
	}
	if _, err := eraseBeside(t, moved, use); err != nil {
		t.Error("it failed in the original, under another name:", err)
	}
}

func TestACopyDoesNotStandForTheArchiveInUse(t *testing.T) {
	original, copied, mounted := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "mounted")
	_, use := used(t, original, "")
	check(t, errors.Join(os.CopyFS(copied, os.DirFS(original)), os.Rename(original, mounted)))
	for own, passes := range map[string]bool{copied: false, mounted: true} {
		reach := Reach{Own: must(Open(own)), Location: own, Present: []string{original}}
		if err := reach.EraseElsewhere(t.Context(), []room.Archive{use}, nil); (err == nil) != passes {
			t.Errorf("in %s it got %v", own, err)
		}
	}
}

func TestANewVolumeDoesNotStandForTheFormerOneAtItsPath(t *testing.T) {
	path, former := t.TempDir(), filepath.Join(t.TempDir(), "former")
	_, first := used(t, path, "")
	check(t, errors.Join(os.Rename(path, former), os.Mkdir(path, 0o700)))
	_, second := used(t, path, "")
	stale := first // of a recorder that ran through the change
	stale.Stamp = second.Stamp
	uses := []room.Archive{second, stale, first}
	if _, err := eraseBeside(t, path, uses...); !errors.Is(err, errOtherVolume) {
		t.Error("in the new volume alone it got", err)
	}
	reach := Reach{Own: must(Open(former)), Location: former, Present: []string{path}}
	var erased []string
	err := reach.EraseElsewhere(t.Context(), uses, func(location string, _ Archive) error {
		erased = append(erased, location)
		return nil
	})
	if err != nil || len(erased) != 1 || erased[0] != path {
		t.Errorf("given the former volume, it erased in %q and got %v", erased, err)
	}
}

func TestAnErasureFailsWhileAVolumeThatItsCopyReplacedIsNotMounted(t *testing.T) {
	path, former := t.TempDir(), filepath.Join(t.TempDir(), "former")
	_, first := used(t, path, "")
	check(t, os.Rename(path, former))
	check(t, os.CopyFS(path, os.DirFS(former)))
	_, second := used(t, path, "")
	_, err := eraseBeside(t, path, first, second)
	knownbug.Expect(t, "new-volume-hides-the-former", func(t testing.TB) {
		if err == nil {
			t.Error("it passed")
		}
	})
}

// cloned returns an archive's use and its clone, whose marker has the same stamp as on a copy of a whole volume.
func cloned(t *testing.T) (use room.Archive, clone string) {
	original, clone := t.TempDir(), t.TempDir()
	must(Identify(t.Context(), must(Open(original)), neverUsed))
	check(t, os.Link(filepath.Join(original, marker), filepath.Join(clone, marker)))
	_, use = used(t, original, "")
	return use, clone
}

func TestNoArchiveStandsForAnotherThatIsStillThere(t *testing.T) {
	use, clone := cloned(t)
	if _, err := eraseBeside(t, clone, use); !errors.Is(err, errNotOwn) {
		t.Error("in a clone it got", err)
	}

	reused, renamed := t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	_, first := used(t, reused, "")
	check(t, errors.Join(os.Rename(reused, renamed), os.Symlink(renamed, reused)))
	if _, err := eraseBeside(t, renamed, first); err != nil {
		t.Error("it failed though the former path leads to the same archive:", err)
	}
	check(t, errors.Join(os.Remove(reused), os.Mkdir(reused, 0o700)))
	_, second := used(t, reused, "")
	if _, err := eraseBeside(t, renamed, first, second); !errors.Is(err, errNotOwn) {
		t.Error("with a later archive at the former path it got", err)
	}
}

func TestAnErasureFailsWhileAClonedVolumesOriginalIsNotMounted(t *testing.T) {
	use, clone := cloned(t)
	check(t, os.Rename(use.Location, filepath.Join(t.TempDir(), "away")))
	_, err := eraseBeside(t, clone, use)
	knownbug.Expect(t, "erasure-misses-an-archive", func(t testing.TB) {
		if err == nil {
			t.Error("it passed")
		}
	})
}

func TestAFormerArchiveIsErasedOnlyBesideItsHeir(t *testing.T) {
	former, production, trial := t.TempDir(), t.TempDir(), t.TempDir()
	_, adopted := used(t, former, production)
	_, present := used(t, production, "")
	check(t, os.CopyFS(trial, os.DirFS(production)))
	if erased, err := eraseBeside(t, trial, adopted, present); len(erased) > 0 || !errors.Is(err, errNotOwn) {
		t.Errorf("a copy of the store erased in %q, and said %v", erased, err)
	}
	if erased, err := eraseBeside(t, production, adopted, present); len(erased) != 1 || err != nil {
		t.Errorf("the original erased in %q, and said %v", erased, err)
	}
}

func TestAnErasureFailsForABucketOfTheSameNameOnAFormerServer(t *testing.T) {
	const location = "s3://lessons"
	archivetest.Start(t, "lessons")
	a, use := used(t, location, "")
	t.Setenv(endpointVariable, strings.Replace(use.Server, "127.0.0.1", "localhost", 1))
	if _, err := eraseBeside(t, location, use); err != nil || ServerOf(location) == use.Server {
		t.Error("it failed at another address of the same server:", err)
	}
	replicated := use // replication keeps a file's date, and so the stamp
	replicated.Location = "s3://former"
	if _, err := eraseBeside(t, location, replicated); !errors.Is(err, errNotOwn) {
		t.Error("in a replica under another name it got", err)
	}
	if _, err := eraseBeside(t, location+"/", use); err != nil {
		t.Error("it failed for another spelling:", err)
	}
	must(a.Remove(t.Context(), marker)) // as the other server's bucket has none of this one's files
	if _, err := eraseBeside(t, location, use); !errors.Is(err, errOtherServer) {
		t.Error("it got", err)
	}
}

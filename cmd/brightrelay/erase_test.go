package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/lab/knownbug"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type noReports struct{ api.Reports }

func (noReports) Erase(context.Context, string) error { return nil }

func TestEraseReachesEveryArchiveThatWasUsedOrFails(t *testing.T) {
	captureOutput(t)
	s, ctx := emptyStore(t, compat.Newest), t.Context()
	former, moved, gone, present := t.TempDir(), t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "present")
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: present, Reports: noReports{}}))
	defer node.Close()
	flags := admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}
	for _, location := range []string{former, moved, gone} {
		a, err := archive.Open(location)
		must(t, err)
		id, err := archive.Identify(ctx, a, func() (bool, error) { return false, nil })
		_, unnoted := ask(&flags, func(ctx context.Context, c *api.Client) (apiclient.ArchiveUse, error) {
			return c.UseArchive(ctx, apiclient.ArchiveUse{Location: location, Used: true, ID: id, Stamp: archive.UseOf(ctx, a, location, id).Stamp})
		})
		must(t, errors.Join(err, unnoted, a.Create(ctx, "rooms/a/1", nil)))
	}
	must(t, errors.Join(os.Rename(moved, present), os.RemoveAll(gone), os.Mkdir(gone, 0o700)))
	if (&eraseRecordings{Admin: flags, Room: "a"}).Run() == nil {
		t.Error("it passed while an archive was not mounted")
	}
	for _, location := range []string{former, present} {
		if _, err := os.Stat(filepath.Join(location, "rooms/a/1")); err == nil {
			t.Errorf("the file in %s is left", location)
		}
	}
	must(t, (&forgetArchive{Admin: flags, Place: gone}).Run())
	must(t, (&eraseRecordings{Admin: flags, Room: "a"}).Run())
	if (&forgetArchive{Admin: flags, Place: present}).Run() == nil || (&forgetArchive{Admin: flags, Place: former + "x"}).Run() == nil {
		t.Error("the present archive, or a misspelt one, was forgotten")
	}
}

func TestATrialClusterErasesNothingInTheArchiveOfItsBackup(t *testing.T) {
	captureOutput(t)
	for _, c := range []struct{ isRebuild, isCopy bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		isRebuild := c.isRebuild
		s, ctx := emptyStore(t, compat.Newest), t.Context()
		production, own := t.TempDir(), t.TempDir()
		a, err := archive.Open(production)
		must(t, err)
		id, err := archive.Identify(ctx, a, func() (bool, error) { return false, nil })
		must(t, errors.Join(err, a.Create(ctx, "rooms/a/1", nil), os.CopyFS(own, os.DirFS(production))))
		node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: own, Reports: noReports{}}))
		t.Cleanup(node.Close)
		flags := admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}
		patiently(t, func() (int, error) {
			return 0, s.NoteArchives(ctx, room.Archive{Location: production, ID: id, Heir: production, Restored: !c.isCopy})
		})
		has := func(location string) bool {
			_, err := os.Stat(filepath.Join(location, "rooms/a/1"))
			return err == nil
		}
		if err := (&eraseRecordings{Admin: flags, Room: "a"}).Run(); err == nil || !has(production) || has(own) {
			t.Fatalf("it said %v; production has the file: %t, and its own archive: %t", err, has(production), has(own))
		}
		if (&adoptArchive{forgetArchive: forgetArchive{flags, production + "x"}}).Run() == nil {
			t.Error("a misspelt archive was adopted")
		}
		if isRebuild {
			must(t, (&adoptArchive{forgetArchive: forgetArchive{flags, production}}).Run())
		} else {
			must(t, (&forgetArchive{Admin: flags, Place: production}).Run())
		}
		if must(t, (&eraseRecordings{Admin: flags, Room: "a"}).Run()); has(production) == isRebuild {
			t.Errorf("adopted: %t, and the file is there: %[1]t", isRebuild)
		}
	}
}

func (noRelays) ClaimUnrecorded(string, int) ([]room.Room, []string) { return nil, nil }

func (noRelays) Holdings() *recorders.Holdings { return &recorders.Holdings{} }

type withRecorders struct {
	noRelays
	holdings recorders.Holdings
}

func (c *withRecorders) Holdings() *recorders.Holdings { return &c.holdings }

func TestEraseReachesARecordersOwnArchiveOnlyOnceTheNodeHasHeardIt(t *testing.T) {
	captureOutput(t)
	s, ctx, own := emptyStore(t, compat.Newest), t.Context(), t.TempDir()
	a, err := archive.Open(own)
	must(t, err)
	id, err := archive.Identify(ctx, a, func() (bool, error) { return false, nil })
	must(t, errors.Join(err, a.Create(ctx, "rooms/a/1", nil)))
	patiently(t, func() (int, error) { return 0, s.NoteArchives(ctx, archive.UseOf(ctx, a, own, id)) })
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: &withRecorders{noRelays: noRelays{store: s}}, APIKeys: []string{"key"}, Reports: noReports{}}))
	defer node.Close()
	for _, heard := range []bool{false, true} {
		if heard { // a report with unstored files counts for minutes
			must(t, (&api.Client{URL: node.URL, Key: "key"}).ReportHoldings(ctx, "r", apiclient.Holdings{Archive: own, Takes: []apiclient.HeldTake{{Room: "b", Unstored: true}}}))
		}
		err := (&eraseRecordings{Admin: admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}, Room: "a"}).Run()
		if _, gone := a.Read(ctx, "rooms/a/1"); (err == nil) != heard || (gone != nil) != heard {
			t.Errorf("heard: %t; it said %v, and reading the file gives %v", heard, err, gone)
		}
	}
}

func (noRelays) ProvenTime(time.Duration) time.Time { return time.Now() }

func TestErasuresAndArchivesOutlastARebuild(t *testing.T) {
	s, rebuilt := emptyStore(t, compat.Newest), emptyCluster(t, compat.Newest)
	var erasures []store.Erasure
	for i := range 2*api.MaxRestoreRooms + 1 {
		erasures = append(erasures, store.Erasure{Room: fmt.Sprint("r", i), At: time.Now().Add(-time.Hour)})
	}
	patiently(t, func() (int, error) {
		return 0, errors.Join(s.NoteErasures(t.Context(), erasures), s.NoteArchives(t.Context(), room.Archive{Location: "/a", ID: "1", Reports: true}))
	})
	file := filepath.Join(t.TempDir(), "rooms.json")
	must(t, (&backupCommand{Admin: serveAPI(t, s), File: outputFile(file)}).Run())
	must(t, (&restoreCommand{Admin: rebuilt, File: file, EarlierNodesStopped: true}).Run())
	got := backupBy(t, backupCommand{Admin: rebuilt})
	if len(got.Erasures) != len(erasures) || len(got.Archives) != 1 || got.Archives[0] != (room.Archive{Location: "/a", ID: "1", Reports: true, Restored: true}) {
		t.Errorf("it has %d erasures, and the archives %+v", len(got.Erasures), got.Archives)
	}
}

func TestAnErasureReachesAFormerArchiveOfVersion05(t *testing.T) {
	captureOutput(t)
	s, former := emptyStore(t, compat.Newest), t.TempDir()
	a, err := archive.Open(former)
	must(t, errors.Join(err, a.Create(t.Context(), "rooms/a/1", nil))) // that version left no marker, and told the store nothing
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: t.TempDir(), Reports: noReports{}}))
	defer node.Close()
	must(t, (&eraseRecordings{Admin: admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}, Room: "a"}).Run())
	knownbug.Expect(t, "erasure-misses-an-archive", func(t testing.TB) {
		if _, err := a.Read(t.Context(), "rooms/a/1"); err == nil {
			t.Error("it passed, and the file is left")
		}
	})
}

func TestANodeNamesItsArchiveByItsFullPath(t *testing.T) {
	s := emptyStore(t, compat.Newest)
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: "./archive"}))
	defer node.Close()
	var claims apiclient.Claims
	patiently(t, func() (_ int, err error) {
		claims, err = (&api.Client{URL: node.URL, Key: "key"}).ClaimLessons(t.Context(), "", 0)
		return 0, err
	})
	if want, _ := filepath.Abs("archive"); claims.Archive != want {
		t.Errorf("it names %q, which a command in another directory takes for another place", claims.Archive)
	}
}

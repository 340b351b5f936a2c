package main

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

// nodeWithArchive serves the API for a directory that has been used.
func nodeWithArchive(t *testing.T, location string) (*store.Store, *recorders.Holdings, admin) {
	captureOutput(t)
	s := emptyStore(t, compat.Newest)
	a, err := archive.Open(location)
	must(t, err)
	id, err := archive.Identify(t.Context(), a, func() (bool, error) { return false, nil })
	must(t, err)
	patiently(t, func() (int, error) {
		return 0, s.NoteArchives(t.Context(), archive.UseOf(t.Context(), a, location, id))
	})
	cluster := &withRecorders{noRelays: noRelays{store: s}}
	node := httptest.NewServer(api.NewHandler(api.Config{
		Store: s, Cluster: cluster, APIKeys: []string{"key"}, Archive: location, Reports: noReports{},
	}))
	t.Cleanup(node.Close)
	return s, cluster.Holdings(), admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}
}

func TestEraseFailsAfterAChangeOfVolumeUntilTheFormerOneIsForgotten(t *testing.T) {
	path, former := t.TempDir(), filepath.Join(t.TempDir(), "former")
	s, _, flags := nodeWithArchive(t, path)
	must(t, errors.Join(os.Rename(path, former), os.Mkdir(path, 0o700), os.WriteFile(filepath.Join(path, ".brightrelay-archive"), []byte("new"), 0o600)))
	if err := (&eraseRecordings{Admin: flags, Room: "a"}).Run(); err == nil || !strings.Contains(err.Error(), "another volume") {
		t.Error("in the new volume alone it got", err)
	}
	must(t, (&eraseRecordings{Admin: flags, Room: "a", Archive: former}).Run())
	must(t, (&forgetArchive{Admin: flags, Place: path}).Run())
	must(t, (&eraseRecordings{Admin: flags, Room: "a"}).Run())
	if !patiently(t, func() (bool, error) { used, _, err := s.KnowsArchive(t.Context(), path); return used, err }) {
		t.Error("the present volume was forgotten too")
	}
}

func TestEraseFailsWhileASpoolHasTheRoomsFiles(t *testing.T) {
	_, holdings, flags := nodeWithArchive(t, t.TempDir())
	holdings.Report("stopped", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "a", Take: 1, Unstored: true}, {Room: "b", Take: 1, Live: true}}})
	must(t, (&eraseRecordings{Admin: flags, Room: "b"}).Run())
	hurried := flags
	if hurried.Wait = time.Second; (&eraseRecordings{Admin: hurried, Room: "a"}).Run() == nil {
		t.Error("it passed beside the spool of a stopped recorder")
	}
	time.AfterFunc(time.Second, func() { holdings.Report("stopped", apiclient.Holdings{}) })
	must(t, (&eraseRecordings{Admin: flags, Room: "a"}).Run())
}

func TestForgetArchiveSaysWhyItCannotTellAFormerVolume(t *testing.T) {
	path := t.TempDir()
	_, _, flags := nodeWithArchive(t, path)
	must(t, os.Remove(filepath.Join(path, ".brightrelay-archive")))
	if err := (&forgetArchive{Admin: flags, Place: path}).Run(); err == nil || !strings.Contains(err.Error(), "cannot read its marker") {
		t.Error("it got", err)
	}
}

// beside is a cluster that lists one other relay.
type beside struct {
	noRelays
	url string
}

func (c beside) ClaimUnrecorded(string, int) ([]room.Room, []string) { return nil, []string{c.url} }

func TestEraseFailsForASpoolThatOnlyAnotherNodeHasHeardOf(t *testing.T) {
	path := t.TempDir()
	s, holdings, flags := nodeWithArchive(t, path)
	holdings.Report("stopped", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "a", Take: 1, Unstored: true}}})
	returned := httptest.NewServer(api.NewHandler(api.Config{
		Store: s, Cluster: beside{noRelays{store: s}, flags.URL}, APIKeys: []string{"key"}, Archive: path, Reports: noReports{},
	}))
	defer returned.Close()
	flags.URL = returned.URL
	err := (&eraseRecordings{Admin: flags, Room: "a"}).Run()
	knownbug.Expect(t, "erase-leaves-a-spool", func(t testing.TB) {
		if err == nil {
			t.Error("it passed")
		}
	})
}

// A recorder lists its archive only once it could mark it.
func TestEraseFailsForASpoolThoughNoArchiveIsListed(t *testing.T) {
	path := t.TempDir()
	s, holdings, flags := nodeWithArchive(t, path)
	patiently(t, func() (int, error) { return 0, s.ForgetArchive(t.Context(), path) })
	holdings.Report("stopped", apiclient.Holdings{Takes: []apiclient.HeldTake{{Room: "a", Take: 1, Unstored: true}}})
	must(t, (&eraseRecordings{Admin: flags, Room: "b"}).Run())
	if flags.Wait = 0; (&eraseRecordings{Admin: flags, Room: "a"}).Run() == nil {
		t.Error("it passed")
	}
}

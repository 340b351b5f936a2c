package main

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/client/apiclient"
	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recorders"
	"github.com/brightbay/brightrelay/internal/egress/archive"
	"github.com/brightbay/brightrelay/internal/egress/recording"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
)

type noReports struct{ api.Reports }

func (noReports) Spread(context.Context, room.Job) ([]string, error) { return nil, nil }

func (noReports) Counter() room.JobNumber { return 0 }

const sessionFile = "rooms/a/recordings/20300101T120000.000Z-K7RQ2MXA/ann/camera/1.webm"

// erasable is a cluster in which no recorder runs.
type erasable struct {
	*testing.T
	store *store.Store
	flags admin
}

func newErasable(t *testing.T, location string) erasable {
	captureOutput(t)
	s := emptyStore(t, compat.Newest)
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: location, Reports: noReports{}}))
	t.Cleanup(node.Close)
	return erasable{t, s, admin{URL: node.URL, APIKey: "key", Wait: time.Second}}
}

func (c erasable) list(h room.Holder) string {
	patiently(c.T, func() (room.Work, error) { return c.store.Work(c.Context(), h) })
	return h.ID
}

// use puts a file in an archive, and lists that as a recorder would.
func (c erasable) use(location string) (holder string) {
	a, err := archive.Open(location)
	must(c.T, errors.Join(err, a.Create(c.Context(), sessionFile, nil), os.WriteFile(filepath.Join(location, ".brightrelay-archive"), []byte("the same"), 0o600)))
	h, err := recording.HoldingOf(c.store).At(c.Context(), a)
	must(c.T, err)
	return c.list(h.Holder)
}

// erase expects to succeed, or else to wait for a holder.
func (c erasable) erase(location, waitsFor string) {
	c.Helper()
	if err := (&eraseRecordings{Admin: c.flags, Archive: location, Room: "a"}).Run(); (err == nil) != (waitsFor == "") || !strings.Contains(fmt.Sprint(err), waitsFor) {
		c.Errorf("it gives %v, and should wait for %q", err, waitsFor)
	}
}

func (c erasable) forget(id string) {
	must(c.T, holdersForget{id}.Run(&holdersCommand{Admin: c.flags}))
}

func hasSession(location string) bool {
	_, err := os.Stat(filepath.Join(location, sessionFile))
	return err == nil
}

// The other is a former archive, or production's in a trial. The present one is a copy of it.
func TestEraseWaitsForAnotherArchiveAndTouchesItOnlyIfGivenIt(t *testing.T) {
	for _, given := range []bool{true, false} {
		other, present := t.TempDir(), t.TempDir()
		c := newErasable(t, present)
		id := c.use(other)
		c.use(present)
		if c.erase("", id); !hasSession(other) || hasSession(present) {
			t.Errorf("the other has the file: %t, and the present one: %t", hasSession(other), hasSession(present))
		}
		if given {
			c.erase(other, "recordings-") // that new job is still to be applied to the present one
		}
		c.forget(id)
		if c.erase("", ""); hasSession(other) == given {
			t.Errorf("it was given the other: %t, and the file is there: %[1]t", given)
		}
	}
}

func TestATrialOfABackupLeavesProductionsArchiveAlone(t *testing.T) {
	original, copied, file := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "backup.json")
	production, trial := newErasable(t, original), newErasable(t, copied)
	id := production.use(original)
	trial.use(copied)
	must(t, (&backupCommand{Admin: production.flags, File: outputFile(file)}).Run())
	must(t, (&restoreCommand{Admin: trial.flags, File: file, EarlierNodesStopped: true}).Run())
	if trial.erase("", id); !hasSession(original) || hasSession(copied) {
		t.Errorf("production has the file: %t, and the trial: %t", hasSession(original), hasSession(copied))
	}
}

func TestEraseFailsWhileTheArchiveIsNotMountedOrAnotherVolumeHasItsPath(t *testing.T) {
	location, away := t.TempDir(), filepath.Join(t.TempDir(), "away")
	c := newErasable(t, location)
	former := c.use(location)
	must(t, errors.Join(os.Rename(location, away), os.Mkdir(location, 0o700)))
	c.erase("", former)
	if left, _ := os.ReadDir(location); len(left) > 0 {
		t.Errorf("it wrote %v beneath the mount", left)
	}
	c.use(location)
	c.erase("", former)
	c.forget(former)
	c.erase("", "")
}

func TestEraseWaitsForASpoolThatOnlyTheStoreKnows(t *testing.T) {
	c := newErasable(t, "")
	id := c.list(room.Holder{ID: "recorder-dead", Kind: room.RecorderSpool, Place: "/spool/0"})
	c.erase("", id)
	c.forget(id)
	c.erase("", "")
}

func TestEraseReachesAnArchiveThatIsNotListedAndLeavesItOffTheList(t *testing.T) {
	c, copied := newErasable(t, ""), t.TempDir()
	c.forget(c.use(copied))
	if c.erase(copied, ""); hasSession(copied) {
		t.Error("the file is left")
	}
	c.erase("", "")
}

func TestEraseWithNoClusterLeavesNoDateAndRefusesToNarrow(t *testing.T) {
	location := t.TempDir()
	newErasable(t, "").use(location)
	if (&eraseRecordings{Archive: location, Room: "a", Member: new("bob")}).Run() == nil || !hasSession(location) {
		t.Error("it took --member")
	}
	must(t, (&eraseRecordings{Archive: location, Room: "a"}).Run())
	if left, _ := os.ReadDir(location); len(left) != 1 {
		t.Errorf("it leaves %v beside the marker", left)
	}
}

func (noRelays) ClaimUnrecorded(string, int) ([]room.Room, []string) { return nil, nil }

func (noRelays) Holdings() *recorders.Holdings { return &recorders.Holdings{} }

func (noRelays) ProvenTime(time.Duration) time.Time { return time.Now() }

func TestErasuresAndArchivesOutlastARebuild(t *testing.T) {
	s, rebuilt := emptyStore(t, compat.Newest), emptyCluster(t, compat.Newest)
	var erasures []store.Erasure
	var jobs room.Jobs
	holders, counter := []room.Holder{{ID: "recorder-dead", Kind: room.RecorderSpool, Place: "/spool/0"}}, room.JobCounter{Last: 5000, Since: 7}
	for i := range 2*api.MaxRestoreRooms + 1 {
		jobs = append(jobs, room.Job{Number: room.JobNumber(i + 1), Room: "a", Member: fmt.Sprint("m", i)})
		erasures = append(erasures, store.Erasure{Room: fmt.Sprint("r", i), At: time.Now().Add(-time.Hour)})
	}
	patiently(t, func() (int, error) {
		return 0, errors.Join(s.RestoreErasures(t.Context(), erasures), s.RestoreJobs(t.Context(), jobs), s.RestoreCounter(t.Context(), counter), s.RestoreHolders(t.Context(), holders), s.ListArchives(t.Context(), room.Archive{Location: "/a", ID: "1", Reports: true}))
	})
	file := filepath.Join(t.TempDir(), "rooms.json")
	must(t, (&backupCommand{Admin: serveAPI(t, s), File: outputFile(file)}).Run())
	must(t, (&restoreCommand{Admin: rebuilt, File: file, EarlierNodesStopped: true}).Run())
	got := backupBy(t, backupCommand{Admin: rebuilt})
	if !slices.Equal(got.Jobs, jobs) || !slices.ContainsFunc(got.Holders, func(h room.Holder) bool { return reflect.DeepEqual(h, holders[0]) }) || got.Counter != counter {
		t.Errorf("it has %d jobs, the holders %+v and the counter %+v", len(got.Jobs), got.Holders, got.Counter)
	}
	if len(got.Erasures) != len(erasures) || !slices.ContainsFunc(got.Holders, func(h room.Holder) bool { return h.Place == "/a" && h.Kind == room.ReportsArchive }) {
		t.Errorf("it has %d erasures, and the holders %+v", len(got.Erasures), got.Holders)
	}
}

func TestANodeNamesItsArchiveByItsFullPath(t *testing.T) {
	s := emptyStore(t, compat.Newest)
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}, Archive: "./archive", Reports: noReports{}}))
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

func TestTheErasuresInABackupOfVersion06AreRestored(t *testing.T) {
	captureOutput(t)
	rebuilt := emptyCluster(t, compat.Newest)
	must(t, (&restoreCommand{Admin: rebuilt, File: "../../internal/egress/report/testdata/0.6-erased/backup.json", EarlierNodesStopped: true}).Run())
	if got := backupBy(t, backupCommand{Admin: rebuilt}); len(got.Rooms) != 2 || len(got.Erasures) != 9 || got.Erasures[0].Room != "gone" || len(got.Holders) != 2 || got.Holders[1].ID != room.UnknownHolders.ID {
		t.Errorf("it has %d rooms, the erasures %v and the holders %v", len(got.Rooms), got.Erasures, got.Holders)
	}
}

func TestEraseSaysSoIfAnIDHadNoRecording(t *testing.T) {
	location := t.TempDir()
	c := newErasable(t, location)
	c.use(location)
	for _, each := range []struct {
		room, member string
		told         bool
	}{{"b", "ann", true}, {"a", "anne", true}, {"a", "ann", false}} {
		output := captureOutput(t)
		must(t, (&eraseRecordings{Admin: c.flags, Room: each.room, Member: &each.member}).Run())
		if said, _ := os.ReadFile(output); strings.Contains(string(said), "no such recording") != each.told {
			t.Errorf("for %+v it says %q", each, said)
		}
	}
}

func TestEraseAgainRemovesWhatWasCopiedBackAndRefusesAnEmptyMountPoint(t *testing.T) {
	dir := t.TempDir()
	c, again := newErasable(t, dir), &eraseRecordings{Archive: dir, Again: true}
	if err := again.Run(); err == nil {
		t.Error("an empty directory passes for an archive")
	}
	c.use(dir)
	c.erase("", "")
	c.use(dir)
	if err := again.Run(); err != nil || hasSession(dir) {
		t.Errorf("it gives %v, and the session is there: %t", err, hasSession(dir))
	}
}

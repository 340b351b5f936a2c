package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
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
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func (noRelays) Stays(_ context.Context, r room.Room) ([]room.Stay, error) {
	return r.Attendance.Stays, nil
}

// patiently repeats a call to a store that a stalled machine has made miss its time.
func patiently[T any](t *testing.T, call func() (T, error)) T {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		if value, err := call(); !errors.Is(err, store.ErrUnavailable) || time.Now().After(deadline) {
			must(t, err)
			return value
		}
	}
}

func serveAPI(t *testing.T, s *store.Store) admin {
	node := httptest.NewServer(api.NewHandler(api.Config{Store: s, Cluster: noRelays{store: s}, APIKeys: []string{"key"}}))
	t.Cleanup(node.Close)
	return admin{URL: node.URL, APIKey: "key", Wait: 2 * time.Minute}
}

func emptyCluster(t *testing.T, version compat.Version) admin {
	captureOutput(t)
	return serveAPI(t, emptyStore(t, version))
}

func emptyStore(t *testing.T, version compat.Version) *store.Store {
	s := storetest.New(t)
	patiently(t, func() (store.Relay, error) {
		return s.UpdateRelay(t.Context(), "n0", func(entry *store.Relay) error { entry.Version = version; return nil })
	})
	patiently(t, func() ([]store.Relay, error) { return s.Relays(t.Context()) }) // it learns the version, as a node's watch would
	return s
}

func restoreTo(t *testing.T, to admin, saved api.BackupPage) error {
	c := restoreCommand{Admin: to, File: filepath.Join(t.TempDir(), "rooms.json"), EarlierNodesStopped: true}
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: saved.Rooms, Backlog: saved.Backlog}.Write(c.File))
	return c.Run()
}

func backupBy(t *testing.T, c backupCommand) api.BackupPage {
	c.File = outputFile(filepath.Join(t.TempDir(), "rooms.json"))
	must(t, c.Run())
	saved, unreadable, err := recovery.Read(string(c.File))
	must(t, errors.Join(unreadable, err))
	return saved
}

func attendanceAt(node admin, id string) (apiclient.Attendance, error) {
	return ask(&node, func(ctx context.Context, c *api.Client) (apiclient.Attendance, error) { return c.Attendance(ctx, id) })
}

// withoutLessons gives the answer of a release before lessons had IDs.
func withoutLessons(a apiclient.Attendance) apiclient.Attendance {
	for _, m := range a.Members {
		for i := range m.Stays {
			m.Stays[i].Lesson = ""
		}
	}
	return a
}

func visitedRoom(id string, visits room.Millis) room.Room {
	r := room.New(id, time.Unix(1e9, 0))
	for i := range visits {
		r.Attendance.Stays = append(r.Attendance.Stays, room.Stay{Member: strings.Repeat("m", room.MaxIDLength), From: 1e12 + i, Until: 1e12 + i + 1, Final: true})
	}
	return r
}

func TestEveryVisitAndEventSurvivesARestoreAndABackupInBoundedPages(t *testing.T) {
	node, saved := emptyCluster(t, compat.Newest), api.BackupPage{Rooms: []room.Room{visitedRoom("busy", 15_000)}}
	for i := range 150 {
		id := fmt.Sprintf("quiet%03d", i)
		saved.Rooms = append(saved.Rooms, visitedRoom(id, 1))
		saved.Backlog = append(saved.Backlog, room.Batch{Room: id, Outbox: id, Events: []room.Event{{Number: 1, Type: room.LessonEnded}}})
	}
	must(t, restoreTo(t, node, saved))
	got := backupBy(t, backupCommand{Admin: node})
	sameVisits := func(a, b room.Room) bool { return slices.Equal(a.Attendance.Stays, b.Attendance.Stays) }
	if !slices.EqualFunc(got.Rooms, saved.Rooms, sameVisits) || !reflect.DeepEqual(got.Backlog, saved.Backlog) {
		t.Errorf("it has %d rooms, %d visits in the first, and %d batches", len(got.Rooms), len(got.Rooms[0].Attendance.Stays), len(got.Backlog))
	}
	first, err := ask(&node, func(ctx context.Context, c *api.Client) (api.RawBackupPage, error) { return c.RawBackup(ctx, "") })
	if err != nil || len(first.Rooms) > 2*store.RoomsAtOnce {
		t.Errorf("the page that the busy room fills has %d rooms, %v", len(first.Rooms), err)
	}
}

func TestALaterBackupCorrectsAVisitAndAHalfRestoredRoomSaysSo(t *testing.T) {
	node, earlier, later := emptyCluster(t, compat.Newest), visitedRoom("a", 1), visitedRoom("a", 1)
	earlier.Attendance.Stays[0].Opened = 1e12
	later.Attendance.Stays[0].Until += 30_000
	for _, saved := range []room.Room{earlier, later, earlier} {
		must(t, restoreTo(t, node, api.BackupPage{Rooms: []room.Room{saved}}))
	}
	if got, err := attendanceAt(node, "a"); err != nil || !reflect.DeepEqual(got, apiclient.AttendanceOf("a", room.WithLessons(later.Attendance.Stays))) {
		t.Errorf("it has %+v, %v", got, err)
	}

	billed, booked := visitedRoom("a", 1), room.New("a", time.Unix(2e9, 0))
	billed.Created, booked.NeedsTutor = booked.Created, true
	for _, other := range []room.Room{billed, booked} {
		if err := restoreTo(t, node, api.BackupPage{Rooms: []room.Room{other}}); !strings.Contains(fmt.Sprint(err), `["a"] were not restored`) {
			t.Errorf("over another room with its ID: %v", err)
		}
	}

	half := visitedRoom("half", 1)
	half.Part.Of = 2
	_, err := ask(&node, func(ctx context.Context, c *api.Client) (api.RestoreResult, error) {
		return c.Restore(ctx, api.BackupPage{Rooms: []room.Room{half}, EarlierNodesStopped: true})
	})
	must(t, err)
	if err := (&backupCommand{Admin: node, File: outputFile(filepath.Join(t.TempDir(), "b"))}).Run(); !strings.Contains(fmt.Sprint(err), "attendance/half") {
		t.Errorf("its backup gave %v", err)
	}
	node.Wait = 0
	if got, err := attendanceAt(node, "half"); err == nil {
		t.Errorf("it reads as %+v", got)
	}
}

func TestARoomKeepsItsRunWhenThePagesShrink(t *testing.T) {
	var saved api.BackupPage
	for i := range 2 * api.MaxRestoreRooms {
		saved.Rooms = append(saved.Rooms, visitedRoom(fmt.Sprint(i), 60))
	}
	for rest, more := newPager(saved), true; more; {
		large, small := rest.next(), *rest
		small.shrink(large)
		for more = rest.pass(large); small.done < rest.done; small.pass(small.next()) {
			if small.next().Run != large.Run {
				t.Fatalf("room %d would count as kept", small.done)
			}
		}
	}
}

// A node that is started with the binary of 0.5 by mistake answers for some seconds, and leaves out attendance.
func TestAnAnswerOfRelease05ReplacesNoBackup(t *testing.T) {
	captureOutput(t)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"rooms": []}`) }))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "rooms.json")
	err := (&backupCommand{Admin: admin{URL: node.URL, APIKey: "key"}, File: outputFile(path)}).Run()
	if files, _ := filepath.Glob(path + "*"); !strings.Contains(fmt.Sprint(err), "0.5 or earlier") || len(files) > 0 {
		t.Errorf("it wrote %q, %v", files, err)
	}
}

// openRelease returns a release's cluster as it is upgraded, rebuilt from its disk and restored from its backup. Art is that room's attendance as the release gave it.
func openRelease(t *testing.T, dir string) (upgraded, rebuilt, restored admin, original api.BackupPage, art apiclient.Attendance) {
	captureOutput(t)
	disk, err := zip.OpenReader(dir + "disk.zip")
	must(t, err)
	defer disk.Close()
	c := storetest.NewCluster(t, 1)
	c.Stop(0)
	must(t, errors.Join(os.RemoveAll(c.Dir(0)), os.CopyFS(c.Dir(0), disk)))
	salvaged := backupBy(t, backupCommand{FromDisk: c.Dir(0)})
	c.Start(0)
	c.AwaitReady()
	if v := patiently(t, func() (compat.Version, error) { return c.Stores[0].VersionToJoin(t.Context()) }); v != compat.Floor {
		t.Errorf("it opens in version %d", v)
	}
	original, unreadable, err := recovery.Read(dir + "backup.json")
	must(t, errors.Join(unreadable, err))
	upgraded, rebuilt, restored = serveAPI(t, c.Stores[0]), emptyCluster(t, compat.Newest), emptyCluster(t, compat.Newest)
	must(t, errors.Join(restoreTo(t, rebuilt, salvaged), restoreTo(t, restored, original)))

	answered, err := os.ReadFile(dir + "attendance.json")
	must(t, errors.Join(err, json.Unmarshal(answered, &art)))
	return upgraded, rebuilt, restored, original, art
}

// That release held three lessons of art while its receiver was down, and one of drama for 61 s until its backup.
func TestTheDiskAndTheBackupOfRelease06OpenWhole(t *testing.T) {
	upgraded, rebuilt, restored, original, art := openRelease(t, "../../internal/store/testdata/f80b0d0b/bills/")
	var started []string
	for _, e := range original.Rooms[0].Outbox.Events {
		if e.Type == room.LessonStarted {
			started = append(started, apiclient.LessonIDOf("art", e.At))
		}
	}
	for name, node := range map[string]admin{"upgraded": upgraded, "rebuilt": rebuilt, "restored": restored} {
		got, err := attendanceAt(node, "art")
		must(t, err)
		var lessons []string
		for _, stay := range got.Members[1].Stays {
			lessons = append(lessons, stay.Lesson)
		}
		if name != "upgraded" && !slices.Equal(lessons, started) || len(started) != 3 || !reflect.DeepEqual(withoutLessons(got), art) {
			t.Errorf("%s: art has %+v in %q", name, got, lessons)
		}
		saved, bills := backupBy(t, backupCommand{Admin: node}), map[string]int{}
		for _, batch := range append(saved.Backlog, saved.Rooms[0].LastEvents(), saved.Rooms[1].LastEvents()) {
			for _, e := range batch.Events {
				if e.Type == room.LessonEnded {
					bills[batch.Room] += apiclient.AttendanceOf(batch.Room, e.Stays).Members[0].Seconds
				}
			}
		}
		least, most := 60, 65
		if name == "rebuilt" { // the node ran on without its store, and its disk has Ann until 73.7 s
			least, most = 74, 74
		}
		if bills["art"] != 6 || bills["drama"] < least || bills["drama"] > most {
			t.Errorf("%s: Ann is billed %v", name, bills)
		}
	}
}

// That release held three lessons of art while its receiver was down. It was killed 4 s into one of drama, right after its backup.
func TestTheDiskAndTheBackupOfTheFirstReleaseWithBillsOpenWhole(t *testing.T) {
	upgraded, rebuilt, restored, original, art := openRelease(t, "../../internal/store/testdata/a952c4fe/")
	for name, want := range map[string]struct {
		node   admin
		events int // art's are 21, which that release's backup lacks, and drama's are 7 once it has ended
	}{"upgraded": {upgraded, 21}, "rebuilt": {rebuilt, 28}, "restored": {restored, 7}} {
		if got, err := attendanceAt(want.node, "art"); err != nil || !reflect.DeepEqual(withoutLessons(got), art) {
			t.Errorf("%s: art has %+v, %v", name, got, err)
		}
		got, events := backupBy(t, backupCommand{Admin: want.node}), 0
		for _, batch := range got.Backlog {
			events += len(batch.Events)
		}
		drama, saved := got.Rooms[1], original.Rooms[1]
		sameMembers := slices.EqualFunc(drama.Members, saved.Members, func(a, b room.Member) bool {
			return a.ID == b.ID && a.Role == b.Role && a.Denied == b.Denied && a.Waiting == b.Waiting
		})
		if events != want.events || !sameMembers || drama.Members[1].Denied == 0 || !drama.Record || !drama.NeedsTutor || drama.Opens.IsZero() || len(drama.Attendance.Stays) != 2 {
			t.Errorf("%s: it has %d events, and %+v", name, events, drama)
		}
	}
}

func TestARebuildBillsWhatTheBooksOnDiskHave(t *testing.T) {
	captureOutput(t)
	c := storetest.NewCluster(t, 1)
	r := patiently(t, func() (room.Room, error) {
		return c.Stores[0].Upsert(t.Context(), "maths", func(r *room.Room) error {
			r.Members, r.Owner = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "1"}}, "n0"
			r.AddClients([]string{"ann/1"})
			return nil
		})
	})
	c.Stop(0)
	from, other := r.Attendance.Started, filepath.Join(t.TempDir(), "book")
	for path, until := range map[string]room.Millis{filepath.Join(c.Dir(0), "book"): from + 60_000, other: from + 90_000} {
		heard := room.Hearing{Spans: []room.Span{{Member: "ann", From: from, Until: until}}}
		must(t, os.WriteFile(path, room.Book{{Room: r.ID, Identity: r.Identity, Created: r.Created, Hearing: heard}}.Encode(), 0o600))
	}
	for want, books := range map[room.Millis][]string{60_000: nil, 90_000: {other}} {
		if stays := backupBy(t, backupCommand{FromDisk: c.Dir(0), Book: books}).Rooms[0].Attendance.Stays; len(stays) != 1 || stays[0].Until != from+want {
			t.Errorf("with %q it has %+v", books, stays)
		}
	}
	if err := (&backupCommand{FromDisk: c.Dir(0), Book: []string{other + ".missing"}, File: outputFile(other + ".json")}).Run(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing book gives %v", err)
	}
}

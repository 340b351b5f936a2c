package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/compat"
	"github.com/brightbay/brightrelay/internal/store/room"
	"github.com/brightbay/brightrelay/internal/store/storetest"
)

func TestABackupOfANewStoreKeepsTheLastOfTheOneBefore(t *testing.T) {
	c := storetest.NewCluster(t, 1)
	node := httptest.NewServer(api.NewHandler(api.Config{Store: c.Stores[0], Cluster: noRelays{}, APIKeys: c.Keys.APIKeys}))
	defer node.Close()
	captureOutput(t)
	marks, err := c.Stores[0].MarkBackup(t.Context())
	must(t, err)
	for of, copies := range map[*store.Origin]int{{Store: "lost"}: 1, nil: 1, {Store: c.Stores[0].Identity()}: 0} {
		path := filepath.Join(t.TempDir(), "rooms.json")
		must(t, recovery.File[room.Room]{Version: recovery.Version, Origin: of, Mark: marks[0], Rooms: pagesOfRooms(2)}.Write(path))
		backup := backupCommand{Admin: admin{URL: node.URL, APIKey: c.Keys.APIKeys[0], Wait: time.Minute}, File: outputFile(path)}
		must(t, backup.Run())
		must(t, backup.Run())
		kept, _ := filepath.Glob(path + ".*")
		if len(kept) != copies {
			t.Fatalf("over a backup of %v, it kept %v", of, kept)
		}
		for _, path := range kept {
			if saved, _, err := recovery.Read(path); len(saved.Rooms) != 2 {
				t.Errorf("%s has %d rooms, %v", path, len(saved.Rooms), err)
			}
		}
	}
}

func TestABackupIsKeptIfItsStoreHasGoneBackAndThenPassedIt(t *testing.T) {
	c, image, path := storetest.NewCluster(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "rooms.json")
	captureOutput(t)
	whileStopped := func(do func() error) {
		c.Stop(0)
		must(t, do())
		c.Start(0)
		c.AwaitReady()
	}
	// backUp writes a room that often first, and returns the files that have been kept.
	backUp := func(id string, writes int) []string {
		for range writes {
			_, err := c.Stores[0].Upsert(t.Context(), id, func(r *room.Room) error { *r = room.New(id, time.Unix(0, 0)); return nil })
			must(t, err)
		}
		node := httptest.NewServer(api.NewHandler(api.Config{Store: c.Stores[0], Cluster: noRelays{}, APIKeys: c.Keys.APIKeys}))
		defer node.Close()
		must(t, (&backupCommand{Admin: admin{URL: node.URL, APIKey: c.Keys.APIKeys[0], Wait: time.Minute}, File: outputFile(path)}).Run())
		kept, _ := filepath.Glob(path + ".*")
		return kept
	}
	backUp("early", 1)
	whileStopped(func() error { return os.CopyFS(image, os.DirFS(c.Dir(0))) })
	if kept := backUp("lost", 1); kept != nil {
		t.Fatalf("after a restart, it kept %v", kept)
	}
	whileStopped(func() error { return errors.Join(os.RemoveAll(c.Dir(0)), os.Rename(image, c.Dir(0))) })
	kept := backUp("early", 10)
	if len(kept) != 1 {
		t.Fatalf("it kept %v", kept)
	}
	before, _, err := recovery.Read(kept[0])
	must(t, err)
	after, _, err := recovery.Read(path)
	must(t, err)
	if len(before.Rooms) != 2 || len(after.Rooms) != 1 || after.Origin.Store != before.Origin.Store || after.Origin.Revision <= before.Origin.Revision {
		t.Errorf("before: %+v, after: %+v", before, after)
	}
}

func TestASlipInAnEditedBackupIsNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rooms.json")
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: pagesOfRooms(2)}.Write(path))
	clean, err := os.ReadFile(path)
	must(t, err)
	for _, slip := range []struct {
		from, to, named string
		rooms           int
	}{
		{`"ratio"`, `"ration"`, `no "ratio"`, 1},
		{`"burst_bytes"`, `"burst-bytes"`, `no "burst_bytes"`, 1},
		{`"ratio":0.6`, `"ratio":null`, `no "ratio"`, 1},
		{`"0-1"`, `"0-0"`, "the same ID", 1},
		{`"rooms"`, `"room"`, `no "rooms"`, 0},
	} {
		must(t, os.WriteFile(path, []byte(strings.Replace(string(clean), slip.from, slip.to, 1)), 0o600))
		if saved, unreadable, err := recovery.Read(path); len(saved.Rooms) != slip.rooms || !strings.Contains(fmt.Sprint(unreadable, err), slip.named) {
			t.Errorf("with %s: %d rooms, %v, %v", slip.to, len(saved.Rooms), unreadable, err)
		}
	}
	must(t, recovery.File[room.Room]{Version: recovery.Version}.Write(path))
	if _, unreadable, err := recovery.Read(path); unreadable != nil || err != nil {
		t.Errorf("a backup of no rooms: %v, %v", unreadable, err)
	}
}

func TestMisspeltMembersAreNamedAndOtherUnknownFieldsPass(t *testing.T) {
	path, lesson := filepath.Join(t.TempDir(), "rooms.json"), room.New("maths", time.Now())
	lesson.Members = []room.Member{{ID: "ann", Role: room.Tutor, Incarnation: "a"}}
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: []room.Room{lesson}}.Write(path))
	clean, err := os.ReadFile(path)
	must(t, err)
	for _, edit := range []struct{ members, named, kept string }{
		{`"memebrs":`, `under "memebrs"`, ""},
		{`"pupils":`, `under "pupils"`, ""},
		{`"members":[],"invited":`, "", `"invited"`},
		{`"boards":[{"id":"b"}],"members":`, "", `"boards"`},
		{`"boards":[{"id":"b"}],"notes":[`, "", `"boards"`},
	} {
		text := strings.Replace(string(clean), `"members":`, edit.members, 1)
		if strings.HasSuffix(edit.members, "[") { // a list of lists, in a room with no members
			text = strings.Replace(text, `"a"}]`, `"a"}]]`, 1)
		}
		must(t, os.WriteFile(path, []byte(text), 0o600))
		saved, unreadable, err := recovery.Read(path)
		must(t, err)
		rooms, err := json.Marshal(saved.Rooms)
		must(t, err)
		if (unreadable != nil) != (edit.named != "") || !strings.Contains(fmt.Sprint(unreadable), edit.named) || !strings.Contains(string(rooms), edit.kept) {
			t.Errorf("with %s: %s, %v", edit.members, rooms, unreadable)
		}
	}
}

func TestNoBackupComesFromANodeThatIsOlderThanAnother(t *testing.T) {
	captureOutput(t)
	for newest, isWritten := range map[int]bool{3: true, 4: false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"version":3,"rooms":[],"relays":[{"name":"n2","newest_version":%d}]}`, newest)
		}))
		path := filepath.Join(t.TempDir(), "rooms.json")
		err := (&backupCommand{Admin: admin{URL: node.URL, APIKey: "key"}, File: outputFile(path)}).Run()
		if _, missing := os.Stat(path); (err == nil) != isWritten || (missing == nil) != isWritten {
			t.Errorf("beside a relay with version %d: %v, and %v", newest, err, missing)
		}
		node.Close()
	}
}

func TestVersion06RefusesTheBackupOfAClusterThatHasLessons(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rooms.json")
	for since, want := range map[room.Millis]string{0: `{"brightrelay_backup":1,`, 7: `{"brightrelay_backup":3,`} {
		must(t, recovery.File[room.Room]{Version: recovery.Version, Counter: room.JobCounter{Last: 9, Since: since}}.Write(path))
		if text, err := os.ReadFile(path); !strings.HasPrefix(string(text), want) {
			t.Errorf("it wrote %s, %v", text, err)
		}
	}
}

func TestARestoreGoesOnPastARoomThatTheClusterIsTooOldFor(t *testing.T) {
	captureOutput(t)
	s, path, rooms := emptyStore(t, compat.Floor), filepath.Join(t.TempDir(), "rooms.json"), pagesOfRooms(2)
	for len(rooms) <= api.MaxRestoreRooms {
		rooms = append(rooms, room.New(fmt.Sprint("more-", len(rooms)), time.Now()))
	}
	rooms[1].Video = room.Best
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: rooms}.Write(path))
	refusal := (&restoreCommand{Admin: serveAPI(t, s), File: path, EarlierNodesStopped: true}).Run()
	restored := patiently(t, func() (store.Page, error) { return s.List(t.Context(), "", 1000, 0) })
	if len(restored.Rooms) != len(rooms)-1 || !strings.Contains(fmt.Sprint(refusal), `["`+rooms[1].ID+`"] were not restored`) {
		t.Errorf("%d of %d rooms are back, and it said %v", len(restored.Rooms), len(rooms), refusal)
	}
}

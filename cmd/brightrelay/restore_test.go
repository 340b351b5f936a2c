package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/brightbay/brightrelay/internal/control/api"
	"github.com/brightbay/brightrelay/internal/control/recovery"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

// restoringNode tells the time, and leaves the answer to each page to the test.
func restoringNode(t *testing.T, answer func(http.ResponseWriter, *http.Request, api.BackupPage)) *httptest.Server {
	t.Helper()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
		var page api.BackupPage
		if json.NewDecoder(r.Body).Decode(&page) != nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		answer(w, r, page)
	}))
	t.Cleanup(node.Close)
	return node
}

func TestAPendingRestoreStoresEveryPageAndCountsEachRoomOnce(t *testing.T) {
	stored := map[string]string{} // the run that stored each room
	tries := map[string]int{}
	node := restoringNode(t, func(w http.ResponseWriter, r *http.Request, page api.BackupPage) {
		var result api.RestoreResult
		run := r.URL.Query().Get("run")
		if tries[run]++; tries[run] > 2 != r.URL.Query().Has("stored") {
			t.Errorf("try %d is %s", tries[run], r.URL)
		}
		for _, saved := range page.Rooms {
			if cmp.Or(stored[saved.ID], run) != run || run == "" {
				result.Kept++
			} else {
				stored[saved.ID], result.Restored = run, result.Restored+1
			}
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		if tries[run] == 1 { // it has stored the rooms, and cannot tell
			_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodeUnavailable})
			return
		}
		_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodePending, Stored: &result})
	})
	var rooms []room.Room
	for i := range api.MaxRestoreRooms + 2 {
		rooms = append(rooms, room.New(fmt.Sprint("room-", i), time.Now()))
	}
	c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key", Wait: time.Second}, File: filepath.Join(t.TempDir(), "rooms.json")}
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: rooms}.Write(c.File))

	stored[rooms[0].ID], stored[rooms[api.MaxRestoreRooms].ID] = "earlier", "earlier"
	output := captureOutput(t)
	if err := c.Run(); api.CodeOf(err) != api.CodePending || len(stored) != len(rooms) {
		t.Errorf("%d rooms are stored: %v", len(stored), err)
	}
	if most := slices.Max(slices.Collect(maps.Values(tries))); len(tries) != 2 || most < 3 {
		t.Errorf("the pages had %v tries", tries)
	}
	if printed, _ := os.ReadFile(output); string(printed) != "restored 500 rooms, whose members need new tokens; kept 2 that exist\n" {
		t.Errorf("it printed %q", printed)
	}
}

func TestAPendingRestoreNamesTheRelaysOfEveryPage(t *testing.T) {
	awaited := []string{"a", "a", "b", "b", "c"} // by page
	var waits []int
	node := restoringNode(t, func(w http.ResponseWriter, r *http.Request, page api.BackupPage) {
		number := int(page.Rooms[0].ID[0] - '0')
		if r.URL.Query().Has("stored") {
			waits = append(waits, number)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.Pending(awaited[number]))
	})
	c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key"}, File: filepath.Join(t.TempDir(), "rooms.json")}
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: pagesOfRooms(4*api.MaxRestoreRooms + 1)}.Write(c.File))
	pending := api.JoinPending(c.Run())
	if pending == nil || !slices.Equal(pending.Relays, []string{"a", "b", "c"}) || !slices.Equal(waits, []int{0, 2, 4}) {
		t.Errorf("after waits for the pages %v: %v", waits, pending)
	}
}

// pagesOfRooms begins each ID with the number of its page.
func pagesOfRooms(count int) (rooms []room.Room) {
	for i := range count {
		rooms = append(rooms, room.New(fmt.Sprint(i/api.MaxRestoreRooms, "-", i), time.Now()))
	}
	return rooms
}

func TestARestoreStoresAllPagesBeforeItWaitsAndThenConfirmsEach(t *testing.T) {
	for want, confirms := range map[string]bool{"store 0, hurry 1, hurry 2, wait 0": false, "store 0, hurry 1, hurry 2, wait 0, wait 1, wait 2": true} {
		var calls []string
		node := restoringNode(t, func(w http.ResponseWriter, r *http.Request, page api.BackupPage) {
			kind := "store"
			if r.URL.Query().Has("wait") {
				kind = "hurry"
			} else if r.URL.Query().Has("stored") {
				kind = "wait"
			}
			calls = append(calls, kind+" "+page.Rooms[0].ID[:1])
			if kind == "wait" && confirms {
				_ = json.NewEncoder(w).Encode(api.RestoreResult{})
				return
			}
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodePending, Stored: &api.RestoreResult{}})
		})
		rooms := pagesOfRooms(2*api.MaxRestoreRooms + 1)
		c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key", Wait: 300 * time.Millisecond}, File: filepath.Join(t.TempDir(), "rooms.json")}
		must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: rooms}.Write(c.File))
		err := c.Run()
		node.Close()
		if got := strings.Join(slices.Compact(calls), ", "); got != want || (err == nil) != confirms {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
}

func TestABackupThatAnEditorSavedGivesTheSameRoomsOrNamesTheCause(t *testing.T) {
	const name = "Zoë\u00a0B"
	path, saved := filepath.Join(t.TempDir(), "rooms.json"), room.New("a", time.Now())
	must(t, saved.SetMember("pupil", name, room.Student))
	must(t, recovery.File[room.Room]{Version: recovery.Version, Rooms: []room.Room{saved}}.Write(path))
	clean, err := os.ReadFile(path)
	must(t, err)
	for as, usable := range map[encoding.Encoding]bool{
		unicode.UTF8BOM: true, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM): true, charmap.Windows1252: false,
	} {
		data, err := as.NewEncoder().Bytes(clean)
		must(t, err)
		must(t, os.WriteFile(path, data, 0o600))
		backup, _, err := recovery.Read(path)
		rooms := backup.Rooms
		if usable && (len(rooms) != 1 || rooms[0].Members[0].Name != name) || !usable && !strings.Contains(fmt.Sprint(err), "UTF-8") {
			t.Errorf("in %v: got %v, %v", as, rooms, err)
		}
	}
}

func TestARestoreGoesOnInSmallPagesIfTheStoreIsTooSlowForLargeOnes(t *testing.T) {
	captureOutput(t)
	for takes, want := range map[int]int{smallPageRooms: api.MaxRestoreRooms + 1, 0: 0} {
		stored, runs := 0, map[string]string{}
		node := restoringNode(t, func(w http.ResponseWriter, r *http.Request, page api.BackupPage) {
			for _, saved := range page.Rooms { // another run would count what a failed try has stored as kept
				run := r.URL.Query().Get("run")
				if runs[saved.ID] = cmp.Or(runs[saved.ID], run); runs[saved.ID] != run {
					t.Errorf("%s came in two runs", saved.ID)
				}
			}
			if page.Origin == nil {
				t.Errorf("the page from %s has no origin", page.Rooms[0].ID)
			}
			if len(page.Rooms) > takes {
				w.WriteHeader(http.StatusServiceUnavailable)
				_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodeUnavailable})
				return
			}
			stored += len(page.Rooms)
			_ = json.NewEncoder(w).Encode(api.RestoreResult{Restored: len(page.Rooms)})
		})
		c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key"}, File: filepath.Join(t.TempDir(), "rooms.json")}
		must(t, recovery.File[room.Room]{Version: recovery.Version, Origin: &store.Origin{Store: "earlier"}, Rooms: pagesOfRooms(api.MaxRestoreRooms + 1)}.Write(c.File))
		if err := c.Run(); stored != want || (err == nil) != (want > 0) {
			t.Errorf("with pages of up to %d, it stored %d: %v", takes, stored, err)
		}
	}
}

func TestARestoreGivesTheBackupsMarkInItsFirstCall(t *testing.T) {
	var marks []string
	node := restoringNode(t, func(w http.ResponseWriter, r *http.Request, _ api.BackupPage) {
		marks = append(marks, r.URL.Query().Get("mark"))
		_ = json.NewEncoder(w).Encode(api.RestoreResult{})
	})
	c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key"}, File: filepath.Join(t.TempDir(), "rooms.json")}
	must(t, recovery.File[room.Room]{Version: recovery.Version, Origin: &store.Origin{Store: "earlier"}, Mark: "its-mark", Rooms: pagesOfRooms(1)}.Write(c.File))
	captureOutput(t)
	if err := c.Run(); err != nil || len(marks) == 0 || marks[0] != "its-mark" {
		t.Errorf("the calls had the marks %q: %v", marks, err)
	}
}

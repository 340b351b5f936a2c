package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/room"
)

func TestAPendingRestoreStoresEveryPageAndCountsEachRoomOnce(t *testing.T) {
	stored := map[string]bool{}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
		var page api.BackupPage
		if json.NewDecoder(r.Body).Decode(&page) != nil {
			return // it asks for the time
		}
		var result api.RestoreResult
		for _, saved := range page.Rooms {
			if stored[saved.ID] {
				result.Kept++
			} else {
				stored[saved.ID], result.Restored = true, result.Restored+1
			}
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodePending, Stored: &result})
	}))
	defer node.Close()
	var rooms []room.Room
	for i := range api.MaxRestoreRooms + 2 {
		rooms = append(rooms, room.New(fmt.Sprint("room-", i), time.Now()))
	}
	c := restoreCommand{Admin: admin{URL: node.URL, APIKey: "key", Wait: time.Second}, File: filepath.Join(t.TempDir(), "rooms.json")}
	must(t, backupFile[room.Room]{Version: backupVersion, Rooms: rooms}.write(c.File))

	if result, _ := c.restorePage(rooms[:2]); result.Restored != 2 || result.Kept != 0 {
		t.Errorf("its tries add up to %+v", result)
	}
	if err := c.Run(); api.CodeOf(err) != api.CodePending || len(stored) != len(rooms) {
		t.Errorf("%d rooms are stored: %v", len(stored), err)
	}
}

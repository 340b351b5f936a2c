package api

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestAChangeThatAProxyDidNotPassOnIsNoSuccess(t *testing.T) {
	r := newRig(t)
	node := httptest.NewServer(r.handler)
	defer node.Close()
	for status, passesOn := range map[int]bool{200: false, 301: false, 302: false, 303: false, 307: true, 308: true} {
		id := strconv.Itoa(status)
		r.lesson(id)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				http.Redirect(w, request, node.URL+request.URL.Path, http.StatusFound)
			} else {
				http.Redirect(w, request, node.URL+request.URL.Path, status)
			}
		}))
		err := (&Client{URL: proxy.URL, Key: r.Key}).DeleteRoom(t.Context(), id)
		proxy.Close()
		if _, missing := r.Room(t.Context(), id); (err == nil) != passesOn || (missing != nil) != passesOn {
			t.Errorf("behind %d the deletion got %v, and a read %v", status, err, missing)
		} else if status/100 == 3 && !passesOn && !strings.Contains(err.Error(), node.URL) {
			t.Errorf("%v does not name the address", err)
		}
	}
}

func TestANameThatIsNotUTF8IsRefused(t *testing.T) {
	r := newRig(t)
	r.lesson("a")
	wantCode(t, "a name in Latin-1", errOf(r.PutMember(t.Context(), "a", Member{ID: "pupil", Name: "Zo\xeb"})), CodeInvalid)
}

func TestARestoreCountsTheRoomsOfATryWhoseAnswerWasLost(t *testing.T) {
	r := newRig(t)
	r.lesson("kept")
	page, err := r.Backup(t.Context(), "")
	must(t, err)
	page.Rooms = append(page.Rooms, room.New("missing", time.Now()))
	for _, try := range []struct {
		run      string
		restored int
	}{{"first", 1}, {"first", 1}, {"second", 0}, {"", 0}} {
		page.Run = try.run
		if got, err := r.Restore(t.Context(), page); err != nil || got.Restored != try.restored || got.Kept != 2-try.restored {
			t.Errorf("the run %q got %+v, %v", try.run, got, err)
		}
	}
}

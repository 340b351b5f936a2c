package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
	"github.com/brightbay/brightrelay/internal/knownbug"
	"github.com/brightbay/brightrelay/internal/room"
)

func TestARelayThatIsLeftOutOfARebuildStops(t *testing.T) {
	t.Parallel()
	for name, storeMoves := range map[string]bool{"it reaches the new store": false, "it reaches only a peer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, peer := newSite(t), freeAddress(t)
			first := s.start("first", "--peer-listen", peer)
			left := s.start("second")
			placeRoom(t, first.api, "a", makeRoom(t, first.api, "a", "ann")["ann"])
			first.stop()
			if storeMoves {
				s.store = "first=" + freeAddress(t)
			} else {
				peer = freeAddress(t)
			}
			s.start("first", "--peer-listen", peer)
			select {
			case <-left.done:
			case <-time.After(patience):
				t.Fatal("it goes on")
			}
			if !strings.Contains(fmt.Sprint(left.err), "rebuilt") {
				t.Errorf("it ended with %v", left.err)
			}
		})
	}
}

func TestARecordOfAnotherStoreIsNotTakenFromAPeer(t *testing.T) {
	t.Parallel()
	s, peer := newSite(t), freeAddress(t)
	s.start("first", "--peer-listen", peer)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: s.keys.ClientTLS(), DisableKeepAlives: true}}
	body := must(json.Marshal(map[string]any{"to": "first", "room": room.New("a", time.Now()), "revision": 1 << 40}))
	for store, want := range map[string]int{"": http.StatusOK, "ANOTHER": http.StatusMisdirectedRequest} {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+peer+"/peer/v1/call", bytes.NewReader(body)))
		request.Header.Set("Brightrelay-Store", store)
		answer, err := client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("from the store %q: %s", store, answer.Status)
		}
	}
}

// The relay "elder" is only a name in the backup, as one is that stays cut off through a rebuild.
func TestChangesToARestoredRoomWaitForARelayThatMayStillCarryIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	n := s.start("first")
	saved := func(id, owner string, clients ...string) room.Room {
		r := room.New(id, time.Now())
		_ = r.SetMember("ann", "", room.Student)
		r.Owner, r.Clients = owner, clients
		return r
	}
	_, err := n.api.Restore(t.Context(), api.BackupPage{Rooms: []room.Room{
		saved("running", "elder", "ann/laptop"), saved("later", "elder"), saved("here", "first", "ann/laptop"),
		saved("another", "first-2", "ann/laptop"),
	}})
	expectAnswer(t, err, api.CodePending, "relays forget first-2")
	eventually(t, "count the rooms that wait", func(ctx context.Context) error {
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/metrics", nil))
		request.Header.Set("Authorization", "Bearer "+n.api.Key)
		answer, err := s.http.Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if text := string(must(io.ReadAll(answer.Body))); !strings.Contains(text, `relay="elder"} 1`) || !strings.Contains(text, `relay="first-2"} 1`) {
			return errors.New("the metrics do not show both relays")
		}
		return nil
	})
	expectAnswer(t, err, api.CodePending, "relays forget elder")
	expectAnswer(t, n.api.RemoveMember(t.Context(), "running", "ann"), api.CodePending, "relays forget elder")
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "here", "ann") })
	unseen := n.api.RemoveMember(t.Context(), "later", "ann")

	s.start("elder")
	eventually(t, "acknowledge", func(ctx context.Context) error { return n.api.RemoveMember(ctx, "running", "ann") })
	t.Run("a relay that the backup does not list", func(t *testing.T) {
		knownbug.Expect(t, "relay-left-out-of-a-rebuild", func(t testing.TB) {
			if unseen == nil {
				t.Error("a removal was acknowledged while the relay that the room was on had not come back")
			}
		})
	})
}

package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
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

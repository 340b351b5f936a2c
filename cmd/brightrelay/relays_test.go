package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/api"
)

// The upgrade's first step asks for every line to say "up".
func TestTheListOfRelaysShowsMembersThatAreOutOfTheStore(t *testing.T) {
	var table strings.Builder
	printRelays(&table, api.RelayList{
		Relays:          []api.Relay{{Name: "well", Alive: true}, {Name: "hung", Alive: true}, {Name: "both", Alive: true, Draining: true}},
		StoreMembersOut: []string{"forgotten", "hung", "both"},
		Stale:           true,
	})
	for _, line := range []string{"well\tup", "hung\tout of the store", "both\tdraining, out of the store", "forgotten\tmissing store member", "may be out of date"} {
		if !strings.Contains(table.String(), line) {
			t.Errorf("%q is not in\n%s", line, &table)
		}
	}
}

func TestTheCommandDoesNotRepeatAForget(t *testing.T) {
	const started = "2030-01-01T12:00:00.123456789Z"
	var tries atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
		if r.URL.Path == "/v1/relays" {
			_, _ = io.WriteString(w, `{"relays":[{"name":"n3"},{"name":"n4","started":"`+started+`"}]}`)
			return
		}
		if r.Method != http.MethodDelete || tries.Add(1) > 1 {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		if r.URL.Query().Get("started") != started {
			t.Errorf("%s does not name the listed process", r.URL)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodeUnavailable})
	}))
	defer node.Close()
	err := relaysForget{relayArg{"n4"}}.Run(&relaysCommand{Admin: admin{URL: node.URL, APIKey: "key", Wait: time.Minute}})
	if tries.Load() != 1 || api.CodeOf(err) != api.CodeUnavailable || !strings.Contains(err.Error(), "n4 is still off") {
		t.Errorf("after %d tries: %v", tries.Load(), err)
	}
}

// The node is paused with the call for the list in its socket, and the relay starts again meanwhile.
func TestTheCommandDoesNotNameAProcessFromALateList(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
		switch {
		case r.URL.Path == "/v1/relays":
			time.Sleep(promptList)
			_, _ = io.WriteString(w, `{"relays":[{"name":"n4","started":"2001-01-01T12:00:00Z"}]}`) // by a wrong clock
		case r.Method == http.MethodDelete && !r.URL.Query().Has("started"):
			w.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodeRelayAlive})
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer node.Close()
	err := relaysForget{relayArg{"n4"}}.Run(&relaysCommand{Admin: admin{URL: node.URL, APIKey: "key"}})
	if api.CodeOf(err) != api.CodeRelayAlive {
		t.Errorf("the forget of a process that started after the operator's word got %v", err)
	}
}

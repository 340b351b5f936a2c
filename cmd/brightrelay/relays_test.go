package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/api"
)

// The upgrade's first step asks for every line to say "up".
func TestTheListOfRelaysShowsMembersThatAreOutOfTheStore(t *testing.T) {
	var table strings.Builder
	printRelays(&table, api.RelayList{
		Relays:          []api.Relay{{Name: "well", Alive: true}, {Name: "hung", Alive: true}, {Name: "both", Alive: true, Draining: true}},
		StoreMembersOut: []string{"forgotten", "hung", "both"},
		Waits:           []string{"unknown-relays-1"},
		Stale:           true,
	})
	for _, line := range []string{"well\tup", "hung\tout of the store", "both\tdraining, out of the store", "forgotten\tmissing store member", "may be out of date", "relays forget unknown-relays-1"} {
		if !strings.Contains(table.String(), line) {
			t.Errorf("%q is not in\n%s", line, &table)
		}
	}
}

// A list that the command fetched could show a process that started after the operator had checked.
func TestAForgetNamesOnlyTheProcessThatItWasGiven(t *testing.T) {
	for started, want := range map[string]string{
		"": "/v1/relays/n4", "none": "/v1/relays/n4?started=none",
		"2030-01-02T03:04:05.000000006Z": "/v1/relays/n4?started=2030-01-02T03%3A04%3A05.000000006Z",
	} {
		var calls []string
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
			if r.URL.Path == "/v1/time" {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			calls = append(calls, r.URL.String())
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(api.Error{Code: api.CodeUnavailable})
		}))
		err := relaysForget{relayArg{"n4"}, started}.Run(&relaysCommand{Admin: admin{URL: node.URL, APIKey: "key", Wait: time.Minute}})
		if node.Close(); !slices.Equal(calls, []string{want}) || api.CodeOf(err) != api.CodeUnavailable {
			t.Errorf("after the calls %q: %v", calls, err)
		}
	}
}

package main

import (
	"encoding/json"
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
		Relays:          []api.Relay{{Name: "well", Alive: true}, {Name: "hung", Alive: true}},
		StoreMembersOut: []string{"forgotten", "hung"},
	})
	for _, line := range []string{"well\tup", "hung\tout of the store", "forgotten\tmissing store member"} {
		if !strings.Contains(table.String(), line) {
			t.Errorf("%q is not in\n%s", line, &table)
		}
	}
}

func TestTheCommandDoesNotRepeatAForget(t *testing.T) {
	var tries atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Brightrelay-Time", time.Now().Format(time.RFC3339Nano))
		if r.Method != http.MethodDelete || tries.Add(1) > 1 {
			w.WriteHeader(http.StatusNoContent)
			return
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

package main

import (
	"strings"
	"testing"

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

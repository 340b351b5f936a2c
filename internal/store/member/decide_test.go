package member

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnAbsentMemberIsNamedBeforeAnyAdviceToRestore(t *testing.T) {
	sound := status{diskState: diskState{Store: identity{Cluster: 1, Label: Label{ID: "store"}}, Last: position{2, 9}, Term: 2}}
	members, answers := []string{"a", "b", "c", "d", "e"}, map[string]status{"a": sound, "b": sound, "c": {}, "d": {}}
	if _, err := decide("a", members, answers); !strings.HasPrefix(fmt.Sprint(err), "waiting for [e]") || strings.Contains(err.Error(), "restore") {
		t.Errorf("got %v", err)
	}
	answers["e"] = sound
	if _, err := decide("a", members, answers); err != nil {
		t.Errorf("with the last disk: %v", err)
	}
}

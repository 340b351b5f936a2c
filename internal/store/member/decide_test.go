package member

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

func TestAnAbsentMemberIsNamedBeforeAnyAdviceToRestore(t *testing.T) {
	sound := status{State: disk.State{Store: disk.Identity{Cluster: 1, Label: disk.Label{ID: "store"}}, Last: disk.Position{Term: 2, Index: 9}, Term: 2}}
	members, answers := []string{"a", "b", "c", "d", "e"}, map[string]status{"a": sound, "b": sound, "c": {}, "d": {}}
	if _, err := decide("a", members, answers); !strings.HasPrefix(fmt.Sprint(err), "waiting for [e]") || strings.Contains(err.Error(), "restore") {
		t.Errorf("got %v", err)
	}
	answers["e"] = sound
	if _, err := decide("a", members, answers); err != nil {
		t.Errorf("with the last disk: %v", err)
	}
}

func TestOneMemberFoundsTheStoreWhicheverDisksTakeWrites(t *testing.T) {
	members := []string{"a", "b", "c"}
	unwritable, founding := status{Unwritable: true}, status{Founding: true}
	for name, c := range map[string]struct {
		answers  map[string]status
		founders string
	}{
		"the first is passed over":      {map[string]status{"a": unwritable, "b": {}, "c": {}}, "b"},
		"so is the second":              {map[string]status{"a": unwritable, "b": unwritable, "c": {}}, "c"},
		"the first is mended meanwhile": {map[string]status{"a": {}, "b": founding, "c": {}}, ""},
		"two have said that they will":  {map[string]status{"a": founding, "b": founding, "c": {}}, ""},
		"the first is absent":           {map[string]status{"b": {}, "c": {}}, ""},
		"it holds a store":              {map[string]status{"a": {Unwritable: true, State: disk.State{Last: disk.Position{Term: 2, Index: 9}, Term: 2}}, "b": {}, "c": {}}, ""},
		"it cannot be read":             {map[string]status{"a": {Unwritable: true, State: disk.State{Damaged: true}}, "b": {}, "c": {}}, ""},
	} {
		var founders string
		for self, own := range c.answers {
			if d, err := decide(self, members, c.answers); !own.Unwritable && err == nil && d.donor == "" {
				founders += self
			}
		}
		if founders != c.founders {
			t.Errorf("%s: founded by %q", name, founders)
		}
	}
}

func TestDisksAreComparedWithNoFenceOnlyIfEveryMemberAnswers(t *testing.T) {
	running := func(last disk.Position, term uint64) status {
		return status{Running: true, State: disk.State{Store: current, Last: last, Term: term}}
	}
	behind, members := running(disk.Position{Term: 2, Index: 9}, 4), []string{"a", "b", "c", "d", "e"}
	answers := map[string]status{"a": {}, "b": behind, "c": running(disk.Position{Term: 3, Index: 10}, 3), "d": behind}
	if d, err := decideByDisks("a", members, answers); err == nil {
		t.Errorf("the absent member may lead, and it chose %+v", d)
	}
	answers["e"] = behind
	if d, err := decideByDisks("a", members, answers); err != nil || d != (decision{donor: "c", term: 5}) {
		t.Errorf("got %+v, %v", d, err)
	}
}

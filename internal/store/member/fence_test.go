package member

import (
	"slices"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

func TestAMemberStartsIfFourOfFiveAnswer(t *testing.T) {
	running := func(index, term uint64) status {
		return status{Running: true, State: disk.State{Store: current, Last: disk.Position{Term: 3, Index: index}, Term: term}}
	}
	var f fence
	for _, step := range []struct {
		when     string
		b, c, d  status
		unfenced []string
		want     decision
	}{
		{"at first", running(9, 4), running(9, 3), running(9, 3), []string{"b", "c", "d"}, decision{}},
		{"while one would still follow the absent member", running(9, 5), running(9, 5), running(9, 3), []string{"d"}, decision{}},
		{"with one that has stopped", running(9, 5), running(9, 5), status{State: running(9, 5).State}, nil, decision{}},
		{"after it has done so", running(9, 5), running(9, 5), running(10, 5), nil, decision{donor: "d", term: 6}},
	} {
		d, unfenced, err := f.decide("a", []string{"a", "b", "c", "d", "e"}, map[string]status{"a": {}, "b": step.b, "c": step.c, "d": step.d})
		if slices.Sort(unfenced); d != step.want || (err == nil) != (d.donor != "") || !slices.Equal(unfenced, step.unfenced) || f.term != 5 {
			t.Errorf("%s: got %+v and %v, with %v yet to begin term %d", step.when, d, err, unfenced, f.term)
		}
	}
}

package member

import (
	"math/bits"
	"testing"
)

// Every quorum that may have acknowledged a write, with every one bad disk, and
// every set of members that answers: the decision waits, or picks a holder.
func TestNoColdStartLosesAWriteToOneBadDisk(t *testing.T) {
	holder := diskState{Last: position{5, 100}, Term: 5}
	lagging := diskState{Last: position{4, 120}, Term: 7} // a longer log of an earlier term
	badDisks := []diskState{{}, {Damaged: true}, {Last: position{2, 10}, Term: 2}, {Last: position{1, 3}, Term: 1}}
	for _, members := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d", "e"}} {
		everyone := uint(1)<<len(members) - 1
		for holders := range everyone + 1 {
			if bits.OnesCount(holders) <= len(members)/2 {
				continue
			}
			for present := uint(1); present <= everyone; present += 2 { // "a" decides, so it is present
				for bad := range members {
					for _, badDisk := range badDisks {
						answers := map[string]status{}
						for i, name := range members {
							switch {
							case present>>i&1 == 0:
							case i == bad:
								answers[name] = status{diskState: badDisk}
							case holders>>i&1 == 1:
								answers[name] = status{diskState: holder}
							default:
								answers[name] = status{diskState: lagging}
							}
						}
						checkDecision(t, members, answers, holder)
					}
				}
			}
		}
	}
}

func checkDecision(t *testing.T, members []string, answers map[string]status, holder diskState) {
	t.Helper()
	d, err := decide("a", members, answers)
	if err != nil {
		if len(answers) >= min(len(members), 4) {
			t.Fatalf("%v: waits although enough are present: %v", answers, err)
		}
		return
	}
	if answers[d.donor].diskState != holder {
		t.Fatalf("%v: chose %+v", answers, d)
	}
	for _, s := range answers {
		if d.term <= s.Term {
			t.Fatalf("%v: term %d is not new", answers, d.term)
		}
	}
}

func TestDecisions(t *testing.T) {
	members := []string{"a", "b", "c"}
	used := diskState{Last: position{3, 50}, Term: 3}
	fresh := status{Running: true, diskState: diskState{Last: position{1, 3}, Term: 1}}
	for name, c := range map[string]struct {
		answers map[string]status
		want    *decision // nil: wait
	}{
		"all are empty":           {map[string]status{"a": {}, "b": {}, "c": {}}, &decision{}},
		"two are empty, one away": {map[string]status{"a": {}, "b": {}}, nil},
		"one has just begun":      {map[string]status{"a": {}, "b": fresh, "c": {}}, &decision{donor: "b", term: 1}},
		"a quorum serves":         {map[string]status{"b": {Running: true, Serving: true}}, &decision{donor: "b", live: true}},
		"a quorum is electing":    {map[string]status{"a": {}, "b": {true, false, used}, "c": {true, false, used}}, nil},
		"all are damaged":         {map[string]status{"a": {diskState: diskState{Damaged: true}}, "b": {}, "c": {}}, nil},
		"a tie needs no copy":     {map[string]status{"a": {diskState: used}, "b": {diskState: used}, "c": {}}, &decision{donor: "a", term: 4}},
	} {
		if got, err := decide("a", members, c.answers); (err != nil) != (c.want == nil) || err == nil && got != *c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

package member

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/disk"
)

// A released program founded the store of unlabelled, which was labelled when it was upgraded.
var (
	unlabelled = disk.Identity{Cluster: 1}
	current    = disk.Identity{Cluster: 1, Label: disk.Label{ID: "current", Given: time.Unix(2000, 0)}}
	earlier    = disk.Identity{Cluster: 2, Label: disk.Label{ID: "earlier", Given: time.Unix(1000, 0)}}
)

// Every quorum that may have acknowledged a write, with every one bad disk, and
// every set of members that answers: the decision waits, or picks a holder.
func TestNoColdStartLosesAWriteToOneBadDisk(t *testing.T) {
	for _, store := range []disk.Identity{{}, unlabelled, current} {
		badDisks := []disk.State{{}, {Damaged: true}, {Store: store, Last: disk.Position{Term: 2, Index: 10}, Term: 2}, {Last: disk.Position{Term: 1, Index: 3}, Term: 1}}
		if store.Cluster != 0 {
			badDisks = append(badDisks, disk.State{Store: earlier, Last: disk.Position{Term: 6, Index: 900}, Term: 6}, disk.State{Store: disk.Identity{Cluster: 9}, Last: disk.Position{Term: 6, Index: 900}, Term: 6})
		}
		if store == unlabelled { // any label counts as later
			badDisks = slices.Delete(badDisks, 4, 5)
		}
		lagging := disk.State{Store: store, Last: disk.Position{Term: 4, Index: 120}, Term: 7} // a longer log of an earlier term
		checkEveryColdStart(t, disk.State{Store: store, Last: disk.Position{Term: 5, Index: 100}, Term: 5}, lagging, badDisks)
		lagging.Store.Label = disk.Label{}
		checkEveryColdStart(t, disk.State{Store: store, Last: disk.Position{Term: 5, Index: 100}, Term: 5}, lagging, badDisks)
	}
}

func checkEveryColdStart(t *testing.T, holder, lagging disk.State, badDisks []disk.State) {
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
								answers[name] = status{State: badDisk}
							case holders>>i&1 == 1:
								answers[name] = status{State: holder}
							default:
								answers[name] = status{State: lagging}
							}
						}
						checkDecision(t, members, answers, holder)
					}
				}
			}
		}
	}
}

func checkDecision(t *testing.T, members []string, answers map[string]status, holder disk.State) {
	t.Helper()
	d, err := decide("a", members, answers)
	if (err == nil) != (len(answers) == len(members)) { // an absent member may be a paused leader
		t.Fatalf("%v: got %+v, %v", answers, d, err)
	} else if err != nil {
		return
	}
	if answers[d.donor].State != holder {
		t.Fatalf("%v: chose %+v", answers, d)
	}
	for _, s := range answers {
		if s.Store.SharesRaft(holder.Store) && d.term <= s.Term {
			t.Fatalf("%v: term %d is not new", answers, d.term)
		}
	}
}

func TestDecisions(t *testing.T) {
	members := []string{"a", "b", "c"}
	used := disk.State{Last: disk.Position{Term: 3, Index: 50}, Term: 3}
	fresh := status{Running: true, State: disk.State{Last: disk.Position{Term: 1, Index: 3}, Term: 1}}
	short := func(store disk.Identity) status {
		return status{State: disk.State{Store: store, Last: disk.Position{Term: 2, Index: 9}, Term: 2}}
	}
	long := func(store disk.Identity) status {
		return status{State: disk.State{Store: store, Last: disk.Position{Term: 8, Index: 90}, Term: 8}}
	}
	running := func(s status) status { s.Running = true; return s }
	swept := func(revision int64) disk.Identity { return disk.Identity{Cluster: 1, FirstSweep: revision} }
	called := func(id uint64) disk.Identity { return disk.Identity{Cluster: 1, FirstCall: id} }
	committed := func(s status) status { s.Committed = s.Last; return s }
	unused := func(s status) status { s.Unused = true; return s }
	proposed, own, others := disk.Identity{Cluster: 1, Label: disk.Label{ID: "current"}}, &decision{donor: "a", term: 3}, &decision{donor: "c", term: 9}
	for name, c := range map[string]struct {
		answers map[string]status
		want    *decision // nil: wait
	}{
		"all are empty":           {map[string]status{"a": {}, "b": {}, "c": {}}, &decision{}},
		"two are empty, one away": {map[string]status{"a": {}, "b": {}}, nil},
		"two are empty, one used": {map[string]status{"a": {}, "b": {}, "c": {State: used}}, nil},
		"one has just begun":      {map[string]status{"a": {}, "b": fresh, "c": {}}, &decision{donor: "b", term: 1}},
		"a quorum serves":         {map[string]status{"b": {Running: true, Serving: true}}, &decision{donor: "b", live: true}},
		"a quorum is electing":    {map[string]status{"a": {}, "b": {Running: true, State: used}, "c": {Running: true, State: used}}, nil},
		"all are damaged":         {map[string]status{"a": {State: disk.State{Damaged: true}}, "b": {}, "c": {}}, nil},
		"a tie needs no copy":     {map[string]status{"a": {State: used}, "b": {State: used}, "c": {}}, &decision{donor: "a", term: 4}},

		"an earlier store that a release rebuilt":  {map[string]status{"a": short(current), "b": short(current), "c": long(unlabelled)}, own},
		"no disk has a label":                      {map[string]status{"a": short(swept(7)), "b": short(swept(7)), "c": long(swept(8))}, own},
		"no disk has been swept":                   {map[string]status{"a": short(called(7)), "b": short(called(7)), "c": long(called(8))}, own},
		"no mark is on all disks":                  {map[string]status{"a": short(called(7)), "b": short(called(7)), "c": committed(long(unlabelled))}, nil},
		"a mark bears out the best disk":           {map[string]status{"a": short(swept(7)), "b": {}, "c": committed(long(swept(7)))}, others},
		"another holds its changes":                {map[string]status{"a": short(called(7)), "b": long(unlabelled), "c": committed(long(unlabelled))}, &decision{donor: "b", term: 9}},
		"the other disk holds no call":             {map[string]status{"a": unused(short(unlabelled)), "b": {}, "c": committed(long(called(7)))}, others},
		"two such disks":                           {map[string]status{"a": short(current), "b": long(unlabelled), "c": long(unlabelled)}, nil},
		"two disks of an earlier store":            {map[string]status{"a": long(current), "b": short(earlier), "c": short(earlier)}, nil},
		"an earlier disk and an empty one":         {map[string]status{"a": short(current), "b": {}, "c": long(earlier)}, nil},
		"members of two stores run":                {map[string]status{"a": short(current), "b": running(short(current)), "c": running(long(earlier))}, own},
		"a label that was never committed":         {map[string]status{"a": short(proposed), "b": short(unlabelled), "c": long(unlabelled)}, others},
		"the best disk is under a released member": {map[string]status{"a": short(current), "b": short(current), "c": long(disk.Identity{})}, others},
	} {
		if got, err := decide("a", members, c.answers); (err != nil) != (c.want == nil) || err == nil && got != *c.want {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestOnlyTheFirstFoundsAStoreAndOnlyIfAllArePresent(t *testing.T) {
	members := []string{"a", "b", "c", "d", "e"}
	begun := status{State: disk.State{Last: disk.Position{Term: 1, Index: 5}, Term: 1}} // it may be an old copy
	for _, self := range members {
		if _, err := decide(self, members, map[string]status{"a": {}, "b": {}, "c": {}, "d": {}, "e": {}}); (err == nil) != (self == "a") {
			t.Errorf("%s: %v", self, err)
		}
		for _, absent := range members {
			for _, first := range []status{{}, begun} {
				answers := map[string]status{"a": first, "b": {}, "c": {}, "d": {}, "e": {}}
				delete(answers, absent)
				if d, err := decide(self, members, answers); err == nil && self != absent {
					t.Errorf("%s starts without %s: %+v", self, absent, d)
				}
			}
		}
	}
}

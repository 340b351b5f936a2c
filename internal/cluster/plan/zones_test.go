package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/cluster/detect"
	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

// inZones has a relay for each letter of a layout. A dash is one without a zone.
func inZones(layout string) *fixture {
	f := newFixture(len(layout))
	zones := strings.Split(layout, "")
	for i := range zones {
		zones[i] = strings.Trim(zones[i], "-")
	}
	f.self.Zone = zones[0]
	f.SetRelays(ringOf(len(layout), zones...).relays)
	f.run(3 * time.Second)
	return f
}

func (f *fixture) silence(relays ...int) {
	for _, i := range relays {
		delete(f.reports, fmt.Sprint("n", i))
	}
}

func (f *fixture) unregister(relays ...int) {
	f.silence(relays...)
	f.SetRelays(slices.DeleteFunc(slices.Clone(f.Relays()), func(r store.Relay) bool {
		return slices.ContainsFunc(relays, func(i int) bool { return r.Name == fmt.Sprint("n", i) })
	}))
}

func TestAdmissionKeepsSlackForTheLargestZone(t *testing.T) {
	for _, test := range []struct {
		name, layout string
		down         []int
		limit        int // of 4,500
	}{
		{"three zones", "abcabcabcabc", nil, 3000},
		{"two", "abababab", nil, 2250},
		{"a larger one", "abcabcbb", nil, 2250},
		{"one that cannot be made up for", "abbbbbbb", nil, 2250},
		{"one zone", "aaaaaaaaa", nil, 4000},
		{"none", "---------", nil, 4000},
		{"a relay is down", "abcabcabcabc", []int{1}, 3272},
		{"a zone is down", "abcabcabcabc", []int{1, 4, 7, 10}, 4000},
		{"replaced machines were not forgotten", "abcabcabcabcabcabc", []int{9, 10, 11, 12, 13, 14, 15, 16, 17}, 3000},
	} {
		f := inZones(test.layout)
		f.silence(test.down...)
		if f.run(time.Second); f.Report(f.now).Limit != test.limit {
			t.Errorf("%s: the limit is %d, want %d", test.name, f.Report(f.now).Limit, test.limit)
		}
	}
}

func TestAZoneIsWeighedByItsCores(t *testing.T) {
	f := inZones("abcabc")
	f.reports["n1"], f.reports["n4"] = detect.Report{Cores: 16}, detect.Report{Cores: 16}
	if f.run(time.Second); f.Report(f.now).Limit != 2250 {
		t.Errorf("beside a zone with half of the cores, the limit is %d", f.Report(f.now).Limit)
	}
}

func TestADeployThatEmptiesAZoneUsesTheSlackForAWhile(t *testing.T) {
	f := inZones("abcabcabcabc")
	f.unregister(1, 4, 7, 10)
	if f.run(time.Minute); f.Report(f.now).Limit != 3600 {
		t.Errorf("during the deploy the limit is %d, want only the slack for one relay", f.Report(f.now).Limit)
	}
	if f.run(expectedBackFor); f.Report(f.now).Limit != 2250 {
		t.Errorf("with two zones left for good, the limit is %d", f.Report(f.now).Limit)
	}
}

func TestTheRelaysNeededDoNotDependOnHowManyThereAre(t *testing.T) {
	for _, test := range []struct {
		zones string
		fill  float64 // of the whole cluster, in relays
		want  int
	}{{"-", 0, 3}, {"-", 4, 6}, {"-", 25, 34}, {"abc", 0.1, 3}, {"abc", 4.7, 9}, {"abc", 20.7, 39}, {"ab", 3.9, 10}} {
		for _, relays := range []int{30, 60} {
			f := inZones(strings.Repeat(test.zones, relays/len(test.zones)))
			for name := range f.reports {
				f.reports[name] = detect.Report{Cores: 8, Fill: test.fill / float64(relays-1)}
			}
			if f.run(4 * time.Second); f.RelaysNeeded() != test.want {
				t.Errorf("%+v on %d relays: %d are needed", test, relays, f.RelaysNeeded())
			}
		}
	}
}

func TestARelayReportsHowFullItIs(t *testing.T) {
	f := newFixture(3)
	f.health.Margin = 4400
	f.write(running("class", 6, "n0", "n1"))
	if f.run(time.Second); f.Report(f.now).Fill != 0.3 {
		t.Errorf("30 streams of 100 fill %v", f.Report(f.now).Fill)
	}
}

func TestEveryTokenHasAWayInThatOutlastsTheRelays(t *testing.T) {
	f := newFixture(40)
	f.silence(1)
	f.run(3 * time.Second)
	for i := range 200 {
		r := room.Room{ID: fmt.Sprint("room", i)}
		f.SetEntrances(Entrances{StoreMembers: []string{"n1", "n2", "n3"}})
		if urls := f.JoinURLs(f.now, r); !slices.Contains(urls, "https://n2") && !slices.Contains(urls, "https://n3") || len(urls) > 5 {
			t.Fatalf("%v has no member of the store that runs", urls)
		}
		f.SetEntrances(Entrances{ClusterURL: "https://all", StoreMembers: []string{"n1", "n2", "n3"}})
		if urls := f.JoinURLs(f.now, r); slices.Index(urls, "https://all") != 1 || len(urls) != 5 {
			t.Fatalf("%v, want the cluster's URL second", urls)
		}
	}
}

func TestRoomsThatStayWithoutAStandbyAreCounted(t *testing.T) {
	f := newFixture(3)
	f.write(running("maths", 2, "n0", "n1", "n2"))
	expect := func(want Exposure, cold ...string) {
		t.Helper()
		for range exposedAfter/UpkeepEvery + 3 {
			f.upkeepWith(map[string]room.Presence{"maths": {Epoch: 1, Clients: f.room("maths").Clients, Cold: cold}}, false)
		}
		if f.Exposure() != want || f.Report(f.now).Exposed != want.NoStandby {
			t.Errorf("got %+v, want %+v", f.Exposure(), want)
		}
	}
	expect(Exposure{}, "n1")
	expect(Exposure{ColdStandby: 1}, "n1", "n2")
	f.silence(1, 2)
	expect(Exposure{NoStandby: 1})
	f.reports["n1"] = detect.Report{Limit: 3000}
	expect(Exposure{})
}

func TestAZoneThatHoldsTheStoresMajorityIsNamed(t *testing.T) {
	for layout, want := range map[string]string{"abcabc": "", "abaabc": "a", "aaaaaa": "", "------": "", "--a--b": "", "bbbbba": "b"} {
		f := inZones(layout)
		if f.SetEntrances(Entrances{StoreMembers: []string{"n0", "n1", "n2"}}); f.ZoneWithTheStore() != want {
			t.Errorf("%s: got %q, want %q", layout, f.ZoneWithTheStore(), want)
		}
	}
}

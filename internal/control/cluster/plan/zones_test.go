package plan

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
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

func TestAClusterThatItsProcessorsLimitAdmitsAsMuchWithAZoneDown(t *testing.T) {
	f := inZones(strings.Repeat("abc", 13))
	f.health = Health{Capacity: 8250, Reserve: 750, Margin: 2450, Cores: 8}
	f.run(time.Second)
	whole := 39 * f.Report(f.now).Limit
	for i := 1; i < 39; i += 3 {
		f.silence(i)
	}
	if f.run(3 * time.Second); whole != 39*5000 || 26*f.Report(f.now).Limit != whole {
		t.Errorf("39 relays admit %d, and 26 of them %d", whole, 26*f.Report(f.now).Limit)
	}
}

func TestAStatedCapacityKeepsSpaceForAnUnevenShareOfAZone(t *testing.T) {
	for bound, limit := range map[int]int{18: 10, 3056: 2000} {
		f := inZones("abcabcabcabc")
		for name := range f.reports {
			f.reports[name] = detect.Report{Cores: min(8, float64(bound)/streamsPerCore)}
		}
		f.self.Capacity = bound
		if f.run(time.Second); f.Report(f.now).Limit != limit {
			t.Errorf("of %d, it admits %d, want %d", bound, f.Report(f.now).Limit, limit)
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

func TestRelaysAreNeededForClassesThatHaveNotComeYet(t *testing.T) {
	f := newFixture(9)
	for name := range f.reports {
		f.reports[name] = detect.Report{Cores: 8, Reserved: 2250, Capacity: 4500}
	}
	if f.run(time.Second); f.RelaysNeeded() != 6 {
		t.Errorf("%d are needed for bookings that fill four", f.RelaysNeeded())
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

// ready is the presence of a room on a standby to which its clients are connected.
func (f *fixture) ready(searching ...string) map[string]room.Presence {
	presence := map[string]room.Presence{}
	for _, id := range f.Rooms(func(*room.Room) bool { return true }) {
		p := room.Presence{Epoch: 1, Ready: f.room(id).Clients}
		if slices.Contains(searching, id) {
			p.Searching = []string{"ann"}
		}
		presence[id] = p
	}
	return presence
}

// firstTaken runs until rooms are taken, and says when and how many.
func (f *fixture) firstTaken(within time.Duration, presence map[string]room.Presence) (after time.Duration, rooms int) {
	for began := f.now; f.now-began < within; {
		f.run(detect.TickEvery)
		if list, _ := f.Decide(f.now, noon, f.Troubled(f.now), presence); len(list) > 0 {
			return f.now - began, len(list)
		}
	}
	return within, 0
}

func standingByForZoneB(layout string) *fixture {
	f := inZones(layout)
	for i := range 8 {
		f.write(running(fmt.Sprint("room", i), 2, "n1", "n0", "n2"))
	}
	f.run(time.Second)
	return f
}

func TestOnlyTheSilenceOfAWholeZoneWaitsForItsClients(t *testing.T) {
	const plain = detect.DeadAfter + detect.PingEvery
	for _, test := range []struct {
		name, layout    string
		earlier, silent []int
		searching       []string
		cold            bool
		least, most     time.Duration
		rooms           int
	}{
		{name: "one relay", layout: "abcabc", silent: []int{1}, most: plain, rooms: 8},
		{name: "a zone of one", layout: "abcaca", silent: []int{1}, most: plain, rooms: 8},
		{name: "the last of its zone", layout: "abcabc", earlier: []int{4}, silent: []int{1}, most: plain, rooms: 8},
		{name: "two of three", layout: "abcabcabc", silent: []int{1, 4}, most: plain, rooms: 8},
		{name: "without zones", layout: "------", silent: []int{1, 4}, most: plain, rooms: 8},
		{name: "a zone", layout: "abcabc", silent: []int{1, 4}, least: blipLasts - detect.PingEvery, most: blipLasts, rooms: 8},
		{name: "one room searches", layout: "abcabc", silent: []int{1, 4}, searching: []string{"room0"}, most: plain, rooms: 1},
		{name: "several search", layout: "abcabc", silent: []int{1, 4}, searching: []string{"room0", "room1", "room2"}, most: plain, rooms: 8},
		{name: "nobody could say", layout: "abcabc", silent: []int{1, 4}, cold: true, most: plain, rooms: 8},
	} {
		f := standingByForZoneB(test.layout)
		f.silence(test.earlier...)
		f.run(time.Second)
		f.silence(test.silent...)
		presence := f.ready(test.searching...)
		if test.cold {
			clear(presence)
		}
		if after, rooms := f.firstTaken(5*time.Second, presence); after < test.least || after > test.most || rooms != test.rooms {
			t.Errorf("%s: %d rooms are taken after %v", test.name, rooms, after)
		}
	}
}

func TestNoRoomMovesAsABlipHeals(t *testing.T) {
	f := standingByForZoneB("abcabc")
	well := f.reports["n1"]
	f.silence(1, 4)
	_, during := f.firstTaken(2*time.Second, f.ready())
	f.reports["n4"] = well
	_, healing := f.firstTaken(2*detect.PingEvery, f.ready())
	well.Storeless = 4 * time.Second // its TCP is still backing off
	f.reports["n1"] = well
	if _, after := f.firstTaken(2*time.Second, f.ready()); during+healing+after > 0 {
		t.Errorf("%d rooms are taken in the blip, %d as it heals, and %d after it", during, healing, after)
	}
	if _, rooms := f.firstTaken(2*time.Second, f.ready()); rooms != 8 {
		t.Errorf("an owner that stays without the store loses %d rooms", rooms)
	}
}

func TestARelayIsLossyOnlyTowardsEveryOtherZoneAndNotForLackOfCPU(t *testing.T) {
	for _, test := range []struct {
		layout        string
		lossy         []int
		saturated, is bool
	}{
		{layout: "abcabc", lossy: []int{1, 2, 4, 5}, is: true},
		{layout: "abcabc", lossy: []int{1, 2, 4, 5}, saturated: true},
		{layout: "abcabc", lossy: []int{1, 4}},
		{layout: "abbbbc", lossy: []int{1, 2, 3, 4}},
		{layout: "---", lossy: []int{1, 2}, is: true},
		{layout: "---", lossy: []int{1}},
	} {
		f := inZones(test.layout)
		f.health.Saturated = test.saturated
		well := maps.Clone(f.reports)
		for range 15 {
			f.silence(test.lossy...)
			f.run(2 * detect.PingEvery)
			f.reports = maps.Clone(well)
			f.run(detect.PingEvery)
		}
		if r := f.Report(f.now); r.Lossy != test.is || r.StaysLossy != test.is {
			t.Errorf("%+v: it reports %v, %v", test, r.Lossy, r.StaysLossy)
		}
	}
}

// Each member of three or five takes steps in any order: it reads the registry and who is out, and later claims, withdraws or stops.
func TestMembersThatStopAtOnceKeepAQuorumAndTheSpareOnesGo(t *testing.T) {
	for seed := range uint64(2000) {
		random, members := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c", "d", "e"}[:3+seed%2*2]
		registry, read := make([]store.Relay, len(members)), map[int][]store.Relay{}
		for i, name := range members {
			registry[i] = store.Relay{Name: name, Started: noon}
		}
		var out []string
		seenOut := map[int][]string{}
		for range 300 {
			i := random.IntN(len(members))
			if read[i] == nil || slices.Contains(out, members[i]) {
				read[i], seenOut[i] = slices.Clone(registry), out
				continue
			}
			claims, mayStop := TurnToStop(members[i], members, read[i], seenOut[i])
			if registry[i].Leaving, read[i] = (time.Time{}), nil; claims || mayStop {
				registry[i].Leaving = noon
			}
			if mayStop {
				out = append(out, members[i])
			}
		}
		if len(out) != len(members)/2 {
			t.Fatalf("seed %d: %v of %v have stopped", seed, out, members)
		}
	}
}

func TestAChoiceWhoseWriteHasLostBooksNothing(t *testing.T) {
	f := newFixture(1)
	f.health.Capacity = 2
	f.run(time.Second)
	lost, next := room.New("lost", noon), room.New("next", noon)
	if attempt := lost.Clone(); f.Admit(f.now, noon, &attempt, []string{"ann"}, false) != nil {
		t.Fatal("the first room is refused")
	}
	if err := f.Admit(f.now, noon, &next, []string{"bo"}, false); !errors.Is(err, ErrNotNow) {
		t.Errorf("while that write is under way, the next room gets %v", err)
	}
	lost.Owner = "n9"
	if err := errors.Join(f.Admit(f.now, noon, &lost, []string{"ann"}, false), f.Admit(f.now, noon, &next, []string{"bo"}, false)); err != nil {
		t.Errorf("once it has lost, the next room gets %v", err)
	}
}

func TestOneNodesRefusalHoldsAtTheOthers(t *testing.T) {
	full, empty, r := newFixture(1), newFixture(1), room.New("maths", noon)
	full.health.Capacity = 1
	full.run(time.Second)
	for _, f := range []*fixture{full, empty} {
		if err := f.AdmitOrRefuse(f.now, noon, &r, []string{"ann"}, SpaceWithin); !errors.Is(err, ErrFull) {
			t.Fatalf("got %v", err)
		}
	}
	if err := empty.Admit(empty.now, noon.Add(refusedFor), &r, []string{"ann"}, false); err != nil {
		t.Errorf("later it gets %v", err)
	}
}

func TestARelayKnowsWhenTheOtherZonesMayBeWaitingForItsClients(t *testing.T) {
	for _, test := range []struct {
		layout string
		silent []int
		want   bool
	}{{"abcabc", []int{1, 2, 4, 5}, true}, {"abcabc", []int{1, 4}, false}, {"------", []int{1, 2, 3, 4, 5}, false}} {
		f := standingByForZoneB(test.layout)
		f.silence(test.silent...)
		f.run(time.Second)
		during := f.AwaitedAsBlip(f.now)
		if f.run(blipLasts); during != test.want || f.AwaitedAsBlip(f.now) {
			t.Errorf("%s with %v silent: %v after a second, and %v once the wait is over", test.layout, test.silent, during, f.AwaitedAsBlip(f.now))
		}
	}
}

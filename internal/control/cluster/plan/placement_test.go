package plan

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store"
	"github.com/brightbay/brightrelay/internal/store/room"
)

func ringOf(relays int, zones ...string) *ring {
	var entries []store.Relay
	for i := range relays {
		entries = append(entries, store.Relay{Name: fmt.Sprint("n", i), URL: fmt.Sprint("https://n", i), Zone: zones[i%len(zones)]})
	}
	return newRing(entries)
}

func TestABurstOfRoomsIsSpreadBeforeAnyReportShowsIt(t *testing.T) {
	p, rooms := newPlacer(), map[string]int{}
	candidates := []candidate{
		{name: "small", limit: 100, cores: 1}, {name: "large", limit: 200, cores: 2},
		{name: "busy", reserved: 50, limit: 100, cores: 1}, {name: "shunned", limit: 100, cores: 1, shunned: true},
	}
	for i := range 75 {
		owner := p.choose(time.Hour, fmt.Sprint(i), 2, candidates)
		rooms[owner]++
	}
	if want := map[string]int{"small": 25, "large": 50}; !maps.Equal(rooms, want) {
		t.Errorf("rooms = %v, want %v", rooms, want)
	}
}

func TestARelayKeepsAClientThatReachedItOnlyWhileItIsNearlyTheEmptiest(t *testing.T) {
	for reserved, want := range map[int]string{1050: "reached", 1160: "other"} {
		candidates := []candidate{{name: "other", reserved: 1000, limit: 4000, cores: 8}, {name: "reached", reserved: reserved, limit: 4000, cores: 8, reached: true}}
		if owner := newPlacer().choose(time.Hour, "room", 2, candidates); owner != want {
			t.Errorf("with %d streams: got %s, want %s", reserved, owner, want)
		}
	}
}

func TestOneClassMoreSendsNoClientAway(t *testing.T) {
	for reserved, want := range map[int]string{66: "reached", 80: "other"} {
		candidates := []candidate{{name: "other", reserved: 10, limit: 4000, cores: 8}, {name: "reached", reserved: reserved, largest: 56, limit: 4000, cores: 8, reached: true}}
		if owner := newPlacer().choose(time.Hour, "room", 2, candidates); owner != want {
			t.Errorf("with %d streams: got %s, want %s", reserved, owner, want)
		}
	}
}

func TestNoRoomIsPlacedBeyondTheLimit(t *testing.T) {
	p := newPlacer()
	candidates := []candidate{{name: "a", reserved: 96, limit: 100, cores: 1, shunned: true}}
	for _, test := range []struct {
		why, room string
		at        time.Duration
		cost      int
		owner     string
	}{
		{"too large", "class", 0, 6, ""},
		{"fits", "one", 0, 4, "a"},
		{"a retry does not count twice", "one", 0, 4, "a"},
		{"the space is promised", "two", 0, 2, ""},
		{"that room was never stored", "two", ReportLag, 2, "a"},
	} {
		if owner := p.choose(time.Hour+test.at, test.room, test.cost, candidates); owner != test.owner {
			t.Errorf("%s: got %q", test.why, owner)
		}
	}
}

func TestFullRelaysStillHaveSpaceForADeadNeighboursShare(t *testing.T) {
	for standbys := 1; standbys <= spread; standbys++ {
		if limit := admissionLimit(4500, standbys); limit+limit/standbys > 4500 {
			t.Errorf("with %d standbys the limit %d leaves no slack", standbys, limit)
		}
	}
	if limit := admissionLimit(4500, spread); limit < 4000 {
		t.Errorf("limit = %d, below the 4,000 streams of a relay at peak", limit)
	}
}

func TestARelaysRoomsAreSharedBySixteenStandbysInOtherZones(t *testing.T) {
	p := New(time.Hour, store.Relay{Name: "n1"})
	p.ring = ringOf(400, "east", "west", "north")
	r, rooms := p.ring, map[string]int{}
	for i := range 1600 {
		rooms[p.firstStandbys(time.Hour, room.Room{ID: fmt.Sprint("room-", i), Owner: "n0"})[0]]++
	}
	if len(rooms) != spread {
		t.Errorf("%d standbys, want %d", len(rooms), spread)
	}
	for name, count := range rooms {
		if relay, _ := r.relay(name); relay.Zone == "east" || count > 140 {
			t.Errorf("%s in zone %s stands by for %d of 1,600 rooms", name, relay.Zone, count)
		}
	}
}

func TestEachRelayStandsByForAboutAsManyOthers(t *testing.T) {
	for _, zones := range [][]string{{"east"}, {"east", "west"}, {"east", "west", "north"}} {
		r, owners := ringOf(100, zones...), map[string]int{}
		for _, relay := range r.relays {
			for _, name := range r.standbys(relay.Name, func(string) bool { return true }) {
				owners[name]++
			}
		}
		if most := slices.Max(slices.Collect(maps.Values(owners))); most > spread+2 {
			t.Errorf("in zones %v, one stands by for %d", zones, most)
		}
	}
}

func TestTheOwnersZoneServesWhenNoOtherIsUsable(t *testing.T) {
	r := ringOf(4, "east", "west")
	got := r.standbys("n0", func(name string) bool { relay, _ := r.relay(name); return relay.Zone == "east" })
	if !slices.Equal(got, []string{"n2"}) {
		t.Errorf("standbys = %v, want n2", got)
	}
}

func TestAnEmptyRelayGetsOnlyItsPartOfARush(t *testing.T) {
	candidates := []candidate{{name: "here", reserved: 2000, limit: 5000, cores: 8, reached: true}, {name: "empty", limit: 5000, cores: 8}}
	for i := range spread - 1 {
		candidates = append(candidates, candidate{name: fmt.Sprint("n", i), reserved: 2000, limit: 5000, cores: 8})
	}
	for every, want := range map[time.Duration][2]int{time.Second: {200, 200}, 40 * time.Millisecond: {15, 30}} {
		p, got := newPlacer(), map[string]int{}
		for i := range 200 {
			owner := p.choose(time.Duration(i)*every, fmt.Sprint(i), 2, candidates)
			got[owner]++
		}
		if got["empty"] < want[0] || got["empty"] > want[1] || got["empty"]+got["here"] != 200 {
			t.Errorf("with a lesson every %v, they went to %v", every, got)
		}
	}
}

package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/store"
)

func anyRelay(string) bool { return true }

func ringOf(relays int, zones ...string) *ring {
	var entries []store.Relay
	for i := range relays {
		entries = append(entries, store.Relay{Name: fmt.Sprint("n", i), Zone: zones[i%len(zones)]})
	}
	return newRing(entries)
}

func TestABurstOfRoomsIsSpreadBeforeAnyReportShowsIt(t *testing.T) {
	p, rooms := newPlacer(), map[string]int{}
	candidates := []candidate{
		{name: "small", limit: 100}, {name: "large", limit: 200}, {name: "busy", reserved: 50, limit: 100}, {name: "shunned", limit: 100, shunned: true},
	}
	for i := range 75 {
		owner, _ := p.choose(time.Hour, fmt.Sprint(i), 2, candidates)
		rooms[owner]++
	}
	if want := map[string]int{"small": 25, "large": 50}; !maps.Equal(rooms, want) {
		t.Errorf("rooms = %v, want %v", rooms, want)
	}
}

func TestARelayKeepsAClientThatReachedItOnlyWhileItIsNearlyTheEmptiest(t *testing.T) {
	for reserved, want := range map[int]string{1050: "reached", 1100: "other"} {
		candidates := []candidate{{name: "other", reserved: 1000, limit: 4000}, {name: "reached", reserved: reserved, limit: 4000, reached: true}}
		if owner, _ := newPlacer().choose(time.Hour, "room", 2, candidates); owner != want {
			t.Errorf("with %d streams: got %s, want %s", reserved, owner, want)
		}
	}
}

func TestNoRoomIsPlacedBeyondTheLimit(t *testing.T) {
	p := newPlacer()
	candidates := []candidate{{name: "a", reserved: 96, limit: 100, shunned: true}}
	for _, test := range []struct {
		why, room string
		at        time.Duration
		cost      int
		owner     string
		soon      bool
	}{
		{"too large", "class", 0, 6, "", false},
		{"fits", "one", 0, 4, "a", true},
		{"a retry does not count twice", "one", 0, 4, "a", true},
		{"the space is promised", "two", 0, 2, "", true},
		{"that room was never stored", "two", reportLag, 2, "a", true},
	} {
		if owner, soon := p.choose(time.Hour+test.at, test.room, test.cost, candidates); owner != test.owner || soon != test.soon {
			t.Errorf("%s: got %q, %v", test.why, owner, soon)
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
	r := ringOf(400, "east", "west", "north")
	rooms := map[string]int{}
	for i := range 1600 {
		rooms[pickStandby(fmt.Sprint("room-", i), r.standbys("n0", anyRelay))]++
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

func TestTheOwnersZoneServesWhenNoOtherIsUsable(t *testing.T) {
	r := ringOf(4, "east", "west")
	got := r.standbys("n0", func(name string) bool { relay, _ := r.relay(name); return relay.Zone == "east" })
	if !slices.Equal(got, []string{"n2"}) {
		t.Errorf("standbys = %v, want n2", got)
	}
}

func TestStandbysEvenOutAndThenStayPut(t *testing.T) {
	candidates := []string{"a", "b", "c"}
	var rooms []room.Room
	for i := range 90 {
		rooms = append(rooms, room.Room{ID: fmt.Sprint(i), Standby: []string{"a", "a", "no longer a neighbour"}[i%3]})
	}
	rooms[0].Members = make([]room.Member, 4)
	for moves := 0; ; moves++ {
		id, standby := rebalance(rooms, candidates)
		if id == "" {
			break
		}
		if moves > len(rooms) {
			t.Fatal("standbys keep changing")
		}
		rooms[slices.IndexFunc(rooms, func(r room.Room) bool { return r.ID == id })].Standby = standby
	}
	count := map[string]int{}
	for _, r := range rooms {
		count[r.Standby]++
	}
	if len(count) != 3 || slices.Max(slices.Collect(maps.Values(count))) > 40 {
		t.Errorf("rooms by standby = %v", count)
	}
}

func TestADrainGoesRoundAStandbyThatIsFull(t *testing.T) {
	space := map[string]int{"full": 11, "also full": 0, "roomy": 12}
	for _, c := range []struct {
		standby    string
		candidates []string
		want       string
	}{
		{"full", []string{"full", "also full", "roomy"}, "roomy"},
		{"full", []string{"full", "also full"}, ""},
		{"roomy", []string{"full", "roomy"}, ""},
	} {
		four := room.Room{Standby: c.standby, Members: make([]room.Member, 4)}
		if got := roomier(four, c.candidates, func(name string) int { return space[name] }); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestHoldingsIgnoreRecordsThatArriveLate(t *testing.T) {
	h := newHoldings("me")
	owned := room.Room{ID: "r", Owner: "me", Standby: "peer", Clients: []string{"c"}, Revision: 5}
	h.put(time.Hour, owned)
	h.put(time.Hour, room.Room{ID: "r", Owner: "peer", Standby: "me", Revision: 4})
	if h.owned != 1 || h.standbys != 0 || h.running != 2 || h.partners["peer"] != 1 {
		t.Errorf("after an older record: %+v", h)
	}
	h.remove(time.Hour, "r", 6)
	h.put(time.Hour, owned)
	if len(h.held) != 0 || h.reserved != 0 || h.running != 0 || len(h.partners) != 0 {
		t.Errorf("a room that had gone came back: %+v", h)
	}
}

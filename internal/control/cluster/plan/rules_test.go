package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/store/room"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func TestOneMembersWordMovesARoomOnceAMinute(t *testing.T) {
	var complained map[string]time.Time
	for _, test := range []struct {
		at      time.Duration
		members []string
		moves   bool
	}{
		{0, nil, false},
		{0, []string{"liar"}, true},
		{59 * time.Second, []string{"liar"}, false},
		{59 * time.Second, []string{"honest"}, true},
		{60 * time.Second, []string{"liar"}, true},
		{61 * time.Second, []string{"liar", "honest"}, true},
		{62 * time.Second, []string{"liar"}, false},
		{-time.Hour, []string{"liar"}, true}, // a clock stepped back silences nobody for an hour
	} {
		got := heed(complained, test.members, noon.Add(test.at))
		if moves := got != nil; moves != test.moves {
			t.Errorf("at %v, %v: moves = %v", test.at, test.members, moves)
		} else if moves {
			complained = got
		}
	}
}

func TestAFormerOwnerCarriesARoomUntilItsLastClientHasLeftIt(t *testing.T) {
	r := room.Room{Owner: "a", Epoch: 1, Clients: []string{"tutor", "student"}}
	r.Promote("b", 2)
	r.Clients = []string{"tutor"}
	expect := func(when string, want ...string) {
		t.Helper()
		if got := Unconfirmed(r, func(string) bool { return false }); !slices.Equal(got, want) {
			t.Errorf("%s: carriers = %v, want %v", when, got, want)
		}
	}
	expect("after the takeover", "a", "b")

	present := []string{"tutor"}
	dropDeparted(&r, room.Presence{Clients: present, LeftBelow: map[string]uint64{"tutor": 2, "student": 1}}, noon)
	expect("while the student may publish at epoch 1", "a", "b")
	dropDeparted(&r, room.Presence{Clients: present, LeftBelow: map[string]uint64{"student": 2}}, noon)
	expect("once both have left", "b")
	dropDeparted(&r, room.Presence{}, noon)
	expect("once the room is empty")
}

func TestAFormerOwnerDropsOutOnlyOnceItHasAppliedALaterEpoch(t *testing.T) {
	r := room.Room{Owner: "a", Epoch: 1, Clients: []string{"tutor"}}
	r.Promote("b", 2)
	r.Promote("c", 3)
	if DropFormer(&r, "b", 2) || !DropFormer(&r, "b", 3) {
		t.Errorf("former owners = %v", r.Former)
	}
}

func TestOnlyRoomsThatNoRelayCarriesExpire(t *testing.T) {
	old := noon.Add(-2 * time.Hour)
	for name, test := range map[string]struct {
		room    room.Room
		expired bool
	}{
		"never used":             {room.Room{Created: old}, true},
		"new":                    {room.Room{Created: noon}, false},
		"used lately":            {room.Room{Created: old, Used: noon}, false},
		"opens later":            {room.Room{Created: old, Rules: room.Rules{Opens: noon.Add(time.Hour)}}, false},
		"still open":             {room.Room{Created: old, Rules: room.Rules{Closes: noon.Add(time.Hour)}}, false},
		"a long lesson":          {room.Room{Created: old, Used: old, Clients: []string{"c"}}, false},
		"deleted":                {room.Room{Created: noon, Closed: true}, true},
		"deleted, but left open": {room.Room{Closed: true, Former: []room.Former{{Relay: "a"}}}, false},
	} {
		if got := newFixture(1).Expired(test.room, noon, time.Hour); got != test.expired {
			t.Errorf("%s: expired = %v", name, got)
		}
	}
}

func TestARelayIsDeafOnlyWhenMostPeopleInSeveralRoomsAreUnheard(t *testing.T) {
	pair := []string{"tutor", "student"}
	two := map[string][]string{"a": pair, "b": pair}
	deaf := func(unheard map[string][]string, people int) bool {
		f := newFixture(3)
		f.health.People = people
		f.run(time.Second)
		f.Unheard(f.now, unheard)
		return f.Report(f.now).Deaf
	}
	if !deaf(two, 5) || deaf(two, 6) || deaf(map[string][]string{"a": pair}, 2) {
		t.Error("want deaf for 4 unheard of 5, but not of 6, and never for one room's outage")
	}
}

func TestOneWhoWatchesCostsOnlyTheStreamsThatTheyGet(t *testing.T) {
	r := room.Room{Members: []room.Member{{Role: room.Tutor}, {Role: room.Student}, {Role: room.Observer}}, Rules: room.Rules{Record: true}}
	if got := cost(r); got != 6 {
		t.Errorf("a pair with an observer and a recorder costs %d streams", got)
	}
}

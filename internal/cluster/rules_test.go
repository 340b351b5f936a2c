package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/room"
	"github.com/brightbay/brightrelay/internal/signal"
)

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func TestOneMembersWordMovesARoomOnceAMinute(t *testing.T) {
	var r room.Room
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
		if got := heed(&r, test.members, noon.Add(test.at)); got != test.moves {
			t.Errorf("at %v, %v: moves = %v", test.at, test.members, got)
		}
	}
}

func TestAFormerOwnerCarriesARoomUntilItsLastClientHasLeftIt(t *testing.T) {
	r := room.Room{Owner: "a", Epoch: 1, Clients: []string{"tutor", "student"}}
	r.MoveTo("b")
	r.Clients = []string{"tutor"}
	expect := func(when string, want ...string) {
		t.Helper()
		if got := carriers(r, r.Epoch); !slices.Equal(got, want) {
			t.Errorf("%s: carriers = %v, want %v", when, got, want)
		}
	}
	expect("after the takeover", "b", "a")

	present := []string{"tutor"}
	dropDeparted(&r, signal.Presence{Clients: present, LeftBelow: map[string]uint64{"tutor": 2, "student": 1}}, noon)
	expect("while the student may publish at epoch 1", "b", "a")
	dropDeparted(&r, signal.Presence{Clients: present, LeftBelow: map[string]uint64{"student": 2}}, noon)
	expect("once both have left", "b")
	dropDeparted(&r, signal.Presence{}, noon)
	expect("once the room is empty")
}

func TestAChangeNeedNotWaitForAnOwnerThatCameAfterIt(t *testing.T) {
	r := room.Room{Owner: "a", Epoch: 1, Clients: []string{"tutor"}}
	for _, owner := range []string{"b", "c"} {
		r.MoveTo(owner)
		r.Clients = []string{"tutor"}
	}
	if got := carriers(r, 1); !slices.Equal(got, []string{"a"}) {
		t.Errorf("carriers of epoch 1 = %v", got)
	}
	if dropFormer(&r, "b", 2) || !dropFormer(&r, "b", 3) {
		t.Error("a former owner must drop out only once it has applied a later epoch")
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
		"a long lesson":          {room.Room{Created: old, Used: old, Clients: []string{"c"}}, false},
		"deleted":                {room.Room{Created: noon, Closed: true}, true},
		"deleted, but left open": {room.Room{Closed: true, Former: []room.Former{{Relay: "a"}}}, false},
	} {
		if got := expired(test.room, noon, time.Hour); got != test.expired {
			t.Errorf("%s: expired = %v", name, got)
		}
	}
}

func TestARelayIsDeafOnlyWhenMostPeopleInSeveralRoomsAreUnheard(t *testing.T) {
	pair := []string{"tutor", "student"}
	two := map[string][]string{"a": pair, "b": pair}
	if !deaf(two, 5) || deaf(two, 6) || deaf(map[string][]string{"a": pair}, 2) {
		t.Error("want deaf for 4 unheard of 5, but not of 6, and never for one room's outage")
	}
}

package plan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/brightbay/brightrelay/internal/store/room"
)

func TestHoldingsIgnoreRecordsThatArriveLate(t *testing.T) {
	f := newFixture(2)
	h, owned := f.rooms, room.Room{ID: "r", Owner: "n0", Standby: "n1", Clients: []string{"c"}, Revision: 5}
	f.Put(f.now, owned)
	f.Put(f.now, room.Room{ID: "r", Owner: "n1", Standby: "n0", Revision: 4})
	if h.owned != 1 || h.standbys != 0 || h.reserved != 2 || h.partners["n1"] != 1 {
		t.Errorf("after an older record: %+v", h)
	}
	f.Remove("r", 6)
	f.Put(f.now, owned)
	if len(h.held) != 0 || h.reserved != 0 || h.largest() != 0 || len(h.partners) != 0 {
		t.Errorf("a room that had gone came back: %+v", h)
	}
}

func TestAnOwnerHandsALessonsRecordToItsSuccessor(t *testing.T) {
	f, r := newFixture(3), running("r", 2, "n0", "n1", "n2")
	f.write(r)
	stays := f.Successor(r)
	r.Promote("n1", 2)
	moves := f.Successor(r)
	if f.write(r); stays != "" || moves != "n1" || f.Successor(r) != "" {
		t.Errorf("successors: %q, then %q, and then %q", stays, moves, f.Successor(r))
	}
}

func TestRoomsWithLikeIDsAreNotListedTogether(t *testing.T) {
	f := newFixture(3)
	for i := range 100 {
		f.write(running(fmt.Sprint([]string{"mobile", "wired"}[i%2], i), 2, "n0", "n1"))
	}
	mobile := 0
	for _, h := range f.rooms.where(func(*held) bool { return true })[:50] {
		if strings.HasPrefix(h.ID, "mobile") {
			mobile++
		}
	}
	if mobile < 15 || mobile > 35 {
		t.Errorf("%d of the first 50 rooms are of one kind", mobile)
	}
}

func TestARoomThatItsClientHasLeftIsAwaitedNoLonger(t *testing.T) {
	f, r := newFixture(2), room.Room{ID: "r", Owner: "n0"}
	for i, want := range []int{2, 2, 0} {
		r.Clients = [][]string{nil, {"c"}, nil}[i]
		if f.write(r); f.rooms.reserved != want {
			t.Errorf("record %d: %d streams are reserved, want %d", i, f.rooms.reserved, want)
		}
	}
}

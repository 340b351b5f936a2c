package shard

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/control/cluster/detect"
	"github.com/brightbay/brightrelay/internal/dataplane/udp"
	"github.com/brightbay/brightrelay/internal/media"
)

func TestAClosedRoomTakesNoSessionAndNoAnswer(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	c := r.open(room, "c")
	room.Close()
	if _, err := room.OpenSession(SessionConfig{}); !errors.Is(err, ErrClosed) || !errors.Is(c.negotiate(), ErrClosed) {
		t.Error("a closed room is still open")
	}
}

func TestLargeRoomsDoNotPileUpOnOneShard(t *testing.T) {
	r := newRig(t, 4)
	for _, standby := range []bool{false, true} {
		streams := map[*shard]int{}
		for i := range 400 {
			n := []int{8, 2, 2, 2}[i%4] // taking turns would put every class on one shard
			streams[r.engine.OpenRoom(RoomConfig{Budget: media.DefaultBudget, Members: n, Standby: standby}).shard] += n * (n - 1)
		}
		for _, n := range streams {
			if n > 1550*11/10 {
				t.Errorf("a shard has %d of 6,200 streams", n)
			}
		}
	}
}

func TestShardsStayEvenWhicheverNeighbourDies(t *testing.T) {
	r := newRig(t, 2)
	rooms := map[string][2]int{}
	for i := range 100 {
		owner := []string{"east", "west"}[i%2] // taking turns would give each owner a shard
		on := rooms[owner]
		on[r.engine.OpenRoom(RoomConfig{Members: 2, Standby: true, Behind: owner}).Shard()]++
		rooms[owner] = on
	}
	if even := [2]int{25, 25}; rooms["east"] != even || rooms["west"] != even {
		t.Errorf("rooms on each shard: %v", rooms)
	}
}

// After a pause of the process, the rest of a sleep is reported as a stall.
func TestAnIdleShardSleepsTooBrieflyToBeDoubted(t *testing.T) {
	s := newRig(t, 1).engine.shards[0]
	for range 10 {
		time.Sleep(media.TickInterval)
		if left := time.Duration(s.shared.due.Load()) - udp.Now(); left >= detect.DoubtAfter {
			t.Fatalf("it sleeps for %v more", left)
		}
	}
}

func TestIdleShardDoesNotTick(t *testing.T) {
	r := newRig(t, 1)
	r.pair(r.room(true))
	r.room(false)
	time.Sleep(10 * media.TickInterval)
	if lateness := r.engine.Stats().Lateness; lateness != (Histogram{}) {
		t.Errorf("%+v", lateness)
	}
}

func TestAdvertisedAddressesAreSeparateFromBoundOnes(t *testing.T) {
	e := must(Start(Config{Shards: 2, Listen: loopback, Advertise: []netip.AddrPort{
		netip.MustParseAddrPort("127.0.0.2:7000"), netip.MustParseAddrPort("[::1]:0"),
	}}))
	defer e.Close()
	addrs := e.Addrs()
	if len(addrs) != 4 || addrs[2].String() != "127.0.0.2:7001" || addrs[3].Port() != e.Status()[1].Addr.Port() {
		t.Errorf("%v", addrs)
	}
	for _, config := range []Config{
		{Listen: netip.MustParseAddrPort("0.0.0.0:0")},
		{Listen: netip.MustParseAddrPort("127.0.0.1:65535"), Shards: 2},
		{Listen: e.Status()[0].Addr, Shards: 1},
	} {
		if _, err := Start(config); err == nil {
			t.Errorf("%+v started", config)
		}
	}
}

func TestCallsReturnAfterTheEngineHasClosed(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	a, _ := r.pair(room)
	r.engine.Close()
	room.SetBudget(media.DefaultBudget)
	if _, err := room.OpenSession(SessionConfig{}); !errors.Is(err, ErrClosed) {
		t.Error(err)
	}
	a.session.Close()
	room.Close()
}

func TestEveryCounterHasAName(t *testing.T) {
	if i := slices.Index(counterNames[:], ""); i >= 0 {
		t.Errorf("counter %d has none", i)
	}
}

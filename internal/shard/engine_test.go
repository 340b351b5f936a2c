package shard

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/brightbay/brightrelay/internal/media"
	"github.com/brightbay/brightrelay/internal/wire"
)

func TestSSRCIsRefusedWhileAnyoneWhoSawItIsPresent(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	first, witness := r.open(room, "first"), r.open(room, "witness")
	if err := errors.Join(first.negotiate(), witness.negotiate(first)); err != nil {
		t.Fatal(err)
	}
	try := func(tracks wire.Tracks) error {
		c := r.open(room, "second")
		defer c.session.Close()
		c.answer.Tracks = tracks
		return c.negotiate()
	}
	stolen := wire.Tracks{Audio: first.answer.Tracks.VideoRTX}
	for _, tracks := range []wire.Tracks{
		stolen, first.answer.Tracks, {Audio: first.answer.Tracks.Video}, {Video: 90, VideoRTX: first.answer.Tracks.Audio},
		{Audio: 7, Video: 7}, {Audio: wire.RelaySSRC},
	} {
		if err := try(tracks); !errors.Is(err, ErrSSRCConflict) {
			t.Errorf("%+v: %v", tracks, err)
		}
	}
	first.session.Close()
	if err := try(stolen); !errors.Is(err, ErrSSRCConflict) {
		t.Errorf("after its publisher left: %v", err)
	}
	witness.session.Close()
	if err := try(stolen); err != nil || len(room.presets) > 1 {
		t.Errorf("after everyone left: %v, %d presets", err, len(room.presets))
	}
}

func TestOffersStayBoundedUnderChurn(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(true)
	tutor := r.open(room, "tutor")
	for range 20 {
		student := r.open(room, "a name\r\na=injected")
		student.answer.Tracks.VideoRTX = 0
		if err := errors.Join(student.negotiate(), tutor.negotiate(tutor, student)); err != nil {
			t.Fatal(err)
		}
		used := 0
		for _, slot := range tutor.offer.Slots {
			if slot.Tracks.Video == student.answer.Tracks.Video && slot.Tracks.VideoRTX != 0 && sdpToken.MatchString(slot.StreamID) {
				used++
			}
		}
		if used != 1 || len(tutor.offer.Slots) > 2 {
			t.Fatalf("%+v", tutor.offer.Slots)
		}
		student.session.Close()
	}
}

func TestAnswerMustFitItsConnection(t *testing.T) {
	r := newRig(t, 1)
	room := r.room(false)
	c := r.open(room, "c")
	if err := c.negotiate(); err != nil {
		t.Fatal(err)
	}
	if err := c.session.Answer(c.answer.Marshal(c.offer)); !errors.Is(err, ErrNoOffer) {
		t.Error(err)
	}
	c.answer.Tracks.Audio = 9
	if err := c.negotiate(); !errors.Is(err, ErrAnswerChanged) {
		t.Error(err)
	}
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
